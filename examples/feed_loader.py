"""Loads a CSV file of scan events exactly once, whatever fails.

Each batch advances the feed's offset row in the batch's own transaction. After any failure, the offset
says which rows are stored. A batch with an unknown outcome and its repetition conflict on that row,
so only one of them commits, and the loader need not end its old session or wait for the deadline.
The same holds for two loaders of one feed. The row also has a checksum of the
stored rows, so a file may grow, but another file needs another --feed. A last row without a line
terminator can be incomplete, and is left for a later run.

    python examples/feed_loader.py postgres://postgres@127.0.0.1:6875/postgres scans.csv

The header of the file names the columns shipment_id, site and scanned_at, in any order.
"""

import argparse
import codecs
import csv
import io
import itertools
import json
import re
import sys
import time
import zlib

import psycopg
from psycopg import sql
from psycopg.rows import TupleRow

SCHEMA = """
CREATE TABLE IF NOT EXISTS feed_offsets (feed text PRIMARY KEY, row_count bigint NOT NULL);
ALTER TABLE feed_offsets ADD COLUMN IF NOT EXISTS checksum bigint;
CREATE TABLE IF NOT EXISTS scans (shipment_id bigint NOT NULL, site text NOT NULL, scanned_at timestamptz NOT NULL)
"""
COLUMNS = ["shipment_id", "site", "scanned_at"]
# A date such as 03/25/2024, whose first number is the month.
MONTH_FIRST_DATE = re.compile(r"\s*\d\d?[-/.](1[3-9]|2\d|3[01])[-/.]")
MAX_ATTEMPT_COUNT = 100
RETRY_DELAY_SECONDS = 0.2


class FeedFile:
    """The rows of a CSV file, with their values in the order of COLUMNS."""

    def __init__(self, path: str, date_order: str | None) -> None:
        with open(path, "rb") as file:
            # An incremental decoder accepts a file that ends inside a character.
            text = codecs.getincrementaldecoder("utf-8-sig")().decode(file.read())
        end = max(text.rfind("\n"), text.rfind("\r")) + 1
        # The added line is an empty record, unless it continues a quoted value that is not closed yet.
        *records, open_record = csv.reader([*io.StringIO(text[:end], newline=""), "\n"])
        self.has_incomplete_row = bool(open_record or text[end:].strip())
        header, *lines = [record for record in records if any(record)] or [[]]
        header = [name.strip().lower() for name in header]
        if sorted(header) != sorted(COLUMNS):
            sys.exit(f"the first line of {path} is {header}; expected the comma-separated columns {COLUMNS}")
        for line in lines:
            if len(line) != len(COLUMNS):
                sys.exit(f"{path} has a row with {len(line)} values instead of {len(COLUMNS)}: {line}")
        self.rows = [[line[header.index(column)] for column in COLUMNS] for line in lines]
        # The checksum of the first n rows, at index n.
        encoded_rows = (json.dumps(row).encode() for row in self.rows)
        self.checksums = list(itertools.accumulate(encoded_rows, lambda crc, row: zlib.crc32(row, crc), initial=0))
        # COPY would judge the order of day and month by each batch alone.
        if date_order is None and any(MONTH_FIRST_DATE.match(scanned_at) for _, _, scanned_at in self.rows):
            date_order = "MDY"
        options = sql.SQL("WITH (DATESTYLE {})").format(date_order) if date_order else sql.SQL("")
        self.copy_statement = sql.SQL("COPY scans (shipment_id, site, scanned_at) FROM STDIN {}").format(options)


def load_next_batch(connection: psycopg.Connection[TupleRow], feed: str, file: FeedFile, batch_size: int) -> bool:
    """Stores the rows that follow the feed's offset, and returns whether there were any."""
    with connection.transaction():
        [(offset, checksum)] = connection.execute(
            "SELECT row_count, checksum FROM feed_offsets WHERE feed = %s", [feed]
        )
        if file.has_incomplete_row and offset == len(file.rows) + 1:
            sys.exit(f"row {offset} of feed {feed} is stored, but has no line terminator in this file; complete it")
        if offset > len(file.rows) or checksum not in (None, file.checksums[offset]):
            sys.exit(f"the {offset} stored rows of feed {feed} are not the start of this file; give it its own --feed")
        batch = file.rows[offset : offset + batch_size]
        if batch:
            with connection.cursor().copy(file.copy_statement) as copy:
                for row in batch:
                    copy.write_row(row)
            offset += len(batch)
            update = "UPDATE feed_offsets SET row_count = %s, checksum = %s WHERE feed = %s"
            connection.execute(update, [offset, file.checksums[offset], feed])
    return bool(batch)


def load_feed(url: str, feed: str, file: FeedFile, batch_size: int) -> None:
    """Stores all rows. It gives up after MAX_ATTEMPT_COUNT consecutive failures."""
    failure_count = 0
    while True:
        try:
            with psycopg.connect(url, autocommit=True) as connection:
                connection.execute(SCHEMA)
                connection.execute("INSERT INTO feed_offsets VALUES (%s, 0) ON CONFLICT DO NOTHING", [feed])
                while load_next_batch(connection, feed, file, batch_size):
                    failure_count = 0
                return
        # A lost connection, a conflict (40001), an unknown outcome (40003) or a timeout (57014, 25P03).
        except (psycopg.OperationalError, psycopg.errors.IdleInTransactionSessionTimeout) as error:
            failure_count += 1
            if failure_count == MAX_ATTEMPT_COUNT:
                raise
            print(f"retrying after: {error}", file=sys.stderr)
            time.sleep(RETRY_DELAY_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("url", help="a PostgreSQL connection URL, which may list several frontends")
    parser.add_argument("path", help="the CSV file")
    parser.add_argument("--feed", default="scans", help="the name under which the offset is stored")
    parser.add_argument("--batch-size", type=int, default=1000)
    parser.add_argument("--date-order", choices=["DMY", "MDY"], help="for dates such as 01/02/2024")
    arguments = parser.parse_args()
    file = FeedFile(arguments.path, arguments.date_order)
    load_feed(arguments.url, arguments.feed, file, arguments.batch_size)
    if file.has_incomplete_row:
        sys.exit(f"{len(file.rows)} rows are stored, but not the last row; run again when it has a line terminator")
    print(f"all {len(file.rows)} rows of feed {arguments.feed} are stored")


if __name__ == "__main__":
    main()
