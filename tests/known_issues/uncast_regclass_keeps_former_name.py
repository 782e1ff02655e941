"""C1016: a `regclass` literal without `::regclass` is printed with the former name of its relation.

After a table is replaced by a rename, the printed definition names the new table, whereas writes use the renamed one.
Control: the literals have `::regclass`.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster

session = start_small_cluster().open_connection()
literals = ["'scans'::regclass"] if IS_CONTROL else ["'scans'", "regclass 'scans'"]
session.run_query("CREATE TABLE scans (id int)")
for index, literal in enumerate(literals):
    session.run_query(f"CREATE TABLE audit_{index} (id int, origin regclass DEFAULT {literal})")
session.run_query("ALTER TABLE scans RENAME TO old_scans; CREATE TABLE scans (id int)")
violations = []
for index, literal in enumerate(literals):
    definition = session.run_query(f"SHOW CREATE TABLE audit_{index}")[0][-1]
    session.run_query(definition.replace(f"audit_{index}", f"copy_{index}"))
    expected, actual = (
        session.run_query(f"INSERT INTO {name}_{index} (id) VALUES (1); SELECT origin::text FROM {name}_{index}")
        for name in ("audit", "copy")
    )
    if actual != expected:
        violations.append(f"DEFAULT {literal} gives {expected}, and its printed definition {actual}")
exit_with_verdict(violations)
