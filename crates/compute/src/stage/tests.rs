//! Runs all partitions of physical plans in one thread, and compares them with the unpartitioned dataflow.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_catalog::{Catalog, HotKeys, Item};
use tidemark_dataflow::Dataflow;
use tidemark_expr::{MfpEvaluator, RouteId};
use tidemark_repr::{
    CollectionId, Datum, Diff, Key, Numeric, Row, RowBatch, Timestamp, UpdateBatch, compute_partition, hash_key,
};
use tidemark_sql::optimizer::{optimize, plan_stages};

use super::*;
use crate::error_set::ErrorSet;

const SCHEMA: &str = "CREATE CLUSTER main;
    CREATE TABLE loads (id int PRIMARY KEY, a int, b int, n numeric(12, 2), m numeric) PARTITION BY HASH (id) PARTITIONS 8;
    CREATE TABLE scans (id int PRIMARY KEY, a int, b int, n numeric(12, 2), m numeric) PARTITION BY HASH (id) PARTITIONS 6;
    CREATE TABLE docks (id int PRIMARY KEY, a int, b int, n numeric(12, 2), m numeric)";

/// Each query with its number of exchanges, and the columns that split its output.
const QUERIES: &[(&str, usize, Option<&[usize]>)] = &[
    ("SELECT a, id FROM loads WHERE b > 1", 0, Some(&[1])),
    ("SELECT a, b FROM loads", 0, None),
    ("SELECT id, 10 / a AS q, 1 / (b - 1) AS r FROM loads", 1, Some(&[0])),
    ("SELECT id FROM loads WHERE mz_now() < a * 5", 1, Some(&[0])),
    ("SELECT l.id, s.a FROM loads l JOIN scans s ON s.id = l.id", 0, Some(&[0])),
    ("SELECT l.id, d.a FROM loads l LEFT JOIN docks d ON d.id = l.a", 0, Some(&[0])),
    ("SELECT d.id, l.a FROM docks d LEFT JOIN loads l ON d.id = l.a", 0, Some(&[0])),
    ("SELECT l.a, s.b FROM loads l JOIN scans s ON s.a = l.a", 0, Some(&[0])),
    ("SELECT l.a, s.a AS c FROM loads l FULL JOIN scans s ON s.a = l.a AND s.b < l.b", 0, None),
    ("SELECT s.a FROM loads l LEFT JOIN scans s ON s.a = l.id", 0, None),
    ("SELECT l.id, s.b FROM loads l JOIN scans s ON 6 / s.a = 6 / l.b", 1, Some(&[0, 1])),
    ("SELECT l.id, s.b FROM loads l FULL JOIN scans s ON false", 0, None),
    ("SELECT l.id FROM loads l WHERE NOT EXISTS (SELECT FROM scans s WHERE s.a = l.id)", 0, Some(&[0])),
    ("SELECT id FROM loads WHERE b NOT IN (SELECT a FROM scans WHERE id < 3)", 4, None),
    ("SELECT id FROM loads WHERE n > (SELECT avg(n) FROM scans)", 2, Some(&[0])),
    ("SELECT id, (SELECT s.b FROM scans s WHERE s.a = l.id) AS b FROM loads l", 1, Some(&[0])),
    ("SELECT l.b, t.b AS c FROM loads l JOIN scans s ON s.a = l.id JOIN scans t ON t.a = s.b", 1, None),
    ("SELECT a, count(*), sum(n), avg(n), min(m), max(b) FROM loads GROUP BY a", 0, Some(&[0])),
    ("SELECT m, count(DISTINCT a), sum(b::float8) FROM loads GROUP BY m", 1, Some(&[0])),
    ("SELECT m, count(*) FILTER (WHERE a > 1) FROM loads GROUP BY m", 0, Some(&[0])),
    ("SELECT count(*), avg(b), max(m) FROM loads WHERE a = 1", 1, None),
    ("SELECT 6 / a AS q, sum(6 / b) FROM loads GROUP BY 1", 1, Some(&[0])),
    ("SELECT l.b, count(*), avg(s.n) FROM loads l JOIN scans s ON s.a = l.id GROUP BY 1", 1, Some(&[0])),
    ("SELECT DISTINCT ON (a) a, m FROM scans ORDER BY a, b DESC", 0, Some(&[0])),
    (
        "SELECT l.id, e.m FROM loads l LEFT JOIN (SELECT DISTINCT ON (a) a, m FROM scans ORDER BY a, b) e ON e.a = l.id",
        0,
        Some(&[0]),
    ),
    ("SELECT a, m FROM scans ORDER BY m LIMIT 3 OFFSET 2", 1, None),
    ("SELECT DISTINCT s.m FROM loads l JOIN scans s ON s.a = l.id", 1, Some(&[0])),
    ("SELECT a, rank() OVER (PARTITION BY a ORDER BY b), sum(n) OVER (PARTITION BY b) FROM loads", 1, None),
    ("SELECT a, m FROM loads EXCEPT ALL SELECT b, m FROM scans", 0, Some(&[0, 1])),
    ("SELECT a, m FROM loads INTERSECT ALL SELECT b, m FROM scans", 1, Some(&[0, 1])),
    ("SELECT a FROM loads UNION SELECT count(*) FROM scans GROUP BY a UNION ALL VALUES (1), (2)", 2, None),
    ("WITH t AS (SELECT a, count(*) AS c FROM loads GROUP BY a) SELECT t.a, u.c FROM t JOIN t u ON u.a = t.c", 1, None),
    ("SELECT id, g FROM loads, generate_series(1, 3, a) g", 1, Some(&[0])),
];

