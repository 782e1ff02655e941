//! Every aggregate and window function, with every modifier and frame, on edge values.
//!
//! The rows of `loads` select the values, so the changes of a round insert and retract them in views.

use super::Generator;
use super::query::Query;
use super::schema::Type;

/// The values of one type, and the aggregates that only some types have. No two values are equal but different, as
/// `1.0` and `1.00` are, because either may represent them.
struct Domain {
    type_name: &'static str,
    values: &'static [&'static str],
    aggregates: &'static [&'static [&'static str]],
}

const EXTREMES: &[&str] = &["min", "max"];
const SUMS: &[&str] = &["sum", "avg"];
const BITS: &[&str] = &["bit_and", "bit_or"];
const DISPERSIONS: &[&str] = &["variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop"];
const INTEGER_AGGREGATES: &[&[&str]] = &[EXTREMES, SUMS, BITS, DISPERSIONS];
const NUMBER_AGGREGATES: &[&[&str]] = &[EXTREMES, SUMS, DISPERSIONS];
const FLOATS: &[&str] = &["0", "0.5", "-2.25", "1024", "3", "NaN", "Infinity", "-Infinity"];

#[rustfmt::skip]
const DOMAINS: [Domain; 14] = [
    Domain { type_name: "int2", values: &["0", "-1", "7", "32767", "-32768"], aggregates: INTEGER_AGGREGATES },
    Domain { type_name: "int4", values: &["0", "-1", "6", "2147483647", "-2147483648"], aggregates: INTEGER_AGGREGATES },
    Domain { type_name: "int8", values: &["0", "-3", "9223372036854775807", "-9223372036854775808"], aggregates: INTEGER_AGGREGATES },
    Domain { type_name: "numeric", values: &["0", "1.50", "-0.001", "123456789.123456", "10000", "NaN"], aggregates: NUMBER_AGGREGATES },
    Domain { type_name: "float4", values: FLOATS, aggregates: NUMBER_AGGREGATES },
    Domain { type_name: "float8", values: FLOATS, aggregates: NUMBER_AGGREGATES },
    Domain { type_name: "interval", values: &["0", "1 mon", "-29 days", "25:00:00.000001", "1 year -1 day"], aggregates: &[EXTREMES, SUMS] },
    Domain { type_name: "bool", values: &["true", "false"], aggregates: &[&["bool_and", "bool_or", "every"]] },
    Domain { type_name: "text", values: &["", " ", "a", "B", "é", "NULL", "a,\"b\""], aggregates: &[EXTREMES] },
    Domain { type_name: "char(3)", values: &["", "a", "a b", "B"], aggregates: &[EXTREMES] },
    Domain { type_name: "date", values: &["infinity", "-infinity", "0001-01-01 BC", "2024-02-29"], aggregates: &[EXTREMES] },
    Domain { type_name: "timestamptz", values: &["infinity", "-infinity", "1969-12-31 23:59:59.999999Z"], aggregates: &[EXTREMES] },
    Domain { type_name: "time", values: &["00:00", "24:00", "12:30:00.5"], aggregates: &[EXTREMES] },
    Domain { type_name: "jsonb", values: &["null", "[]", "{}", "10", "9", "\"a\"", "true", "[1, 2]", "[3]"], aggregates: &[&["count"]] },
];

/// In a call, `@` stands for `DISTINCT`, `#` for `ORDER BY`, and `?` for `FILTER` and `OVER`.
const COLLECTING_CALLS: [&str; 6] = [
    "array_agg(@x#)?",
    "jsonb_agg(@x#)?",
    "json_agg(@x#)?",
    "string_agg(x::text, s#)?",
    "jsonb_object_agg(id % 3, x#)?",
    "json_object_agg(id % 3, x#)?",
];

const WINDOW_CALLS: [&str; 14] = [
    "row_number()",
    "rank()",
    "dense_rank()",
    "percent_rank()",
    "cume_dist()",
    "ntile(3)",
    "ntile(100)",
    "lag(x)",
    "lead(x, 0)",
    "lag(x, -2)",
    "lead(x, a, x)",
    "lag(x, 2147483647)",
    "first_value(x)",
    "last_value(x)",
];

const ROW_BOUNDS: [&str; 8] = [
    "UNBOUNDED PRECEDING",
    "3 PRECEDING",
    "1 PRECEDING",
    "CURRENT ROW",
    "0 FOLLOWING",
    "2 FOLLOWING",
    "4000000000 FOLLOWING",
    "UNBOUNDED FOLLOWING",
];
const RANGE_BOUNDS: [&str; 3] = ["UNBOUNDED PRECEDING", "CURRENT ROW", "UNBOUNDED FOLLOWING"];

