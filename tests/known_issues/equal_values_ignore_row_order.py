"""One of the documented differences from PostgreSQL that change a result without an error.

Of the equal values 1.0 and 1.00, PostgreSQL's DISTINCT returns the first. With --control the values are identical.
"""

import sys

from harness import Cluster, log_message

connection = Cluster(frontend_count=1).open_connection()
pairs = [("1.0", "1.0")] if "--control" in sys.argv else [("1.0", "1.00"), ("1.00", "1.0")]
for first, second in pairs:
    rows = connection.run_query(f"SELECT DISTINCT price FROM (VALUES ({first}), ({second})) prices (price)")
    if rows != [(first,)]:
        log_message(f"VIOLATION: DISTINCT returned {rows}, expected {first}")
        sys.exit(1)
