"""C138: each joined row carries the document that a fallible subquery reads, so a small result exceeds the limit.

Control: the subquery reads its field with `->>`, which stays below the join.
"""

from answer_helpers import IS_CONTROL, SqlError, exit_with_verdict, start_small_cluster

flags = {"coordinator": ["--log-replicas=1"], "frontend": ["--max-result-bytes=20000000"]}
session = start_small_cluster(flags=flags).open_connection()
session.run_query("""
    CREATE TABLE carriers (id int PRIMARY KEY, name text); INSERT INTO carriers VALUES (1, 'acme');
    CREATE TABLE lanes (id int PRIMARY KEY, terms jsonb);
    INSERT INTO lanes SELECT generate_series(0, 9), jsonb_build_object('carrier', 1, 'text', repeat('x', 50000));
    CREATE TABLE shipments (id int PRIMARY KEY, lane int);
    INSERT INTO shipments SELECT id, id % 10 FROM generate_series(1, 2000) id""")
field = "terms ->> 'carrier'" if IS_CONTROL else "terms #>> '{carrier}'"
lanes = f"SELECT id, (SELECT name FROM carriers WHERE id = ({field})::int) FROM lanes"
result = session.try_query(f"SELECT shipments.id, name FROM shipments JOIN ({lanes}) l ON lane = l.id ORDER BY 2, 1")
exit_with_verdict([f"the query gives {result}"] if isinstance(result, SqlError) else [])
