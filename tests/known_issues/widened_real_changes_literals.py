"""After `real` becomes `double precision`, literals in array operators or behind a cast change their values.

Control: the column keeps its type.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster

session = start_small_cluster().open_connection()
session.run_query("CREATE TABLE tariffs (id int PRIMARY KEY, rate real)")
session.run_query("INSERT INTO tariffs VALUES (1, 0.1), (2, 0.7), (3, 0.5)")
queries = [
    "SELECT count(*) FROM (SELECT rate FROM tariffs EXCEPT SELECT 0.1) AS other_rates",
    "SELECT count(*) FROM (SELECT rate FROM tariffs INTERSECT VALUES (0.1), (0.7)) AS standard_rates",
    "SELECT count(*) FROM tariffs HAVING array_agg(rate) @> '{0.1}'",
    "SELECT id FROM tariffs WHERE array_position(ARRAY[rate], '0.1') = 1",
    "SELECT id FROM tariffs WHERE rate IN (0.1::numeric, 0.7::numeric)",
    "SELECT id FROM tariffs WHERE rate IN (0.1, 0.7)",
]
views = {}
for index, query in enumerate(queries):
    for prefix, kind in (("plain", "VIEW"), ("materialized", "MATERIALIZED VIEW")):
        session.run_query(f"CREATE {kind} {prefix}_{index} AS {query}")
        views[f"{prefix}_{index}"] = query


def read_views():
    return {name: sorted(session.run_query(f"SELECT * FROM {name}")) for name in views}


expected = read_views()
session.run_query(f"ALTER TABLE tariffs ALTER rate TYPE {'real' if IS_CONTROL else 'double precision'}")
actual = read_views()
exit_with_verdict(
    [
        f"{name} ({query}) had {expected[name]}, and has {actual[name]}"
        for name, query in views.items()
        if actual[name] != expected[name]
    ]
)
