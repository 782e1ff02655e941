"""An autocommit UPDATE by a filter never commits while other sessions read its rows and write another log.

64 sessions insert orders with the price from `rates`. The optional second argument is the statement timeout in seconds.
--control leaves `orders` unpartitioned, so that both tables share one log.
"""

import random
import sys
import threading
import time

from core_helpers import IS_CONTROL, open_session
from extended_client import Session
from harness import Cluster, is_error, log_message

timeout_seconds = int(sys.argv[2]) if sys.argv[2:] and sys.argv[2].isdigit() else 10
cluster = Cluster()
session = Session((cluster.host, cluster.ports["frontend-00"] + 3), 90, statement_timeout=timeout_seconds * 1000)
session.run_query(
    "CREATE TABLE rates (id int PRIMARY KEY, carrier int, price int); INSERT INTO rates VALUES (1, 7, 100), (2, 7, 100);"
    "CREATE TABLE orders (id int PRIMARY KEY, price int)" + " PARTITION BY HASH (id) PARTITIONS 4" * (not IS_CONTROL)
)
is_running, order_counts = True, [0] * 64


def insert_orders(index):
    writer = open_session(cluster, index % 2)
    while is_running:
        order_counts[index] += 1
        writer.run_query(f"INSERT INTO orders SELECT {order_counts[index] * 64 + index}, price FROM rates WHERE id = 1")
        time.sleep(random.uniform(0, 0.06))


threads = [threading.Thread(target=insert_orders, args=(index,)) for index in range(64)]
for thread in threads:
    thread.start()
time.sleep(1)
results = []
while len(results) < 3 and not any(is_error(result) for _, result in results):
    start_time = time.monotonic()
    result = session.try_query("UPDATE rates SET price = price + 1 WHERE carrier = 7")
    results.append((round(time.monotonic() - start_time, 2), result))
    time.sleep(0.3)
is_running = False
for thread in threads:
    thread.join()
log_message("seconds and result of each UPDATE:", results, "orders:", sum(order_counts))
sys.exit(int(any(is_error(result) for _, result in results)))
