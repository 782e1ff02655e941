//! Tables and timed views in one thread.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use anyhow::Context;
use tidemark_catalog::Catalog;
use tidemark_columnar::{BatchEvaluator, ColumnBatch};
use tidemark_dataflow::{Dataflow, SourceBatch};
use tidemark_repr::{
    Arena, CollectionId, Datum, Row, RowBatchBuilder, SqlResult, TimeZone, Timestamp, UpdateBatch, parse_text,
};
use tidemark_runtime::huge_pages::HugePagePromoter;
use tidemark_sql::optimizer::optimize_dataflow;
use tidemark_sql::{BindContext, Plan, bind, parse};

/// These scans cover 7.5 GiB.
const PROMOTION_CALL_COUNT: usize = 60;

struct View {
    collection: CollectionId,
    dataflow: Dataflow,
    sources: Vec<(CollectionId, BatchEvaluator)>,
}

#[derive(Clone, Copy, Default)]
struct Costs {
    cpu_ns: u64,
    input_count: usize,
    output_count: usize,
    checksum: u64,
}

#[derive(Default)]
pub struct Database {
    has_row_inputs: bool,
    /// Empty for all.
    families: Vec<String>,
    pub promoter: Option<HugePagePromoter>,
    catalog: Catalog,
    /// The rows of each table by key, and its updates since the last cut.
    tables: BTreeMap<CollectionId, (HashMap<Row, Row>, RowBatchBuilder)>,
    /// The views by their distance from the tables and their family. Each such group is timed as a whole.
    groups: BTreeMap<(usize, String), Vec<View>>,
    depths: BTreeMap<CollectionId, usize>,
    has_snapshot: bool,
    change_count: usize,
    costs: BTreeMap<String, Costs>,
}

fn read_thread_cpu_ns() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid `timespec`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

impl View {
    fn filter_sources(&mut self, changes: &BTreeMap<CollectionId, ColumnBatch>) -> Vec<(usize, ColumnBatch)> {
        let mut inputs = Vec::new();
        // A worker also pushes the right inputs of a snapshot first.
        for (source_index, (collection, evaluator)) in self.sources.iter_mut().enumerate().rev() {
            let Some(batch) = changes.get(collection) else { continue };
            let (mut selection, mut output) = (batch.select_all(), ColumnBatch::default());
            while !selection.is_empty() {
                selection = evaluator.evaluate_step(batch, selection, &mut output);
            }
            inputs.extend((!output.is_empty()).then_some((source_index, output)));
        }
        inputs
    }
}

/// A profile can select the samples of the steps after the snapshot by this frame.
#[inline(never)]
fn run_incremental_step(step: impl FnOnce() -> SqlResult<()>) -> SqlResult<()> {
    std::hint::black_box(step())
}

/// Returns the outputs of each view, and the CPU time of all.
fn step_views(
    views: &mut [View],
    inputs: &[Vec<(usize, impl SourceBatch)>],
    timestamp: Timestamp,
    has_snapshot: bool,
) -> SqlResult<(Vec<Vec<UpdateBatch>>, u64)> {
    let (mut outputs, start_ns) = (vec![Vec::new(); views.len()], read_thread_cpu_ns());
    for ((View { dataflow, .. }, inputs), outputs) in views.iter_mut().zip(inputs).zip(&mut outputs) {
        let mut updates = inputs.iter().map(|(source_index, batch)| (*source_index, batch));
        if has_snapshot {
            run_incremental_step(|| dataflow.advance_to(timestamp + 1, updates, |output| outputs.push(output)))?;
        } else {
            updates.try_for_each(|(source_index, batch)| batch.push_into(dataflow, source_index))?;
            outputs.push(dataflow.step(timestamp)?);
        }
    }
    Ok((outputs, read_thread_cpu_ns() - start_ns))
}

fn convert_inputs<T>(
    inputs: Vec<Vec<(usize, ColumnBatch)>>,
    convert: impl Fn(ColumnBatch) -> T,
) -> Vec<Vec<(usize, T)>> {
    inputs.into_iter().map(|view| view.into_iter().map(|(index, batch)| (index, convert(batch))).collect()).collect()
}

impl Database {
    pub fn new(has_row_inputs: bool, families: Vec<String>) -> anyhow::Result<Self> {
        let mut database = Self { has_row_inputs, families, ..Self::default() };
        database.execute_ddl("CREATE CLUSTER main")?;
        Ok(database)
    }

    pub fn execute_ddl(&mut self, statement: &str) -> anyhow::Result<()> {
        let Plan::Ddl(ddl) = bind(&self.catalog, &BindContext::default(), &parse(statement)?[0], &[])?.plan else {
            anyhow::bail!("{statement} is not DDL")
        };
        self.catalog.apply_all(&ddl.operations, 1)?;
        Ok(())
    }

    pub fn create_view(&mut self, name: &str, family: &str, query: &str) -> anyhow::Result<()> {
        self.execute_ddl(&format!("CREATE MATERIALIZED VIEW {name} IN CLUSTER main AS {query}"))?;
        if !self.families.is_empty() && !self.families.iter().any(|selected| selected == family) {
            return Ok(());
        }
        let item = self.catalog.find_item("public", name).context("the view was not created")?;
        let plan = item.as_materialized_view().context("the item is not a view")?.plan.clone();
        let dataflow = Dataflow::new(&optimize_dataflow(plan, &self.catalog))?;
        let sources = dataflow.get_sources().iter();
        let sources =
            Vec::from_iter(sources.map(|source| (source.collection, BatchEvaluator::new(source.mfp.clone()))));
        let depth = 1 + sources.iter().filter_map(|(collection, _)| self.depths.get(collection)).max().unwrap_or(&0);
        self.depths.insert(item.id, depth);
        self.groups.entry((depth, family.to_owned())).or_default().push(View {
            collection: item.id,
            dataflow,
            sources,
        });
        Ok(())
    }

