"""C5: two views with endless snapshots above the worker's budget block the hydration of a third one of that size.

The budget is an eighth of the memory limit. Control: only one snapshot is endless.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import is_error, wait_until

flags = {"coordinator": ["--log-replicas=1"], "compute": [f"--memory-limit-bytes={256 << 20}"]}
cluster = start_small_cluster(flags=flags)
session = cluster.open_connection()
session.run_query("CREATE TABLE documents (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 1")
for first_id in range(0, 400, 100):
    ids = f"generate_series({first_id}, {first_id} + 99) id"
    session.run_query(f"INSERT INTO documents SELECT id, repeat(md5(id::text), 3000) FROM {ids}")
query = "SELECT max(body) FROM documents, generate_series(1, length(body)) step WHERE md5(body || step) < '0001'"


def get_buffer_bytes():
    return sum(float(line.split()[-1]) for line in cluster.list_metrics("compute-00", 'memory_bytes{kind="buffer"}'))


for index in range(1 if IS_CONTROL else 2):
    session.run_query(f"CREATE MATERIALIZED VIEW endless_{index} WITH (PARTITIONS = 1) AS {query}")
    # Only a snapshot with a slot can exceed the budget.
    assert wait_until(lambda index=index: get_buffer_bytes() > (index + 1) * 37_000_000), get_buffer_bytes()
session.run_query("CREATE MATERIALIZED VIEW last_body WITH (PARTITIONS = 1) AS SELECT length(max(body)) FROM documents")
result = cluster.try_query("TABLE last_body", timeout=10)
exit_with_verdict([f"the third view gives {result}"] if is_error(result) else [])
