"""A role's materialized view evaluates its slow predicate on a row that a temporal view does not show yet (X9).

With `--control` the plain view has no cast from text.
"""

import time

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster

cluster = start_small_cluster()
cluster.open_connection().run_query(f"""
    CREATE TABLE offers (price int, due {"bigint" if IS_CONTROL else "text"});
    INSERT INTO offers VALUES (700, '9000000000000');
    CREATE VIEW open_offers AS SELECT price FROM offers WHERE due::bigint < mz_now();
    CREATE ROLE acme LOGIN; GRANT SELECT ON open_offers TO acme; CREATE SCHEMA lab; GRANT ALL ON SCHEMA lab TO acme""")
customer = cluster.open_connection(user="acme", socket_timeout=90)


def measure_creation_seconds(price):
    start_time = time.monotonic()
    customer.run_query(f"""CREATE MATERIALIZED VIEW lab.probe_{price} AS SELECT price FROM open_offers
        WHERE btrim(CASE WHEN price = {price} THEN repeat('é', 40000) END, repeat('è', 40000) || 'é') = 'x'""")
    customer.run_query(f"TABLE lab.probe_{price}")
    return time.monotonic() - start_time


miss_seconds, hit_seconds = measure_creation_seconds(701), measure_creation_seconds(700)
exit_with_verdict([f"the hidden price takes {hit_seconds:.2f} s"] if hit_seconds > 8 * miss_seconds else [])
