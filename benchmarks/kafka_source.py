#!/usr/bin/env python3
"""Measures a Kafka source: its rate and CPU time on a backlog, and its record-to-view latency.

The broker is librdkafka's mock cluster in this process. It needs Linux, psycopg and confluent-kafka.

    benchmarks/kafka_source.py target/release/tidemark
"""

import argparse
import json
import random
import tempfile
import time

import psycopg
from confluent_kafka import Producer
from local_cluster import LocalCluster, format_latencies
from postgres_source import LATENCY_SAMPLE_COUNT, wait_for_count

# The mock cluster retains 5 MB in each of its four partitions.
RECORD_COUNT = 500_000
COLUMNS = "dock int, code text, weight_kg numeric(8, 2), is_damaged boolean, at timestamptz"


def produce_record(producer: Producer, key: int) -> None:
    value = {
        "id": key,
        "dock": random.randrange(100),
        "code": f"{random.getrandbits(48):012x}",
        "weight_kg": random.randrange(100_000) / 100,
        "is_damaged": random.random() < 0.01,
        "at": f"2026-03-01T12:{random.randrange(60):02}:{random.randrange(60):02}Z",
    }
    producer.produce("scans", key=str(key).encode(), value=json.dumps(value).encode())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--repetition-count", type=int, default=3)
    arguments, flags = parser.parse_known_args()
    producer = Producer({"test.mock.num.brokers": 1, "compression.type": "zstd", "linger.ms": 200, "log_level": 3})
    address = next(f"{broker.host}:{broker.port}" for broker in producer.list_topics().brokers.values())
    for key in range(RECORD_COUNT):
        produce_record(producer, key)
        if key % 50_000 == 0:
            producer.flush()
    producer.flush()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(arguments.binary, directory, ["--frontends=1", *flags]) as cluster,
        psycopg.connect(f"postgres://postgres@{cluster.list_sql_addresses()[0]}", autocommit=True) as client,
    ):
        client.execute(
            f"CREATE CONNECTION events TO KAFKA (BROKER '{address}', SECURITY PROTOCOL 'PLAINTEXT')".encode()
        )
        for envelope, constraint in [("NONE", ""), ("UPSERT", "PRIMARY KEY")] * arguments.repetition_count:
            client.execute("DROP SOURCE IF EXISTS scans CASCADE")
            started_at, cpu_seconds = time.monotonic(), cluster.read_cpu_seconds("frontend")
            client.execute(
                f"""CREATE SOURCE scans (id bigint {constraint}, {COLUMNS})
                    FROM KAFKA CONNECTION events (TOPIC 'scans') FORMAT JSON ENVELOPE {envelope};
                CREATE MATERIALIZED VIEW totals AS SELECT dock, count(*) FROM scans GROUP BY dock""".encode()
            )
            wait_for_count(client, RECORD_COUNT)
            seconds, cpu_seconds = time.monotonic() - started_at, cluster.read_cpu_seconds("frontend") - cpu_seconds
            print(
                f"{envelope}: {RECORD_COUNT / seconds:.0f} records/s, {RECORD_COUNT / cpu_seconds:.0f} per frontend CPU second"
            )
        latencies = []
        for key in range(RECORD_COUNT, RECORD_COUNT + LATENCY_SAMPLE_COUNT):
            started_at = time.monotonic()
            produce_record(producer, key)
            producer.flush()
            wait_for_count(client, key + 1)
            latencies.append(1000 * (time.monotonic() - started_at))
        print("record to view in ms, p50/p99/max:", format_latencies({"idle": latencies}))


if __name__ == "__main__":
    main()