    /// Applies `lines` of `COPY ... WITH (CHANGES)`, which have no escapes but `\N`.
    pub fn write_changes(&mut self, table: &str, lines: &str) -> anyhow::Result<()> {
        let item = self.catalog.find_item("public", table).with_context(|| format!("{table} does not exist"))?;
        let (rows, updates) = self.tables.entry(item.id).or_default();
        for line in lines.lines() {
            let (operation, values) = line.split_once('\t').with_context(|| format!("{line} is not a change"))?;
            let (arena, key_columns) = (Arena::new(), item.get_key_columns().iter().copied());
            let parse_value = |(index, text): (usize, _)| match text {
                "\\N" => Ok(Datum::Null),
                _ => parse_text(text, item.get_columns()[index].scalar_type, TimeZone::UTC, &arena),
            };
            let previous_row = if operation == "D" {
                rows.remove(&Row::try_pack(key_columns.zip(values.split('\t')).map(parse_value))?)
            } else {
                let row = Row::try_pack(values.split('\t').enumerate().map(parse_value))?;
                let previous_row = rows.insert(key_columns.map(|index| row.get_datum(index)).collect(), row.clone());
                updates.extend(previous_row.as_deref().map(|previous_row| (previous_row, -1)));
                updates.push(&row, 1);
                None
            };
            updates.extend(previous_row.as_deref().map(|previous_row| (previous_row, -1)));
            self.change_count += 1;
        }
        Ok(())
    }

    /// Steps all views to `timestamp`. The first cut is their snapshot.
    pub fn apply_cut(&mut self, timestamp: Timestamp) -> anyhow::Result<()> {
        let mut changes = BTreeMap::new();
        for (collection, (_, updates)) in &mut self.tables {
            changes.insert(*collection, ColumnBatch::from_rows(&updates.finish()));
        }
        for ((_, family), views) in &mut self.groups {
            let costs = self.costs.entry(family.clone()).or_default();
            let inputs = Vec::from_iter(views.iter_mut().map(|view| view.filter_sources(&changes)));
            costs.input_count += inputs.iter().flatten().map(|(_, batch)| batch.get_row_count()).sum::<usize>();
            let (outputs, cpu_ns) = if self.has_row_inputs {
                let inputs = convert_inputs(inputs, |batch| UpdateBatch::new(timestamp, batch.to_rows()));
                step_views(views, &inputs, timestamp, self.has_snapshot)?
            } else {
                step_views(views, &convert_inputs(inputs, |batch| (timestamp, batch)), timestamp, self.has_snapshot)?
            };
            costs.cpu_ns += cpu_ns;
            for (view_index, (view, outputs)) in views.iter().zip(outputs).enumerate() {
                for output in outputs {
                    anyhow::ensure!(output.errors.is_empty(), "a view of {family} fails: {:?}", output.errors);
                    for (row, diff) in &output.rows {
                        let update = (view_index, output.timestamp, row.as_bytes(), diff);
                        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(update);
                        costs.checksum = costs.checksum.wrapping_add(hash);
                    }
                    costs.output_count += output.rows.len();
                    changes.entry(view.collection).or_default().push_batch(&ColumnBatch::from_rows(&output.rows));
                }
            }
        }
        self.has_snapshot = true;
        Ok(())
    }

    /// Prints the costs per change since the previous report.
    pub fn print_report(&mut self, title: &str) {
        let change_count = std::mem::take(&mut self.change_count) as f64;
        let print_line = |name: &str, costs: Costs, state_bytes: usize| {
            let [cpu_ns, inputs, outputs] =
                [costs.cpu_ns as usize, costs.input_count, costs.output_count].map(|sum| sum as f64 / change_count);
            let (state_kb, checksum) = (state_bytes / 1000, costs.checksum);
            println!("{name:16} {cpu_ns:9.1} {inputs:7.2} {outputs:7.2} {state_kb:9} {checksum:016x}");
        };
        println!("\n{title:16}    cpu_ns  inputs outputs  state_kb checksum");
        let (mut total, mut total_bytes) = (Costs::default(), 0);
        for (family, costs) in std::mem::take(&mut self.costs) {
            let views = self.groups.iter().filter(|((_, name), _)| *name == family).flat_map(|(_, views)| views);
            let state_bytes = views.map(|view| view.dataflow.get_state_bytes()).sum();
            print_line(&family, costs, state_bytes);
            total_bytes += state_bytes;
            total = Costs {
                cpu_ns: total.cpu_ns + costs.cpu_ns,
                input_count: total.input_count + costs.input_count,
                output_count: total.output_count + costs.output_count,
                checksum: total.checksum.wrapping_add(costs.checksum),
            };
        }
        print_line("total", total, total_bytes);
        if let Some(promoter) = &mut self.promoter {
            let start_ns = read_thread_cpu_ns();
            let page_count: usize =
                (0..PROMOTION_CALL_COUNT).map(|_| promoter.promote_next_ranges(|| true).unwrap_or(0)).sum();
            eprintln!("{page_count} new huge pages in {} ms", (read_thread_cpu_ns() - start_ns) / 1_000_000);
        }
    }
}
