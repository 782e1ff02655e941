"""C5: two slow scans with large results keep the slots of their size class, and block a third scan of that size.

The worker's limit of 256 MiB lowers that size to 4 MiB. Control: only one scan is slow.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import is_error, wait_until

flags = {"coordinator": ["--log-replicas=1"], "ingest": [f"--memory-limit-bytes={256 << 20}"]}
cluster = start_small_cluster(flags=flags)
session = cluster.open_connection()
session.run_query("CREATE TABLE documents (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 1")
session.run_query("INSERT INTO documents SELECT id, md5(id::text) FROM generate_series(1, 20000) id")
# The first 500 rows give 10 MB of state, and `repeat_count` sets the cost of the last 16,000.
QUERY = """SELECT count(DISTINCT repeat(body, 320)) FROM documents
    WHERE CASE WHEN id <= 500 THEN true ELSE id > 4000 AND md5(repeat(body, {repeat_count})) = '' END"""


def get_buffer_bytes():
    return sum(float(line.split()[-1]) for line in cluster.list_metrics("ingest-00", 'memory_bytes{kind="buffer"}'))


slow_sessions = [cluster.open_connection() for _ in range(1 if IS_CONTROL else 2)]
for index, slow_session in enumerate(slow_sessions):
    slow_session.send_message(b"Q", QUERY.format(repeat_count=100_000).encode() + b"\0")
    assert wait_until(lambda index=index: get_buffer_bytes() > (index + 1) * 8_000_000), get_buffer_bytes()


def find_scan_error():
    result = cluster.try_query(QUERY.format(repeat_count=0), timeout=5)
    return result if is_error(result) else None


# The gauge also counts other buffers, so the slow scans may not have their slots yet.
error = wait_until(find_scan_error, 10)
exit_with_verdict([f"the third scan gives {error}"] if error else [])
