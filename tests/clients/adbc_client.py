"""The ADBC driver for PostgreSQL against the database of schema.sql. The argument is its URL."""

import datetime
import sys

import adbc_driver_postgresql.dbapi
import pyarrow

TYPED_VALUES = [
    ("1::int", pyarrow.int32(), 1),
    ("2::smallint", pyarrow.int16(), 2),
    ("3::bigint", pyarrow.int64(), 3),
    ("true", pyarrow.bool_(), True),
    ("1.5::real", pyarrow.float32(), 1.5),
    ("2.5::float8", pyarrow.float64(), 2.5),
    ("'ab'::char(3)", pyarrow.string(), "ab "),
    ("'ab'::bytea", pyarrow.binary(), b"ab"),
    ("DATE '2024-02-29'", pyarrow.date32(), datetime.date(2024, 2, 29)),
    ("TIMESTAMP '2024-02-29 10:00'", pyarrow.timestamp("us"), datetime.datetime(2024, 2, 29, 10)),
    ("ARRAY[1, NULL]", pyarrow.list_(pyarrow.int32()), [1, None]),
]


def check_result_types(cursor):
    for expression, expected_type, expected_value in TYPED_VALUES:
        cursor.execute(f"SELECT {expression}")
        column = cursor.fetch_arrow_table().column(0)
        assert (column.type, column.to_pylist()) == (expected_type, [expected_value]), (expression, column)


def check_ingestion(cursor):
    table = pyarrow.table({"id": pyarrow.array([10, 11], pyarrow.int32()), "site": ["south", "south"]})
    assert cursor.adbc_ingest("docks", table, mode="append") == 2
    cursor.execute("SELECT id, pallets FROM docks WHERE site = $1 ORDER BY id", ("south",))
    assert cursor.fetchall() == [(10, 0), (11, 0)]


with adbc_driver_postgresql.dbapi.connect(sys.argv[1]) as connection:
    with connection.cursor() as cursor:
        check_result_types(cursor)
        check_ingestion(cursor)
    connection.commit()
    assert connection.adbc_get_table_schema("docks").field("id").type == pyarrow.int32()
