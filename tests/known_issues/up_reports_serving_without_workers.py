"""On a restart, `tidemark up` prints "Tidemark is serving" although no ingest worker can start.

On a new directory the same flag gives "ingest-0 cannot start". With --control the flag is valid.
"""

import atexit
import re
import shutil
import subprocess
import tempfile

import harness
from harness import Connection, is_error
from operations import IS_CONTROL, report_result

directory = tempfile.mkdtemp()
atexit.register(shutil.rmtree, directory, True)


def run_up(sql, *flags):
    """Returns the result of `sql`, or None if `tidemark up` exits without serving."""
    process = subprocess.Popen(
        [harness.BINARY_PATH, "up", "--data-dir", directory, "--port=0", "--clusters=1", *flags],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        for line in process.stdout:
            if address := re.search(r"@(127.0.0.1):(\d+)", line):
                return Connection((address[1], int(address[2])), statement_timeout=5000).try_query(sql)
    finally:
        process.terminate()
        process.wait()


assert run_up("CREATE TABLE t (id int); INSERT INTO t VALUES (1)") == []
result = run_up("SELECT * FROM t", f"--set=ingest.history-budget-bytes={2**30 if IS_CONTROL else '1GiB'}")
report_result(is_error(result), f"the first read after the start: {result}")
