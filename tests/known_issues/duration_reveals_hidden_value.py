"""A role infers a value of a row that a view hides from the duration of its queries (X9).

The role's comparison runs below the view's join, so a hidden row that passes it has its long note searched.
With `--control` the view only filters one table.
"""

import time

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster

HIDDEN_PRICE = 11
CONDITION = "customer = current_user" if IS_CONTROL else "customer IN (TABLE logins)"

cluster = start_small_cluster()
cluster.open_connection().run_query(f"""
    CREATE TABLE shipments (id int PRIMARY KEY, customer text, price int, note text);
    CREATE TABLE logins (customer text); INSERT INTO logins VALUES ('acme');
    INSERT INTO shipments VALUES (1, 'acme', 100, ''), (2, 'other', {HIDDEN_PRICE}, repeat('x', 900000));
    CREATE VIEW own_shipments AS SELECT id, price, note FROM shipments WHERE {CONDITION};
    CREATE ROLE acme LOGIN; GRANT SELECT ON own_shipments TO acme""")
customer = cluster.open_connection(user="acme")
durations = {price: [] for price in range(16)}
for _ in range(10):
    for price, samples in durations.items():
        start_time = time.monotonic()
        query = f"SELECT id FROM own_shipments WHERE id = 2 AND price = {price} AND note ILIKE '%xy%'"
        assert customer.run_query(query) == []
        samples.append(time.monotonic() - start_time)
*_, (next_seconds, _), (max_seconds, price) = sorted((min(samples), price) for price, samples in durations.items())
is_revealed = price == HIDDEN_PRICE and max_seconds > 3 * next_seconds
exit_with_verdict([f"the hidden price takes {max_seconds / next_seconds:.1f} times as long"] if is_revealed else [])
