"""The client sessions. Each is a generator that yields after every success, and is started again after an error."""

import contextlib
import itertools
import random
import threading
import time

import model
from harness import SqlError, log_message
from record import Read, Record, Subscription, Write
from wire import encode_bind, encode_execute, encode_message, encode_parse

READ_RELATIONS = [view for view in model.VIEWS if view != "factor"]
TTL_CLASS_ROW_COUNT = 10_000


class Workload:
    def __init__(self, cluster, connect_upstream, seed, start_timestamp):
        self.cluster, self.connect_upstream, self.random = cluster, connect_upstream, random.Random(seed)
        self.record, self.sequences = Record(), itertools.count(2)
        self.stop_event, self.threads, self.success_times = threading.Event(), [], {}
        self.bursting_table, self.start_timestamp = None, start_timestamp

    def connect(self, **settings):
        connection = self.cluster.open_connection(self.random.randrange(2), statement_timeout=50_000, **settings)
        return contextlib.closing(connection)

    def start_session(self, session, *arguments):
        name = f"{session.__name__}{arguments}#{len(self.threads)}"
        self.success_times[name] = 0

        def run_session():
            state = {}
            while not self.stop_event.is_set():
                try:
                    for _ in session(state, *arguments):
                        self.success_times[name] = time.monotonic()
                        if self.stop_event.is_set():
                            break
                except (SqlError, OSError) as error:
                    key = f"error {getattr(error, 'state', '08006')} in {session.__name__}"
                    self.record.counts[key] += 1
                    if self.record.counts[key] <= 3 and not key.startswith("error 08"):
                        log_message(name, error)
                    if key.startswith("error XX"):
                        self.record.observations.append(("internal error", name, str(error), None))
                    time.sleep(0.3)

        self.threads.append(threading.Thread(target=run_session, daemon=True))
        self.threads[-1].start()

    def start_sessions(self):
        for table in model.TABLES:
            for start in range(0, model.HOT_BLOCK_COUNT, 4):
                self.start_session(self.write_blocks, table, range(start, start + 4))
            self.start_session(self.write_blocks, table, range(model.HOT_BLOCK_COUNT, model.BLOCK_COUNT))
            self.start_session(self.replace_views, table)
            self.start_session(self.recreate_shared_view, table)
            for relation in ("replaced", "replaced", "joined", "dependent", "rows", "costly_0", "shared_0"):
                self.start_session(self.follow_changes, table, relation, 0)
            self.start_session(self.follow_changes, table, "shared_1", 8)
        for mode in ("strict", "strict", "stale"):
            self.start_session(self.read_prepared_lookups, mode)
        for mode in ("strict", "recent", "stale"):
            self.start_session(self.read_relations, mode)
        self.start_session(self.change_partitions)
        self.start_session(self.expire_rows)

    def commit_write(self, connection, write, statements, is_upstream=False):
        self.record.writes.append(write)
        write.outcome = "refused"
        for statement in ["BEGIN", *statements]:
            connection.run_query(statement)
        try:
            write.outcome = "unknown"
            connection.run_query("COMMIT")
        except SqlError as error:
            if error.state not in ("40003", "08006"):
                write.outcome = "refused"
            raise
        write.outcome, write.end_time = "acknowledged", time.monotonic()
        if not is_upstream:
            write.timestamp = int(connection.run_query("SHOW last_commit_timestamp")[0][0])

    def write_blocks(self, _state, table, own_blocks):
        is_upstream, is_bulk = table == "feed", own_blocks.start >= model.HOT_BLOCK_COUNT
        with contextlib.closing(self.connect_upstream()) if is_upstream else self.connect() as connection:
            while True:
                block_count = self.random.choice((1, 10, 60) if is_bulk else (1, 2))
                start = self.random.randint(own_blocks.start, own_blocks.stop - block_count)
                blocks, sequence = range(start, start + block_count), next(self.sequences)
                kind = self.random.choice(("update", "update", "update", "delete", "reload", "temporary"))
                condition, rows = model.format_block_filter(blocks), model.format_row_query(blocks, sequence)
                deletion = f"DELETE FROM {table} WHERE {condition}"
                if kind == "temporary":
                    connection.run_query("DROP TABLE IF EXISTS staging")
                    connection.run_query(f"CREATE TEMPORARY TABLE staging AS {rows}")
                statements = {
                    "update": [f"UPDATE {table} SET amount = amount + {sequence} WHERE {condition}"],
                    "delete": [deletion],
                    "reload": [deletion, f"INSERT INTO {table} {rows}"],
                    "temporary": [deletion, f"INSERT INTO {table} SELECT * FROM staging"],
                }[kind]
                # The fence orders this write with an earlier one of the same writer whose outcome is unknown.
                statements.insert(0, f"UPDATE fences SET sequence = {sequence} WHERE block = {own_blocks.start}")
                statements.append(f"INSERT INTO {table}_receipts VALUES ({sequence})")
                write = Write(table, sequence, kind, blocks, time.monotonic())
                self.commit_write(connection, write, statements, is_upstream)
                yield
                self.stop_event.wait(8 if is_bulk else 0.03 if self.bursting_table == table else 0.7)

    def replace_views(self, _state, table):
        with self.connect() as connection:
            write = Write(table, next(self.sequences), "replace", range(0), time.monotonic())
            statements = [model.format_view_definition(table, view, write.sequence) for view in model.REPLACED_VIEWS]
            self.commit_write(connection, write, statements)
        yield
        self.stop_event.wait(self.random.uniform(2, 12))

    def recreate_shared_view(self, _state, table):
        relation = f"shared_{next(self.sequences) + 10}"
        definition = model.format_view_definition(table, relation).replace(relation, "recreated")
        with self.connect() as connection, self.connect() as reader:
            connection.run_query(f"DROP MATERIALIZED VIEW IF EXISTS {table}_recreated")
            connection.run_query(definition)
            start_time = time.monotonic()
            (timestamp,), *rows = reader.run_query(f"SELECT mz_now(); SELECT * FROM {table}_recreated")
        results = [(table, relation, None, rows)]
        self.record.reads.append(Read("strict", start_time, time.monotonic(), int(timestamp), results))
        self.record.counts["recreated views"] += 1
        yield
        self.stop_event.wait(self.random.uniform(2, 12))

    def change_partitions(self, _state):
        views = [f"MATERIALIZED VIEW {table}_{view}" for table in model.TABLES for view in ("shared_0", "replaced")]
        with self.connect() as connection:
            for target in ("TABLE stock", self.random.choice(views)):
                connection.run_query(f"ALTER {target} SET (PARTITIONS = {self.random.randint(1, 4)})")
        yield
        self.stop_event.wait(20)

    def connect_reader(self, state, mode):
        settings = {
            "strict": {},
            "recent": {"real_time_recency": "on"},
            "stale": {"transaction_isolation": "serializable", "min_timestamp": state.get("floor", 1)},
        }
        return self.connect(**settings[mode])

    def record_read(self, state, mode, start_time, timestamp, results):
        self.record.reads.append(Read(mode, start_time, time.monotonic(), timestamp, results, state.get("floor", 0)))
        state["floor"] = timestamp

    def read_prepared_lookups(self, state, mode):
        """Sends pipelines of prepared lookups, which are frequent enough for the frontend's cache."""
        targets = [(table, relation) for table in model.TABLES for relation in [*READ_RELATIONS, "rows"]]
        with self.connect_reader(state, mode) as connection:
            messages = encode_parse("SELECT mz_now()", "now")
            for table, relation in targets:
                # The columns are selected in reverse order, so that each lookup has a projection.
                columns = {"dependent": "total", "rows": "id, amount, padding", "projected": "id, amount, padding"}
                source = f"{model.format_relation(table, relation)} r WHERE {'id' if relation == 'rows' else 'block'}"
                query = f"SELECT {columns.get(relation, 'total, row_count')}, block FROM {source} = $1"
                messages += encode_parse(query, table + relation)
            for _ in range(500):
                lookups = []
                for table, relation in self.random.sample(targets, self.random.randint(1, 4)):
                    block = self.random.randrange(self.random.choice((model.HOT_BLOCK_COUNT, model.BLOCK_COUNT)))
                    key = block * model.BLOCK_ROW_COUNT + 3 if relation == "rows" else block
                    messages += encode_bind(table + relation, [key]) + encode_execute()
                    lookups.append((table, relation, block, []))
                start_time = time.monotonic()
                connection.socket.sendall(messages + encode_bind("now") + encode_execute() + encode_message(b"S"))
                messages, responses = b"", iter(list(connection.read_results()))
                for *_, rows in lookups:
                    rows.extend(row[::-1] for row in itertools.takewhile(lambda row: isinstance(row, tuple), responses))
                self.record_read(state, mode, start_time, int(next(responses)[0]), lookups)
                yield
                time.sleep(0.005)

    def read_relations(self, state, mode):
        """Reads whole relations in an interactive transaction, and then one of them at an earlier timestamp."""
        with self.connect_reader(state, mode) as connection:
            start_time, results = time.monotonic(), []
            connection.run_query("BEGIN READ ONLY")
            for relation in self.random.sample([*READ_RELATIONS, "rows", "blocks"], 3):
                table = self.random.choice(model.TABLES)
                query = f"SELECT * FROM {model.format_relation(table, relation)} r"
                results.append((table, relation, None, connection.run_query(query)))
                if len(results) == 1:
                    timestamp = int(connection.run_query("SELECT mz_now()")[0][0])
                    self.record_read(state, mode, start_time, timestamp, results)
                time.sleep(3 if self.random.random() < 0.03 else 0.1)
            connection.run_query("COMMIT")
            yield
            timestamp = max(timestamp - self.random.randrange(12_000), self.start_timestamp)
            rows = connection.try_query(f"{query} AS OF {timestamp}")
            if isinstance(rows, SqlError):
                self.record.counts[f"error {rows.state} in AS OF"] += 1
            else:
                self.record.reads.append(Read("past", 0, 0, timestamp, [(table, relation, None, rows)]))

    def follow_changes(self, state, table, relation, pause_seconds):
        """Subscribes, disconnects at a random row, and resumes from the last token."""
        options = "RESUME TOKEN"
        if "token" in state:
            options += f", RESUME AFTER = '{state['token']}'"
        else:
            state["subscription"] = Subscription(table, relation)
            self.record.subscriptions.append(state["subscription"])
        subscription, batch = state["subscription"], []
        with self.connect() as connection:
            connection.run_query("SET statement_timeout = 0")
            self.record.counts["resumes"] += "token" in state
            statement = f"COPY (SUBSCRIBE {model.format_relation(table, relation)} WITH ({options})) TO STDOUT"
            try:
                rows = itertools.islice(connection.stream_rows(statement), self.random.randint(200, 3000))
                if "token" in state:
                    # A resume begins with a progress row at its start time, the last complete timestamp.
                    expected = (str(subscription.batches[-1][0] - 1), "t", state["token"])
                    self.record.observations.append(("resume", statement, next(rows)[:3], expected))
                for timestamp, is_progress, token, diff, *row in rows:
                    subscription.start_timestamp = subscription.start_timestamp or int(timestamp)
                    if is_progress == "f":
                        batch.append((int(timestamp), int(diff), tuple(row)))
                    elif token:
                        subscription.batches.append((int(timestamp), batch))
                        state["token"], batch = token, []
                        yield
                    if pause_seconds and self.random.random() < 0.001:
                        self.stop_event.wait(pause_seconds)
            except SqlError as error:
                if error.state == "72000" and state.pop("token", None):
                    age_seconds = time.time() - subscription.batches[-1][0] / 1000
                    if age_seconds < 45:
                        label = f"{table} {relation} at a position of age {age_seconds:.1f} s"
                        self.record.observations.append(("resume", label, str(error), None))
                raise

    def expire_rows(self, state):
        """Adds a TTL to a cold table. Class 0 has expired, 1 has not, 2 is NULL, and 3 is renewed during the expiry."""
        name = f"scans_{next(self.sequences)}"
        with self.connect() as connection:
            connection.run_query(f"DROP TABLE IF EXISTS {state.get('name', name)} CASCADE")
            state["name"] = name
            connection.run_query(
                f"CREATE TABLE {name} (id int PRIMARY KEY, class int, seen_at timestamptz, padding text)"
                f"{self.random.choice(('', '', ' PARTITION BY HASH (id) PARTITIONS 5'))};"
                f"CREATE MATERIALIZED VIEW {name}_counts AS SELECT class, count(*) FROM {name} GROUP BY class"
            )
            connection.run_query(
                f"INSERT INTO {name} SELECT n, n % 4, CASE n % 4 WHEN 1 THEN now() WHEN 2 THEN NULL ELSE now() - "
                f"INTERVAL '2 days' END, repeat(md5(n::text), 5) FROM generate_series(1, {4 * TTL_CLASS_ROW_COUNT}) n"
            )
            yield
            self.stop_event.wait(self.random.uniform(5, 20))
            connection.run_query(f"ALTER TABLE {name} SET (TTL = seen_at + INTERVAL '1 day')")
            time.sleep(self.random.random())
            renewed_count = len(connection.run_query(f"UPDATE {name} SET seen_at = now() WHERE class = 3 RETURNING 1"))
            counts = {"0": None}
            while "0" in counts and not self.stop_event.wait(0.5):
                counts = dict(connection.run_query(f"BEGIN; SELECT class, count(*) FROM {name} GROUP BY class"))
                view_counts = dict(connection.run_query(f"SELECT * FROM {name}_counts; COMMIT"))
                live_counts = [int(counts.get(key, 0)) for key in "123"]
                self.record.observations += [
                    ("expiry", f"the view of {name}", view_counts, counts),
                    ("expiry", f"the live rows of {name}", live_counts, [TTL_CLASS_ROW_COUNT] * 2 + [renewed_count]),
                ]
            self.record.counts["expired tables"] += "0" not in counts
        yield
