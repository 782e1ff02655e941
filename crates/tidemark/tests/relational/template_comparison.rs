//! A seeded comparison of queries that run through a literal template with the same queries without one.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::common::{TestCluster, format_rows};

const QUERY_COUNT: usize = 600;
const CONDITIONS: [&str; 12] = [
    "mass > 8",
    "mass >= 8",
    "mass = 5000000000",
    "rate = '0.1'",
    "zone = 'north'",
    "code = 'a '",
    "code <= 'abcdef'",
    "day = '2024-05-06 10:00'",
    "seen_at < '2024-05-06 10:00'",
    "true = '2024-05-06 10:00' BETWEEN day AND seen_at",
    "CASE WHEN mass < 9 THEN zone = 'south' ELSE 1 = 1 END",
    "EXISTS (SELECT FROM parcels i WHERE i.mass > 8 AND i.zone = parcels.zone)",
];
const COLUMNS: [&str; 6] = ["mass", "rate", "zone", "code", "day", "seen_at"];
/// `{a}` and `{b}` are conditions, and `{c}` is a column. Each query has a total order.
const SHAPES: [&str; 9] = [
    "SELECT id, {a} FROM parcels WHERE {b} OR {a} ORDER BY id",
    "SELECT {a}, {c}, count(*) FROM parcels GROUP BY {a}, {c} HAVING {a} ORDER BY 1, 2",
    "SELECT {a}, {c}, count(*) FROM parcels GROUP BY ROLLUP ({a}, {c}) ORDER BY 1, 2, 3",
    "SELECT {b}, {c}, count(*) FROM parcels GROUP BY CUBE ({a}, {b}, {c}) HAVING {a} ORDER BY 1, 2, 3",
    "SELECT {a}, {c} FROM parcels GROUP BY GROUPING SETS (({a}), ({c})) ORDER BY {a}, {c}",
    "SELECT DISTINCT {a}, {b} FROM parcels ORDER BY {b}, {a}",
    "SELECT DISTINCT ON ({a}) id FROM parcels ORDER BY {a}, id DESC",
    "SELECT count(*) FILTER (WHERE {a}), array_agg(DISTINCT {b} ORDER BY {b}) FROM parcels",
    "SELECT {a} FROM parcels WHERE {b} EXCEPT ALL SELECT {b} FROM parcels WHERE {a} ORDER BY 1",
];

#[tokio::test]
async fn a_literal_template_changes_no_result() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let setup = "CREATE TABLE parcels (id int PRIMARY KEY, mass int, rate real, zone text, code char(3), day date, seen_at timestamp);
        INSERT INTO parcels VALUES (1, 3, 0.1, 'north', 'a', '2024-05-06', '2024-05-06 09:00'), (2, 8, 2, 'south', 'abc', NULL, NULL),
        (3, 30, NULL, 'north', NULL, '2024-05-06', '2024-05-06 11:00'), (4, NULL, 0.1, NULL, 'b', '2024-05-07', '2024-05-07')";
    client.batch_execute(setup).await.unwrap();
    let mut random = StdRng::seed_from_u64(1);
    let mut choose = |options: &[&'static str]| *options.choose(&mut random).unwrap();
    let run_query = async |sql: &str| {
        let result = client.simple_query(sql).await;
        result.map(|messages| format_rows(&messages)).map_err(|error| error.code().cloned())
    };
    let mut valid_count = 0;
    for _ in 0..QUERY_COUNT {
        let sql = (choose(&SHAPES).replace("{a}", choose(&CONDITIONS)).replace("{b}", choose(&CONDITIONS)))
            .replace("{c}", choose(&COLUMNS));
        // A string with a comment has no template.
        let expected = run_query(&format!("{sql} -- original")).await;
        assert_eq!(run_query(&sql).await, expected, "{sql}");
        valid_count += usize::from(expected.is_ok());
    }
    assert!(valid_count > QUERY_COUNT * 3 / 4, "only {valid_count} queries are valid");
}