fn create_view(query: &str) -> (Catalog, Arc<Item>) {
    let mut catalog = Catalog::default();
    for statement in tidemark_sql::parse(&format!("{SCHEMA}; CREATE MATERIALIZED VIEW v AS {query}")).unwrap() {
        let bound = tidemark_sql::bind(&catalog, &Default::default(), &statement, &[]);
        let tidemark_sql::Plan::Ddl(plan) = bound.expect(query).plan else { unreachable!("all statements are DDL") };
        catalog.apply_all(&plan.operations, 0).unwrap();
    }
    let item = catalog.find_item("public", "v").unwrap().clone();
    (catalog, item)
}

/// The changes of each table and exchange at one timestamp, by partition.
type Changes = BTreeMap<CollectionId, Vec<UpdateBatch>>;

struct Partition {
    dataflow: Dataflow,
    errors: ErrorSet,
}

impl Partition {
    fn new(plan: &RelationExpr, range: HashRange) -> Self {
        Self { dataflow: Dataflow::new(plan).unwrap(), errors: ErrorSet::new(Some(range)) }
    }

    fn run_step(&mut self, catalog: &Catalog, changes: &Changes, timestamp: Timestamp) -> UpdateBatch {
        for (source_index, source) in self.dataflow.get_sources().to_vec().into_iter().enumerate() {
            let table = catalog.get_item(source.collection).and_then(|item| item.as_table());
            for (index, batch) in (0..).zip(&changes[&source.collection]) {
                let mfp =
                    table.map_or(Some(source.mfp.clone()), |table| restrict_to_partition(&source.mfp, table, index));
                if let Some(mfp) = mfp {
                    self.dataflow.push(source_index, &MfpEvaluator::new(mfp).evaluate_batch(batch)).unwrap();
                }
            }
        }
        let mut output = self.dataflow.step(timestamp).unwrap();
        self.errors.normalize_errors(&mut output);
        output
    }
}

/// Zero is rare, so that views with a division are often free of errors. `m` has equal values with different scales.
fn draw_row(id: i64, random: &mut StdRng) -> Row {
    let [a, b] = [(); 2].map(|()| match random.random_range(0..30) {
        0 => Datum::Int(0),
        1..4 => Datum::Null,
        value => Datum::Int(1 + value % 5),
    });
    let (value, scale) = (random.random_range(0..4), random.random_range(0..3));
    let [n, m] = [(random.random_range(0..999), 2), (value * 10_i128.pow(scale), scale as u8)];
    let [n, m] = [n, m].map(|(coefficient, scale)| Numeric::from_parts(coefficient, scale).unwrap().into());
    Row::pack([Datum::Int(id), a, b, n, m])
}

fn change_table(
    table: &Item,
    rows: &mut BTreeMap<i64, Row>,
    timestamp: Timestamp,
    random: &mut StdRng,
) -> Vec<UpdateBatch> {
    let mut partitions = vec![Vec::new(); table.get_partition_count() as usize];
    for id in BTreeSet::from_iter((0..4).map(|_| random.random_range(0..14))) {
        let updates = &mut partitions[compute_partition([Datum::Int(id)], table.get_partition_count()) as usize];
        updates.extend(rows.remove(&id).map(|row| (row, -1)));
        if random.random_bool(0.7) {
            updates.push((rows.entry(id).or_insert(draw_row(id, random)).clone(), 1));
        }
    }
    partitions.into_iter().map(|updates| UpdateBatch::new(timestamp, updates.into_iter().collect())).collect()
}

