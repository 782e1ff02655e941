"""psycopg 3 against the database of schema.sql. The argument is its URL."""

import datetime
import decimal
import sys
import uuid

import psycopg
from psycopg.types.json import Jsonb

URL = sys.argv[1]
LOAD_SQL = "SELECT pallets, mz_now() FROM site_load WHERE site = %s"


def check_read_transaction(reader, writer):
    before = reader.execute(LOAD_SQL, ["north"]).fetchone()
    writer.execute("UPDATE docks SET pallets = pallets + %s WHERE id = %s", [1, 1])
    with reader.pipeline():
        cursors = [reader.execute(LOAD_SQL, ["north"]) for _ in range(10)]
    assert [cursor.fetchone() for cursor in cursors] == [before] * 10
    reader.rollback()
    assert reader.execute(LOAD_SQL, ["north"]).fetchone()[0] == before[0] + 1
    reader.commit()


def check_types(connection):
    values = (
        True, 7, 2**40, 1.5, decimal.Decimal("-12.340"), "zürich", b"\x00\xff", uuid.uuid4(), [1, None, 3],
        datetime.date(2024, 2, 29), datetime.datetime(2024, 1, 2, 3, 4, 5, 6), datetime.timedelta(days=1, seconds=2),
        datetime.datetime(2024, 1, 2, tzinfo=datetime.UTC), None,
    )  # fmt: skip
    for placeholder, is_binary in [("%t", False), ("%b", True)]:
        sql = "SELECT " + ", ".join([placeholder] * (len(values) + 1))
        row = connection.execute(sql, [*values, Jsonb({"a": [1]})], binary=is_binary).fetchone()
        assert row == (*values, {"a": [1]}), row


def check_writes(connection):
    with connection.transaction():
        connection.cursor().executemany("INSERT INTO docks (id, site) VALUES (%s, 'south')", [[10], [11]])
        try:
            with connection.transaction():
                connection.execute("INSERT INTO docks (id, site) VALUES (12, 'south'), (10, 'south')")
            raise AssertionError("the duplicate key was accepted")
        except psycopg.errors.UniqueViolation:
            pass
        with connection.cursor().copy("COPY docks (id, site) FROM STDIN (FORMAT binary)") as copy:
            copy.set_types(["int4", "varchar"])
            copy.write_row([13, "south"])
    with connection.transaction(), connection.cursor("south") as cursor:
        cursor.execute("SELECT id FROM docks WHERE site = %s ORDER BY id", ["south"])
        assert [cursor.fetchmany(2), cursor.fetchall()] == [[(10,), (11,)], [(13,)]]


def check_subscription(subscriber, writer):
    subscriber.execute("DECLARE changes CURSOR FOR SUBSCRIBE (SELECT id FROM docks WHERE site = %s)", ["east"])
    writer.execute("INSERT INTO docks (id, site) VALUES (20, 'east')")
    (timestamp,) = writer.execute("SHOW last_commit_timestamp").fetchone()
    assert subscriber.execute("FETCH ALL changes").fetchall() == [(int(timestamp), 1, 20)]
    subscriber.rollback()
    rows = subscriber.cursor().stream("SUBSCRIBE (SELECT id FROM docks WHERE site = 'east')")
    assert next(rows)[1:] == (1, 20)
    rows.close()
    subscriber.rollback()


with psycopg.connect(URL) as session, psycopg.connect(URL, autocommit=True) as autocommit_session:
    check_read_transaction(session, autocommit_session)
    check_types(autocommit_session)
    check_writes(autocommit_session)
    check_subscription(session, autocommit_session)
    autocommit_session.execute("")
