//! Plans views from SQL, replays changes through their dataflows on one thread, and prints the CPU time per change.
//!
//! Only the dataflows are timed, without the filters of their sources and the stores of their results. Two builds that
//! print one checksum have emitted the same updates for every view and timestamp.

mod database;
mod shapes;

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Parser;
use database::Database;
use tidemark_bench::{WorkloadOptions, WorkloadReplay};
use tidemark_runtime::huge_pages::HugePagePromoter;

const SNAPSHOT_TIMESTAMP: u64 = 1_800_000_000_000;

#[derive(Parser)]
struct Options {
    /// Give the dataflows encoded rows instead of columns.
    #[arg(long, global = true)]
    row_inputs: bool,
    /// Maintain only the views of these lines of the report.
    #[arg(long, global = true, value_delimiter = ',')]
    families: Vec<String>,
    /// Do not move the heap to huge pages before each phase.
    #[arg(long, global = true)]
    small_pages: bool,
    #[command(subcommand)]
    workload: Workload,
}

#[derive(clap::Subcommand)]
enum Workload {
    /// The views and changes of the load driver.
    Driver {
        /// The changes per cut of each phase.
        #[arg(long, value_delimiter = ',', default_value = "10000,2000,30000")]
        cut_sizes: Vec<u64>,
        /// The changes of each phase.
        #[arg(long, default_value_t = 300_000)]
        phase_changes: u64,
        #[command(flatten)]
        workload: Box<WorkloadOptions>,
    },
    /// Text keys, wide rows, JSON and unscaled numerics, with cuts of 2,000 changes, of 20 and of one.
    Shapes,
    /// A file whose lines are `CREATE TABLE ...`, `VIEW name query`, `COPY table`, a line of `COPY ... WITH (CHANGES)`,
    /// `CUT timestamp` or `REPORT title`.
    Script { path: PathBuf },
}

fn replay_driver(
    database: &mut Database,
    workload: &WorkloadOptions,
    cut_sizes: &[u64],
    phase_changes: u64,
) -> anyhow::Result<()> {
    let profile = workload.resolve()?;
    let replay = WorkloadReplay::new(&profile);
    replay.list_tables().iter().try_for_each(|statement| database.execute_ddl(statement))?;
    for (name, query) in replay.list_views() {
        let words = Vec::from_iter(name.split('_'));
        database.create_view(&name, &words[1..words.len() - 1].join("_"), &query)?;
    }
    for (table, lines) in replay.list_initial_rows() {
        database.write_changes(table, str::from_utf8(&lines)?)?;
    }
    database.apply_cut(SNAPSHOT_TIMESTAMP)?;
    database.print_report("snapshot");
    let (mut timestamp, mut transaction_indexes) = (SNAPSHOT_TIMESTAMP, 0..);
    for cut_size in cut_sizes {
        for _ in 0..phase_changes / cut_size {
            let indexes = transaction_indexes.by_ref().take(cut_size.div_ceil(profile.batch_changes) as usize);
            for (table, lines) in indexes.flat_map(|index| replay.list_changes(index, timestamp)) {
                database.write_changes(table, str::from_utf8(&lines)?)?;
            }
            timestamp += (cut_size * 1000).div_ceil(profile.changes_per_second);
            database.apply_cut(timestamp)?;
        }
        database.print_report(&format!("cuts of {cut_size}"));
    }
    Ok(())
}

fn replay_script(database: &mut Database, path: &Path) -> anyhow::Result<()> {
    let mut table = String::new();
    for line in BufReader::new(std::fs::File::open(path)?).lines() {
        let line = line?;
        match line.split_once(' ') {
            Some(("CREATE", _)) => database.execute_ddl(&line)?,
            Some(("VIEW", definition)) => {
                let (name, query) = definition.split_once(' ').context("VIEW lacks its query")?;
                database.create_view(name, name, query)?;
            }
            Some(("COPY", name)) => table = name.to_owned(),
            Some(("CUT", timestamp)) => database.apply_cut(timestamp.parse()?)?,
            Some(("REPORT", title)) => database.print_report(title),
            _ => database.write_changes(&table, &line)?,
        }
    }
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let database = &mut Database::new(options.row_inputs, options.families)?;
    database.promoter = (!options.small_pages).then(HugePagePromoter::new).transpose().context("pass --small-pages")?;
    match options.workload {
        Workload::Driver { cut_sizes, phase_changes, workload } => {
            replay_driver(database, &workload, &cut_sizes, phase_changes)
        }
        Workload::Shapes => shapes::replay_shapes(database),
        Workload::Script { path } => replay_script(database, &path),
    }
}
