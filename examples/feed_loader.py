"""Loads a CSV file of scan events exactly once, whatever fails.

Each batch advances the feed's offset row in the batch's own transaction. After any failure, an
unknown commit outcome included, the offset says which rows are stored. Two loaders of one feed
conflict on that row, so only one of them commits a given batch.

    python examples/feed_loader.py postgres://postgres@127.0.0.1:6875/postgres scans.csv

The file has a header and the columns shipment_id, site and scanned_at.
"""

import argparse
import csv
import sys
import time

import psycopg
from psycopg.rows import TupleRow

SCHEMA = """
CREATE TABLE IF NOT EXISTS feed_offsets (feed text PRIMARY KEY, row_count bigint NOT NULL);
CREATE TABLE IF NOT EXISTS scans (shipment_id bigint NOT NULL, site text NOT NULL, scanned_at timestamptz NOT NULL)
"""
MAX_ATTEMPT_COUNT = 100
RETRY_DELAY_SECONDS = 0.2


def load_next_batch(
    connection: psycopg.Connection[TupleRow], feed: str, rows: list[list[str]], batch_size: int
) -> bool:
    """Stores the rows that follow the feed's offset, and returns whether there were any."""
    with connection.transaction():
        [(offset,)] = connection.execute("SELECT row_count FROM feed_offsets WHERE feed = %s", [feed])
        batch = rows[offset : offset + batch_size]
        if batch:
            with connection.cursor().copy("COPY scans FROM STDIN") as copy:
                for row in batch:
                    copy.write_row(row)
            connection.execute("UPDATE feed_offsets SET row_count = %s WHERE feed = %s", [offset + len(batch), feed])
    return bool(batch)


def load_feed(url: str, feed: str, rows: list[list[str]], batch_size: int) -> None:
    """Stores all rows. It gives up after MAX_ATTEMPT_COUNT consecutive failures."""
    failure_count = 0
    while True:
        try:
            with psycopg.connect(url, autocommit=True) as connection:
                connection.execute(SCHEMA)
                connection.execute("INSERT INTO feed_offsets VALUES (%s, 0) ON CONFLICT DO NOTHING", [feed])
                while load_next_batch(connection, feed, rows, batch_size):
                    failure_count = 0
                return
        # A lost connection, a conflict (40001), an unknown outcome (40003) or a timeout (57014).
        except psycopg.OperationalError as error:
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
    arguments = parser.parse_args()
    with open(arguments.path, newline="", encoding="utf-8-sig") as file:
        rows = [row for row in csv.reader(file) if row][1:]
    load_feed(arguments.url, arguments.feed, rows, arguments.batch_size)
    print(f"all {len(rows)} rows of feed {arguments.feed} are stored")


if __name__ == "__main__":
    main()
