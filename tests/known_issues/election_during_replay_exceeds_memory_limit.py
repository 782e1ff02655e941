"""C1342: workers whose replay does not fit a limit of 128 MiB exceed their cap when they elect a leader meanwhile.

Control: the rows fit.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict
from harness import Cluster, wait_until
from stress_helpers import read_peak_resident_mib

LIMIT_MIB, RESTART_COUNT = 128, 8
cluster = Cluster(frontend_count=1, flags={"ingest": ["--checkpoint-bytes=10000000000"]})
session, workers = cluster.open_connection(socket_timeout=120), cluster.list_nodes("ingest")
session.run_query("CREATE TABLE pages (id int PRIMARY KEY, body text)")
# Each statement writes one entry of 15 MB.
for first_id in range(1, 100 if IS_CONTROL else 2000, 150):
    ids = f"generate_series({first_id}, {first_id + 149})"
    session.run_query(f"INSERT INTO pages SELECT id, repeat(md5(id::text), 3125) FROM {ids} id")


def count_failures():
    return [cluster.read_log(name).count("has no memory left") for name in workers]


def restart_workers():
    """Returns once the table is readable, or the replica of each worker has stopped."""
    cluster.kill_nodes(*workers)
    old_counts = count_failures()
    for name in workers:
        cluster.start_node(name, f"--memory-limit-bytes={LIMIT_MIB << 20}")
    assert wait_until(
        lambda: (
            all(new > old for new, old in zip(count_failures(), old_counts, strict=True))
            or cluster.try_query("SELECT count(*) FROM pages") == [("150",)]
        ),
        60,
    )


for _ in range(RESTART_COUNT):
    restart_workers()
    peak_mib = max(read_peak_resident_mib(cluster, name) for name in workers)
    if peak_mib > 1.25 * LIMIT_MIB:
        exit_with_verdict([f"a worker exceeds its cap with {peak_mib} MiB"])
exit_with_verdict([])
