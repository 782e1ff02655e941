"""Records one alert each time a shipment becomes late, and neither misses nor repeats one across restarts.

The job subscribes to the view late_shipments. At each progress row it stores the alerts since the
previous one together with that row's resume token, in one transaction. After a restart it resumes from
the stored token. The view's RETAIN HISTORY is the longest downtime that it can bridge.

    python examples/alerting_job.py postgres://postgres@127.0.0.1:6875/postgres
"""

import argparse
import sys
import time
from collections.abc import Iterator

import psycopg
from psycopg.rows import TupleRow

Connection = psycopg.Connection[TupleRow]
# A shipment, and the timestamp at which it became late.
Alert = tuple[int, int]

SCHEMA = """
CREATE TABLE IF NOT EXISTS shipments (id bigint PRIMARY KEY, due_at timestamptz NOT NULL, is_delivered boolean NOT NULL);
CREATE MATERIALIZED VIEW IF NOT EXISTS late_shipments WITH (RETAIN HISTORY FOR '24h') AS
    SELECT id FROM shipments WHERE NOT is_delivered AND mz_now() >= due_at;
CREATE TABLE IF NOT EXISTS alerts (shipment_id bigint NOT NULL, raised_at bigint NOT NULL);
CREATE TABLE IF NOT EXISTS alert_checkpoints (job text PRIMARY KEY, resume_token text);
INSERT INTO alert_checkpoints VALUES ('late_shipments', NULL) ON CONFLICT DO NOTHING
"""
# Without alerts, the checkpoint still advances this often, so that it stays inside the retained history.
IDLE_CHECKPOINT_INTERVAL_MS = 5000
MAX_ATTEMPT_COUNT = 100
RETRY_DELAY_SECONDS = 0.2


class CheckpointMoved(Exception):
    """Another instance of the job has advanced the checkpoint."""


def store_alerts(connection: Connection, alerts: list[Alert], checkpoint: str | None, token: str) -> None:
    """Stores the alerts and moves the checkpoint to token, atomically."""
    with connection.transaction():
        update = """UPDATE alert_checkpoints SET resume_token = %s
            WHERE job = 'late_shipments' AND resume_token IS NOT DISTINCT FROM %s"""
        if connection.execute(update, [token, checkpoint]).rowcount == 0:
            raise CheckpointMoved(f"the checkpoint is no longer {checkpoint}")
        with connection.cursor().copy("COPY alerts FROM STDIN") as copy:
            for alert in alerts:
                copy.write_row(alert)


def follow_changes(subscriber: Connection, writer: Connection) -> Iterator[list[Alert]]:
    """Stores alerts from the checkpoint onwards, and yields each batch once it is stored."""
    [(checkpoint,)] = writer.execute("SELECT resume_token FROM alert_checkpoints WHERE job = 'late_shipments'")
    declare = "DECLARE changes CURSOR FOR SUBSCRIBE late_shipments"
    if checkpoint is None:
        subscriber.execute(f"{declare} WITH (RESUME TOKEN)")
    else:
        subscriber.execute(f"{declare} WITH (RESUME TOKEN, RESUME AFTER = %s)", [checkpoint])
    alerts: list[Alert] = []
    next_checkpoint_timestamp = 0
    while True:
        for timestamp, is_progress, token, diff, shipment_id in subscriber.execute("FETCH 1000 changes"):
            if not is_progress and diff > 0:
                alerts.append((shipment_id, timestamp))
            if token is not None and (alerts or timestamp >= next_checkpoint_timestamp):
                store_alerts(writer, alerts, checkpoint, token)
                yield alerts
                alerts, checkpoint = [], token
                next_checkpoint_timestamp = timestamp + IDLE_CHECKPOINT_INTERVAL_MS


def run_job(url: str) -> None:
    """Runs until it is killed, or until MAX_ATTEMPT_COUNT consecutive attempts fail."""
    failure_count = 0
    while True:
        try:
            with psycopg.connect(url, autocommit=True) as writer, psycopg.connect(url) as subscriber:
                writer.execute(SCHEMA)
                for alerts in follow_changes(subscriber, writer):
                    failure_count = 0
                    print(f"stored {len(alerts)} alerts", flush=True)
        # Error 72000, a checkpoint that is too old or from another history, is not among these: it needs an operator.
        except (psycopg.OperationalError, psycopg.errors.IdleInTransactionSessionTimeout, CheckpointMoved) as error:
            failure_count += 1
            if failure_count == MAX_ATTEMPT_COUNT:
                raise
            print(f"retrying after: {error}", file=sys.stderr)
            time.sleep(RETRY_DELAY_SECONDS)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("url", help="a PostgreSQL connection URL, which may list several frontends")
    run_job(parser.parse_args().url)
