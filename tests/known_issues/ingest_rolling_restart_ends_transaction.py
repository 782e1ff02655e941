"""A rolling restart that waits for every `/readyz` must not fail the reads of an open transaction.

Steps: a transaction reads a table, while a feed writes enough for a checkpoint. Once it is older than
`--default-history`, restart the three ingest workers in turn. With `--control` only two of them restart.
Each restarted worker waits 60 s for the transaction, which stays open.
Expected: the transaction reads the same rows again.
"""

import time

from answer_helpers import IS_CONTROL, exit_with_verdict
from harness import Cluster, wait_until

flags = {"coordinator": ["--default-history=2s"], "ingest": ["--checkpoint-bytes=262144"]}
cluster = Cluster(frontend_count=1, flags=flags)
writer, reader = cluster.open_connection(socket_timeout=30), cluster.open_connection(socket_timeout=30)
writer.run_query("CREATE TABLE parcels (id int PRIMARY KEY, weight int, note text)")
writer.run_query("INSERT INTO parcels SELECT id, 1, repeat('x', 1000) FROM generate_series(1, 100) id")
reader.run_query("SET idle_in_transaction_session_timeout = 0")
expected = reader.run_query("BEGIN READ ONLY; SELECT sum(weight) FROM parcels")
for _ in range(40):
    writer.run_query("UPDATE parcels SET weight = weight + 1")
    time.sleep(0.1)


def are_all_ready():
    responses = [cluster.fetch_http(name, "/readyz") for name in cluster.names]
    return not any(response.startswith("503") or "Error" in response for response in responses)


for name in cluster.list_nodes("ingest")[: 2 if IS_CONTROL else 3]:
    assert wait_until(are_all_ready, 120)
    assert reader.run_query("SELECT sum(weight) FROM parcels") == expected
    cluster.processes[name].terminate()
    cluster.processes[name].wait()
    cluster.start_node(name)
result = reader.try_query("SELECT sum(weight) FROM parcels")
exit_with_verdict([f"expected {expected}, but the transaction got {result}"] if result != expected else [])
