"""Slow clocks that are corrected while all coordinators are down move the timeline ahead of the true time.

With --control they are corrected while the coordinators run.
"""

import tempfile
import time
from pathlib import Path

from operations import IS_CONTROL, OperatedCluster, report_result

with tempfile.NamedTemporaryFile("w") as offset_file:
    offset_path = Path(offset_file.name)
    cluster = OperatedCluster(frontend_count=1, flags={"coordinator": [f"--clock-offset-file={offset_path}"]})
    connection = cluster.open_connection()
    connection.run_query("CREATE TABLE loads (id int)")
    for offset_ms in [-120_000, 0] if IS_CONTROL else [-120_000]:
        offset_path.write_text(str(offset_ms))
        time.sleep(2)
        connection.run_query("INSERT INTO loads VALUES (1)")
    cluster.kill_nodes(*cluster.list_nodes("coordinator"))
    offset_path.write_text("0")
    cluster.start_nodes(*cluster.list_nodes("coordinator"))
    connection = cluster.connect_with_retry(socket_timeout=60)
    connection.run_query("INSERT INTO loads VALUES (2)")
    lead_seconds = int(connection.run_query("SELECT mz_now()")[0][0]) / 1000 - time.time()
    report_result(lead_seconds > 30, f"the timeline is {lead_seconds:.0f} s ahead")
