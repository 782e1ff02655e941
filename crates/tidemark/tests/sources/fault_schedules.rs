//! A source under the faults of the history checker, each step together with a fault of the upstream.
//!
//! Each upstream transaction makes random changes, and stores a checksum of its writer's rows. So any state that the upstream has never
//! committed has a wrong checksum. `SOURCE_TEST_SEED` selects other choices, and `SOURCE_TEST_FAULT_COUNT` a random schedule of that length.

use std::cell::Cell;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tidemark_checker::harness::network::{Condition, NODE_PORT, PROXY_PORT, ProxyNetwork};
use tidemark_checker::harness::platform::Network;
use tidemark_checker::harness::schedule::{Fault, FaultKind, Step, Target, generate_schedule};
use tidemark_checker::harness::{Run, RunOptions};
use tidemark_checker::workload::{Connection, Failure, Frontends, WorkloadOptions};
use tokio::time::sleep;

use super::random_changes::read_seed;
use super::*;
use crate::common::get_binary_path;

const WRITER_COUNT: usize = 3;
/// Each frontend has one reader with `real_time_recency`, and one without.
const READER_COUNT: usize = 4;
const PAUSE: Duration = Duration::from_millis(20);
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(10);
const TABLES: [&str; 4] = ["heads", "keyed", "keyless", "parted"];
const CHECKSUMS: &str = "SELECT writer, sum(term)::bigint AS checksum FROM (
    SELECT writer, 1 + id * value + coalesce(length(note) * ascii(note), 0) AS term FROM keyed
    UNION ALL SELECT writer, 1000003 + value FROM keyless UNION ALL SELECT writer, 7 + (id + 13) * value FROM parted
) AS terms GROUP BY writer";
/// `seen_total` is the sum of the sequences that were committed before the transaction of its row.
const SETUP: &str = "CREATE TABLE heads (writer int PRIMARY KEY, sequence bigint, checksum bigint, seen_total bigint);
    INSERT INTO heads SELECT generate_series(0, 2), 0, 0, 0;
    CREATE TABLE keyed (writer int, id bigint, value bigint, note text, PRIMARY KEY (writer, id));
    ALTER TABLE keyed ALTER note SET STORAGE EXTERNAL;
    CREATE TABLE keyless (writer int, value bigint); ALTER TABLE keyless REPLICA IDENTITY FULL;
    CREATE TABLE parted (writer int, id bigint, value bigint, PRIMARY KEY (writer, id)) PARTITION BY HASH (id);
    CREATE TABLE even PARTITION OF parted FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE odd PARTITION OF parted FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    CREATE PUBLICATION feed FOR TABLE heads, keyed, keyless, parted WITH (publish_via_partition_root)";
/// The updates of `keyed` omit its TOAST values, and the large transaction is staged.
const WRITE_FUNCTION: &str = "CREATE FUNCTION write_rows(own int) RETURNS bigint LANGUAGE plpgsql AS $$
    DECLARE number bigint := (SELECT sequence + 1 FROM heads WHERE writer = own);
    BEGIN
        LOCK keyed, keyless, parted IN ROW EXCLUSIVE MODE;
        INSERT INTO keyed VALUES (own, 2 * number, number, repeat(chr(65 + (number % 26)::int), CASE WHEN random() < 0.2 THEN 3000 ELSE 9 END));
        INSERT INTO keyless SELECT own, number % 7 FROM generate_series(1, 2);
        INSERT INTO parted VALUES (own, 2 * number, number);
        PERFORM pg_sleep(random() * 0.02);
        UPDATE keyed SET value = value + 1, id = id | (random() < 0.3)::int WHERE writer = own AND random() < 0.1;
        UPDATE parted SET value = value + 1, id = id | 1 WHERE writer = own AND random() < 0.1;
        UPDATE keyless SET value = value + 1 WHERE writer = own AND random() < 0.05;
        DELETE FROM keyed WHERE writer = own AND random() < 0.02;
        DELETE FROM keyless WHERE writer = own AND random() < 0.04;
        DELETE FROM parted WHERE writer = own AND random() < 0.02;
        IF random() < 0.004 THEN
            INSERT INTO keyed SELECT own, -n, n, repeat('x', 1000) FROM generate_series(1, 1500) AS n;
            DELETE FROM keyed WHERE writer = own AND id < 0;
        END IF;
        UPDATE heads SET sequence = number, seen_total = (SELECT sum(sequence) FROM heads),
            checksum = coalesce((SELECT checksum FROM checksums WHERE writer = own), 0) WHERE writer = own;
        RETURN number;
    END $$";
