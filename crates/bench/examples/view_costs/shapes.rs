//! Views whose keys and values are not the integers and scaled numerics of the load driver.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::database::Database;

const ROW_COUNT: u64 = 200_000;
const ACCOUNT_COUNT: u64 = 20_000;
const WIDE_COLUMN_COUNT: u64 = 32;

/// The name and the query of each view.
const VIEWS: [(&str, &str); 11] = [
    ("integer_group", "SELECT c0, count(*), sum(c1) FROM events GROUP BY c0"),
    ("text_group", "SELECT account, count(*), sum(c1) FROM events GROUP BY account"),
    ("text_join", "SELECT region, count(*), sum(c1) FROM events JOIN accounts USING (account) GROUP BY region"),
    ("text_distinct", "SELECT DISTINCT account, c1 % 3 FROM events"),
    ("wide_join", "SELECT events.*, region FROM events JOIN accounts USING (account)"),
    ("wide_top", "SELECT DISTINCT ON (account) * FROM events ORDER BY account, c1, id"),
    ("json_group", "SELECT details -> 'route', count(*), max(details ->> 'note') FROM events GROUP BY 1"),
    ("json_join", "SELECT id, details, region FROM events LEFT JOIN accounts USING (account)"),
    ("unscaled_key", "SELECT price, count(*) FROM events GROUP BY price"),
    ("unscaled_sum", "SELECT c0, sum(price * c1), avg(price), min(price) FROM events GROUP BY c0"),
    ("window_lag", "SELECT id, lag(c1) OVER (PARTITION BY account ORDER BY id) FROM events"),
];

fn format_account(index: u64) -> String {
    format!("account-{index}@example.com")
}

fn format_event(id: u64, random: &mut SmallRng) -> String {
    let account = format_account((ACCOUNT_COUNT as f64).powf(random.random()) as u64);
    let price = f64::from(random.random_range(0..4000)) / 4.0;
    let (scale, route, note) = (random.random_range(2..5), random.random_range(0..2000), random.random::<u64>());
    let details = format!(r#"{{"route": {{"from": {route}, "to": "hub"}}, "note": "{note:x}", "tags": ["a", "b"]}}"#);
    let wide_values = String::from_iter((0..WIDE_COLUMN_COUNT).map(|_| format!("\t{}", random.random_range(0..5000))));
    format!("U\t{id}\t{account}\t{price:.scale$}\t{details}{wide_values}")
}

pub fn replay_shapes(database: &mut Database) -> anyhow::Result<()> {
    let wide_columns = String::from_iter((0..WIDE_COLUMN_COUNT).map(|index| format!(", c{index} int")));
    database.execute_ddl("CREATE TABLE accounts (account text PRIMARY KEY, region text)")?;
    database.execute_ddl(&format!(
        "CREATE TABLE events (id bigint PRIMARY KEY, account text, price numeric, details jsonb{wide_columns})"
    ))?;
    VIEWS.iter().try_for_each(|(name, query)| database.create_view(name, name, query))?;
    let (mut random, mut timestamps) = (SmallRng::seed_from_u64(1), 2..);
    for index in 0..ACCOUNT_COUNT {
        database.write_changes("accounts", &format!("U\t{}\tregion {}", format_account(index), index % 200))?;
    }
    (0..ROW_COUNT).try_for_each(|id| database.write_changes("events", &format_event(id, &mut random)))?;
    database.apply_cut(1)?;
    database.print_report("snapshot");
    for (cut_size, cut_count) in [(2000, 50), (20, 2500), (1, 20_000)] {
        for timestamp in timestamps.by_ref().take(cut_count) {
            for _ in 0..cut_size {
                database.write_changes("events", &format_event(random.random_range(0..ROW_COUNT), &mut random))?;
            }
            database.apply_cut(timestamp)?;
        }
        database.print_report(&format!("cuts of {cut_size}"));
    }
    Ok(())
}
