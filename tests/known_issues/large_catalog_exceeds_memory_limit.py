"""C12: many definitions that are too small to be checked take a coordinator past the documented cap of 1.25 times its memory limit.

Control: the definitions have 100 bytes.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import is_error
from stress_helpers import read_peak_resident_mib

LIMIT_MIB = 128
cluster = start_small_cluster(flags={"coordinator": ["--log-replicas=1", f"--memory-limit-bytes={LIMIT_MIB << 20}"]})
session = cluster.open_connection()
for index in range(2000):
    result = session.try_query(f"CREATE VIEW label_{index} AS SELECT '{'x' * (100 if IS_CONTROL else 15_000)}'")
    assert not is_error(result) or result.state in ("53200", "54000"), result
    peak_mib = max(read_peak_resident_mib(cluster, name) for name in cluster.list_nodes("coordinator"))
    if peak_mib > 1.25 * LIMIT_MIB:
        exit_with_verdict([f"after {index + 1} views, a coordinator exceeds its cap with {peak_mib} MiB"])
exit_with_verdict([])
