"""C646: ADD PRIMARY KEY does not stream the copy of a table that its own transaction has loaded.

Control: the load has committed.
"""

from answer_helpers import IS_CONTROL, SqlError, exit_with_verdict, start_small_cluster

flags = {"coordinator": ["--log-replicas=1"], "frontend": ["--max-result-bytes=2000000"]}
session = start_small_cluster(flags=flags).open_connection()
session.run_query("CREATE TABLE scans (id int, note text)")
if not IS_CONTROL:
    session.run_query("BEGIN")
for first_id in range(0, 5000, 500):
    session.run_query(f"INSERT INTO scans SELECT generate_series({first_id}, {first_id} + 499), repeat('x', 1000)")
result = session.try_query("ALTER TABLE scans ADD PRIMARY KEY (id)")
exit_with_verdict([f"the statement gives {result}"] if isinstance(result, SqlError) else [])
