"""Simple queries, which nobody prepared, get 0A000 "cached plan must not change result type".

(a) An autocommit UPDATE ... RETURNING * whose internal retry follows an ADD COLUMN.
(b) SUBSCRIBE in a transaction whose snapshot precedes an ADD COLUMN.
With --control the columns are added to another table.
"""

import sys
import threading
import time

from harness import Cluster, is_error
from wire import IS_CONTROL, check_result

cluster = Cluster(frontend_count=1)
migrator, writer, subscriber = (cluster.open_connection() for _ in range(3))
migrator.run_query(
    "CREATE TABLE docks (id int PRIMARY KEY, load int); CREATE TABLE other (id int); INSERT INTO docks VALUES (1, 0)"
)
subscriber.run_query("BEGIN; SELECT * FROM docks")


def add_columns():
    for index in range(100):
        migrator.run_query(f"ALTER TABLE {'other' if IS_CONTROL else 'docks'} ADD COLUMN column_{index} int")
        time.sleep(0.013)


thread, errors = threading.Thread(target=add_columns), set()
thread.start()
while thread.is_alive():
    result = writer.try_query("UPDATE docks SET load = load + 1 WHERE id = 1 RETURNING *")
    errors |= {str(result)} if is_error(result) else set()
result = subscriber.try_query("DECLARE changes CURSOR FOR SUBSCRIBE docks")
sys.exit(0 if all([check_result("errors of the UPDATE", errors, set()), check_result("DECLARE", result, [])]) else 1)