/// Fails unless the `outputs` of the partitions of `plan` add up to `expected`, and each has its own rows and all errors.
fn check_outputs(plan: &PhysicalPlan, outputs: &[UpdateBatch], expected: &UpdateBatch, case: &str) {
    let rows: RowBatch = outputs.iter().flat_map(|output| &output.rows).collect();
    assert_eq!(rows.consolidate(), expected.rows.consolidate(), "{case}");
    for (index, output) in (0..).zip(outputs) {
        let range = HashRange::split_evenly(index, outputs.len() as u32);
        let scale_diff = |diff: Diff| diff.signum() * Diff::from(range.get_width());
        let errors: Vec<_> = expected.errors.iter().map(|(error, diff)| (error.clone(), scale_diff(*diff))).collect();
        assert_eq!(output.errors, errors, "{case}");
        for (row, _) in &output.rows {
            let key = plan.columns.as_ref().map(|columns| Key::from_columns(row, columns));
            assert!(key.is_none_or(|key| range.contains(hash_key(&key))), "{case}: {row:?} is in partition {index}");
        }
    }
}

fn compare_plans(query: &str, seed: u64) {
    let ((catalog, view), random) = (create_view(query), &mut StdRng::seed_from_u64(seed));
    let mut hot_keys = HotKeys::new();
    for (route, value) in (1..10).flat_map(|route| (0..6).map(move |value| (route, value))) {
        if seed % 2 == 1 && random.random_bool(0.3) {
            let keys = [Datum::Int(value), Numeric::from(value).into()].map(|datum| Key::pack([datum]));
            hot_keys.entry(RouteId(route)).or_default().extend(keys.iter().map(|key| hash_key(key)));
        }
    }
    let Some(plan) = plan_stages(&catalog, &view, &hot_keys) else { return };
    let create_partitions = |stage: &StagePlan| -> Vec<_> {
        let count = if stage.is_split { 2 + seed as u32 / 2 % 4 } else { 1 };
        let ranges = (0..count).map(|index| HashRange::split_evenly(index, count));
        ranges.map(|range| (Partition::new(&stage.bind_range(range), range), RowBatch::default())).collect()
    };
    let mut stages: Vec<_> = plan.exchanges.iter().chain([&plan.output]).map(create_partitions).collect();
    let definition = optimize(view.as_materialized_view().unwrap().plan.clone(), &catalog);
    let (mut reference, mut tables) = (Partition::new(&definition, HashRange::ALL), BTreeMap::new());
    for timestamp in 0..30 {
        let (case, mut changes) = (format!("{query}, seed {seed}, at {timestamp}"), Changes::new());
        for table in catalog.list_items().filter(|item| item.as_table().is_some()) {
            changes.insert(table.id, change_table(table, tables.entry(table.id).or_default(), timestamp, random));
        }
        for (stage, partitions) in (0..).map(PhysicalPlan::get_exchange_id).zip(&mut stages) {
            for (partition, rows) in partitions {
                let output = partition.run_step(&catalog, &changes, timestamp);
                *rows = RowBatch::from_iter(rows.iter().chain(&output.rows)).consolidate();
                assert!(rows.iter().all(|(_, count)| count > 0), "{case}: a multiplicity is negative");
                changes.entry(stage).or_default().push(output);
            }
        }
        let outputs = &changes[&PhysicalPlan::get_exchange_id(plan.exchanges.len() as u16)];
        check_outputs(&plan, outputs, &reference.run_step(&catalog, &changes, timestamp), &case);
    }
}

#[test]
fn partitions_have_the_rows_and_errors_of_the_unpartitioned_view() {
    for (query, ..) in QUERIES {
        (0..16).for_each(|seed| compare_plans(query, seed));
    }
}

#[test]
fn plans_have_no_needless_exchange() {
    let describe_plan = |query: &str| {
        let (catalog, view) = create_view(query);
        let plan = plan_stages(&catalog, &view, &HotKeys::new());
        plan.map_or((0, None), |plan| (plan.exchanges.len(), plan.columns))
    };
    let differences: Vec<_> = (QUERIES.iter())
        .filter(|(query, count, columns)| describe_plan(query) != (*count, columns.map(<[_]>::to_vec)))
        .map(|(query, ..)| format!("{query}: {:?}", describe_plan(query)))
        .collect();
    assert!(differences.is_empty(), "{differences:#?}");
}

#[test]
fn a_partition_reads_only_the_aligned_partitions_of_a_table() {
    let (catalog, view) = create_view("SELECT id FROM loads");
    let plan = plan_stages(&catalog, &view, &HotKeys::new()).unwrap();
    let dataflow = Dataflow::new(&plan.output.bind_range(HashRange::split_evenly(1, 4))).unwrap();
    let table = catalog.find_item("public", "loads").unwrap().as_table().unwrap();
    let mfps: Vec<_> =
        (0..8).filter_map(|index| restrict_to_partition(&dataflow.get_sources()[0].mfp, table, index)).collect();
    assert_eq!(mfps, [Mfp::new(5).project([0]), Mfp::new(5).project([0])]);
}
