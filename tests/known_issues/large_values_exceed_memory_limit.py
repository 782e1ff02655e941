"""One query takes an ingest worker past the documented cap of 1.25 times its memory limit.

The second argument is the id of the bug. C250 builds large intermediate values, and C12 parses 10 MB of JSON.
Control: the same expression with small values.
"""

import sys

from answer_helpers import exit_with_verdict, start_small_cluster
from harness import is_error, log_message
from stress_helpers import IS_CONTROL, read_peak_resident_mib

LIMIT_MIB = 128
CASES = {
    "C250": ("length(least(" + ", ".join(f"repeat('{digit}', size)" for digit in range(4)) + "))", 60_000_000),
    "C12": ("jsonb_array_length(('[' || repeat('0,', size) || '0]')::jsonb)", 5_000_000),
}
expression, size = CASES[sys.argv[2]]
flags = {"coordinator": ["--log-replicas=1"], "ingest": [f"--memory-limit-bytes={LIMIT_MIB << 20}"]}
cluster = start_small_cluster(flags=flags)
session = cluster.open_connection(socket_timeout=120)
session.run_query(f"CREATE TABLE jobs (size int); INSERT INTO jobs VALUES ({1000 if IS_CONTROL else size})")
result = session.try_query(f"SELECT count(*) FROM jobs WHERE {expression} > 0")
assert not is_error(result) or result.state in ("53200", "54000"), result
peak_mib = read_peak_resident_mib(cluster, "ingest-00")
log_message(f"the query gives {result}, with a peak of {peak_mib} MiB")
exit_with_verdict([f"the worker exceeds its cap with {peak_mib} MiB"] if peak_mib > 1.25 * LIMIT_MIB else [])