/// It has a row for each writer whose rows belong to no upstream state, or that is ahead of a transaction which it has seen.
const VIOLATIONS: &str = "SELECT writer, sequence FROM heads LEFT JOIN checksums USING (writer)
    WHERE heads.checksum <> coalesce(checksums.checksum, 0) OR seen_total > (SELECT sum(sequence) FROM heads)";
const READ: &str = "SELECT sequence, heads.checksum, stored.checksum, computed.checksum FROM heads
    LEFT JOIN checksums AS stored USING (writer) LEFT JOIN computed_checksums AS computed USING (writer) ORDER BY writer";

#[derive(Clone, Copy, Debug)]
enum UpstreamFault {
    Restart(&'static str),
    /// SIGSTOP and SIGCONT for the sessions of the source.
    Pause,
    Link(Condition),
    /// It causes a snapshot, and keeps all values.
    Rewrite(&'static str),
    /// `ALTER SOURCE ... REFRESH`.
    Refresh,
}

const UPSTREAM_FAULTS: [UpstreamFault; 8] = [
    UpstreamFault::Restart("--mode=immediate"),
    UpstreamFault::Restart("--mode=fast"),
    UpstreamFault::Pause,
    UpstreamFault::Link(Condition::Blocked),
    UpstreamFault::Link(Condition::Reset),
    UpstreamFault::Rewrite("keyed"),
    UpstreamFault::Rewrite("keyless, odd"),
    UpstreamFault::Refresh,
];

fn build_schedule(seed: u64) -> Vec<Step> {
    use FaultKind::*;
    use Target::*;
    if let Ok(text) = std::env::var("SOURCE_TEST_FAULT_COUNT") {
        let fault_count = text.parse().unwrap();
        // The others need the checker's whole workload.
        let kinds = [ClusterRestart, DuplicateProcess, QuorumPartition, QuorumLoss, StaleMajority, RestartWithoutPeer];
        let is_supported =
            |fault: &Fault| fault.target != Serving && (fault.kind.is_local() || kinds.contains(&fault.kind));
        let steps = generate_schedule(seed, 4 * fault_count).into_iter();
        return steps.filter(|step| step.iter().all(is_supported)).take(fault_count).collect();
    }
    // Only one of the two frontends runs the source.
    let steps: [&[_]; 8] = [
        &[(Kill, Frontend), (Kill, Frontend)],
        &[(Kill, Ingest), (Pause, ReplicatedCompute)],
        &[(Pause, Frontend), (Partition, Frontend)],
        &[(Kill, CoordinatorLeader), (Partition, ReplicatedCompute)],
        &[(Pause, Ingest), (Kill, ReplicatedCompute)],
        &[(Partition, CoordinatorLeader)],
        &[(Partition, Ingest), (Pause, CoordinatorLeader)],
        &[(ClusterRestart, CoordinatorLeader)],
    ];
    let build_fault = |&(kind, target): &_| Fault { kind, target, duration: Duration::from_secs(1) };
    steps.map(|step| step.iter().map(build_fault).collect()).into()
}

struct SourceWorkload {
    upstream: Upstream,
    /// Only the source connects through it.
    network: ProxyNetwork,
    frontends: Frontends,
    /// By writer, the last sequence that the upstream has acknowledged.
    acknowledged: [Cell<i64>; WRITER_COUNT],
    /// By writer, the greatest sequence that a read has returned.
    observed: [Cell<i64>; WRITER_COUNT],
    /// By reader, the least sequence of its last result.
    reader_progress: [Cell<i64>; READER_COUNT],
}

impl SourceWorkload {
    async fn start(frontends: Frontends) -> Self {
        let network = ProxyNetwork::start(1).await.unwrap();
        let host = network.get_address(0, PROXY_PORT).ip();
        let upstream = Upstream::start(&format!("listen_addresses = '127.0.0.1,{host}'"));
        network.redirect_address(0, upstream.port.parse::<u16>().unwrap() - NODE_PORT);
        upstream.query_rows(&format!("{SETUP}; CREATE VIEW checksums AS {CHECKSUMS}; {WRITE_FUNCTION}")).await;
        let (acknowledged, observed, reader_progress) = Default::default();
        let workload = Self { upstream, network, frontends, acknowledged, observed, reader_progress };
        let options =
            format!("HOST '{host}', PORT {PROXY_PORT}, USER 'postgres', DATABASE 'postgres', SSL MODE 'disable'");
        let connection = workload.frontends.connect(0, "public", crate::common::TIMEOUT).await.unwrap();
        for sql in [
            &format!("CREATE CONNECTION tms TO POSTGRES ({options})"),
            CREATE_SOURCE,
            &format!("CREATE VIEW computed_checksums AS {CHECKSUMS}"),
            &format!("CREATE MATERIALIZED VIEW checksums IN CLUSTER replicated AS {CHECKSUMS}"),
            &format!(
                "CREATE MATERIALIZED VIEW violations IN CLUSTER replicated WITH (RETAIN HISTORY FOR '1d') AS {VIOLATIONS}"
            ),
        ] {
            connection.execute_sql(sql).await.unwrap();
        }
        workload
    }

    async fn connect_reader(&self, frontend_index: usize, has_recency: bool) -> Result<Connection, Failure> {
        let connection = self.frontends.connect(frontend_index, "public", STATEMENT_TIMEOUT).await?;
        connection.execute_sql(&format!("SET real_time_recency = {has_recency}")).await.map(|()| connection)
    }

    /// Repeats `sql` with `real_time_recency` until it succeeds.
    async fn query_with_retry(&self, sql: &str) -> Vec<String> {
        let query = async || self.connect_reader(0, true).await?.query_text(sql).await;
        let rows = wait_until(async || query().await.map_err(|failure| format!("{sql}: {failure}"))).await;
        rows.iter().map(|row| row.join("|")).collect()
    }

    async fn run_writer(&self, writer: usize) {
        let url = format!("host=127.0.0.1 port={} user=postgres application_name=writer", self.upstream.port);
        loop {
            sleep(PAUSE).await;
            let Ok((client, connection)) = tokio_postgres::connect(&url, tokio_postgres::NoTls).await else { continue };
            tokio::spawn(connection);
            // The transaction of a lost connection may still be running.
            let sql = format!("SELECT pg_advisory_xact_lock({writer}); SELECT write_rows({writer})");
            while let Ok(messages) = client.simple_query(&sql).await {
                self.acknowledged[writer].set(crate::common::format_rows(&messages)[1].parse().unwrap());
                sleep(PAUSE).await;
            }
        }
    }

    async fn run_reader(&self, reader: usize) {
        loop {
            let Err(failure) = self.read_until_failure(reader).await;
            // The second code is that of a failed connection to the upstream.
            assert!(failure.is_transient() || failure.code == "HV00N", "reader {reader} got {failure}");
            sleep(PAUSE).await;
        }
    }

    async fn read_until_failure(&self, reader: usize) -> Result<std::convert::Infallible, Failure> {
        let has_recency = reader >= READER_COUNT / 2;
        let connection = self.connect_reader(reader, has_recency).await?;
        loop {
            let (acknowledged, observed) = (self.acknowledged.clone(), self.observed.clone());
            let rows = connection.query_integers::<4>(READ).await?;
            assert_eq!(rows.len(), WRITER_COUNT);
            for (writer, [sequence, expected, actual @ ..]) in rows.iter().enumerate() {
                assert_eq!(*actual, [*expected; 2], "the checksums of writer {writer} at its sequence {sequence}");
                assert!(*sequence >= observed[writer].get(), "{rows:?} after a read of {observed:?}");
                assert!(!has_recency || *sequence >= acknowledged[writer].get(), "{rows:?} after {acknowledged:?}");
                self.observed[writer].update(|observed| observed.max(*sequence));
            }
            self.reader_progress[reader].set(rows.iter().map(|row| row[0]).min().unwrap());
            sleep(PAUSE).await;
        }
    }

    /// Waits until each reader has seen a new transaction of each writer.
    async fn wait_for_progress(&self, context: &str) {
        let start = self.acknowledged.iter().map(Cell::get).min().unwrap();
        wait_until(async || {
            if self.reader_progress.iter().all(|sequence| sequence.get() > start) {
                return Ok(());
            }
            let status =
                async { self.connect_reader(0, false).await?.query_text("TABLE tidemark.sources").await }.await;
            Err(format!("{context}: the readers are at {:?} of {start}, with {status:?}", self.reader_progress))
        })
        .await;
    }

    async fn inject_fault(&self, fault: UpstreamFault, duration: Duration) {
        match fault {
            UpstreamFault::Restart(mode) => {
                // The proxy and the readers must keep running.
                let mut command = tokio::process::Command::from(self.upstream.build_command("pg_ctl"));
                let output =
                    command.args(["--wait", "--timeout=120", "--log=log", "restart", mode]).output().await.unwrap();
                assert!(output.status.success(), "{output:?}");
            }
            UpstreamFault::Pause => {
                let ids = self
                    .upstream
                    .query_rows("SELECT pid FROM pg_stat_activity WHERE application_name = 'tidemark'")
                    .await;
                // SAFETY: `kill` has no memory preconditions. It fails for a session that has ended.
                let send_signal =
                    |signal| ids.iter().for_each(|id| _ = unsafe { libc::kill(id.parse().unwrap(), signal) });
                send_signal(libc::SIGSTOP);
                sleep(duration).await;
                send_signal(libc::SIGCONT);
            }
            UpstreamFault::Link(condition) => {
                let links = [(usize::MAX, 0), (0, usize::MAX)];
                self.network.set_condition(&links, Some(condition));
                sleep(duration).await;
                self.network.set_condition(&links, None);
            }
            UpstreamFault::Rewrite(tables) => _ = self.upstream.query_rows(&format!("VACUUM FULL {tables}")).await,
            UpstreamFault::Refresh => _ = self.query_with_retry("ALTER SOURCE tms REFRESH").await,
        }
    }

    async fn run_schedule(&self, run: &mut Run, seed: u64, schedule: &[Step]) {
        let (mut random, mut pending_faults) = (StdRng::seed_from_u64(seed), Vec::new());
        self.wait_for_progress("at the start").await;
        for step in schedule {
            if pending_faults.is_empty() {
                pending_faults.extend(UPSTREAM_FAULTS);
                pending_faults.shuffle(&mut random);
            }
            let fault = pending_faults.pop().unwrap();
            // Either fault can hit the recovery from the other.
            let [own_delay, upstream_delay, duration] =
                [400, 800, 1500].map(|limit_ms| Duration::from_millis(random.random_range(0..limit_ms)));
            let context = format!("seed {seed}: {step:?} with {fault:?}");
            println!("{context}");
            let run_step = async {
                sleep(own_delay).await;
                run.run_step(step, Duration::ZERO).await.expect(&context);
            };
            tokio::join!(run_step, async {
                sleep(upstream_delay).await;
                self.inject_fault(fault, duration).await;
            });
            self.wait_for_progress(&context).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs PostgreSQL"]
async fn reads_have_only_upstream_states_under_faults_of_both_systems() {
    let seed = read_seed();
    let mut options = RunOptions::new(get_binary_path(), seed);
    options.workload = WorkloadOptions {
        session_probability: 0.0,
        alarm_count: 100,
        filler_rows_per_bucket: 1,
        pause_factor: 5,
        ..WorkloadOptions::new(seed, 100)
    };
    options.node_flags.push(("frontend", "--write-buffer-bytes=1000000".into()));
    let schedule = build_schedule(seed);
    let mut run = Run::start_for_schedule(&options, &schedule).await.unwrap();
    let workload = SourceWorkload::start(run.get_frontends().unwrap()).await;
    let start = workload.query_with_retry("SELECT mz_now(), count(*) FROM violations").await.remove(0);
    tokio::select! {
        _ = futures::future::join_all((0..WRITER_COUNT).map(|writer| workload.run_writer(writer))) => {}
        _ = futures::future::join_all((0..READER_COUNT).map(|reader| workload.run_reader(reader))) => {}
        () = workload.run_schedule(&mut run, seed, &schedule) => {}
    }
    let upstream = workload.upstream.connect().await;
    wait_until_rows(&upstream, "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'writer'", &["0"]).await;
    for table in TABLES {
        let sql = format!("TABLE {table} ORDER BY 1, 2");
        assert_eq!(workload.query_with_retry(&sql).await, query_rows(&upstream, &sql).await, "{sql}");
    }
    // This covers the timestamps that no reader has chosen.
    let subscribe = format!("SUBSCRIBE violations AS OF {} UP TO mz_now() + 1", start.split('|').next().unwrap());
    assert_eq!(workload.query_with_retry(&subscribe).await, [""; 0]);
    wait_until_rows(&upstream, "SELECT count(*) FROM pg_replication_slots", &["1"]).await;
    let result = run.finish_run(&options, Ok(())).await;
    assert!(result.report.violations.is_empty(), "{result}");
    println!("the upstream has committed {:?} transactions", workload.acknowledged.map(Cell::into_inner));
}