impl Generator {
    pub(super) fn generate_edge_value_query(&mut self) -> Query {
        let domain = &DOMAINS[self.draw_below(DOMAINS.len() as u32) as usize];
        let values: Vec<_> = (0..4).map(|_| format!("'{}'", self.choose_item(domain.values))).collect();
        let value = format!("((ARRAY[{}])[(id + b)::int % 5])::{}", values.join(", "), domain.type_name);
        let input = format!("(SELECT id, a, s, {value} AS x FROM loads) AS input");
        let sql = if self.draw_chance(50) {
            format!("SELECT id AS c0, {} AS c1 FROM {input}", format_exactly(&self.generate_window_call(domain)))
        } else {
            let call = format_exactly(&self.generate_group_call(domain));
            let keys = self.choose_item(&["a", "a", "ROLLUP (a)", "CUBE (a, s)", "GROUPING SETS (a, (), ())"]);
            format!("SELECT coalesce(a, -grouping(a)) AS c0, {call} AS c1 FROM {input} GROUP BY {keys}")
        };
        Query { sql, types: vec![Type::Integer, Type::Text], row_count: 20, is_ordered: false }
    }

    /// Returns a call whose result does not depend on the order of the rows.
    fn generate_commutative_call(&mut self, domain: &Domain) -> String {
        if self.draw_chance(15) {
            return self.choose_item(&["count(*)?", "count(@x)?"]).to_owned();
        }
        let names = self.choose_item(domain.aggregates);
        let call = format!("{}(@x)?", self.choose_item(names));
        // The last digits of PostgreSQL's dispersion of floats depend on the order.
        if names == DISPERSIONS && domain.values == FLOATS { format!("({call})::float4") } else { call }
    }

    fn generate_filter(&mut self) -> &'static str {
        self.choose_item(&["", "", "", " FILTER (WHERE s < 'b')", " FILTER (WHERE false)"])
    }

    fn generate_group_call(&mut self, domain: &Domain) -> String {
        let value_order = self.generate_order(std::iter::once("x".to_owned()));
        let call = match self.draw_below(5) {
            0 => {
                let is_number = domain.aggregates.contains(&DISPERSIONS);
                let functions = ["mode()", "percentile_disc(%)", "percentile_cont(%)"];
                let function = self.choose_item(&functions[..2 + usize::from(is_number)]);
                let fraction = self.choose_item(&["0", "0.25", "0.5", "0.9", "1", "NULL::float8"]);
                format!("{} WITHIN GROUP (ORDER BY {value_order})?", function.replace('%', fraction))
            }
            1 => self.choose_item(&COLLECTING_CALLS).to_owned(),
            _ => self.generate_commutative_call(domain),
        };
        let call = if call.contains('@') && self.draw_chance(30) {
            let order = if self.draw_chance(50) { format!(" ORDER BY {value_order}") } else { String::new() };
            call.replace('@', "DISTINCT ").replace('#', &order)
        } else {
            call.replace('@', "").replace('#', &format!(" ORDER BY {value_order}, id DESC"))
        };
        call.replace('?', self.generate_filter())
    }

    fn generate_window_call(&mut self, domain: &Domain) -> String {
        let (call, reads_positions) = match self.draw_below(3) {
            0 => {
                let call = self.choose_item(&WINDOW_CALLS);
                (format!("{call} OVER (#)"), !call.contains("rank") && call != "cume_dist()")
            }
            kind => {
                let is_collecting = kind == 1;
                let call = if is_collecting {
                    self.choose_item(&COLLECTING_CALLS).to_owned()
                } else {
                    self.generate_commutative_call(domain)
                };
                (
                    call.replace(['@', '#'], "").replace('?', &format!("{} OVER (#)", self.generate_filter())),
                    is_collecting,
                )
            }
        };
        let has_total_order = reads_positions || self.draw_chance(50);
        let keys = std::iter::once(self.choose_item(&["x", "s", "-a"])).chain(has_total_order.then_some("id"));
        let order = self.generate_order(keys.map(str::to_owned));
        let frame = match self.draw_below(4) {
            0 => String::new(),
            1 | 2 if has_total_order => self.generate_frame("ROWS", &ROW_BOUNDS),
            _ => self.generate_frame("RANGE", &RANGE_BOUNDS),
        };
        let partition = self.choose_item(&["", "PARTITION BY a % 2 ", "PARTITION BY x "]);
        call.replace('#', &format!("{partition}ORDER BY {order}{frame}"))
    }

    fn generate_frame(&mut self, unit: &str, bounds: &[&str]) -> String {
        let start = self.draw_below(bounds.len() as u32 - 1) as usize;
        format!(" {unit} BETWEEN {} AND {}", bounds[start], self.choose_item(&bounds[start.max(1)..]))
    }
}

/// Returns `value` as a text that is not a number, so that the comparison includes its trailing zeros.
fn format_exactly(value: &str) -> String {
    format!("'=' || ({value})::text")
}
