//! Seeded cases for every function, operator, cast and aggregate, with every combination of argument
//! types that resolves.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tidemark_expr::list_signatures;

use crate::case::{Case, Kind, count_aggregate_parameters};
use crate::grammar::{generate_value, list_samples};

/// Bounds the product of the sample counts of a signature with many parameters.
const MAX_SAMPLE_COMBINATIONS: usize = 400;

/// Session zones with transitions at midnight, of half an hour and of a whole day. Their rules have not
/// changed for years, so the version of the reference server's zone database does not matter.
const ZONE_NAMES: [&str; 6] =
    ["America/New_York", "UTC", "America/Santiago", "Australia/Lord_Howe", "Pacific/Apia", "Asia/Kolkata"];

const TYPES: &str = "unknown bool int2 int4 int8 float4 float8 numeric oid text varchar char(5) name date time \
    timestamp timestamptz interval uuid bytea json jsonb text[] int4[] numeric[]";
const MODIFIED_TYPES: &[&str] = &[
    "numeric(5,2)",
    "numeric(60,30)",
    "numeric(2,4)",
    "varchar(3)",
    "interval year",
    "interval year to month",
    "interval day",
    "interval day to hour",
    "interval minute",
    "interval minute to second(2)",
    "interval(0)",
];

/// Functions whose result is not determined by their arguments.
const VOLATILE_FUNCTIONS: &str = "random gen_random_uuid clock_timestamp";
/// Functions that read the catalog, which the reference server does not share.
const CATALOG_FUNCTIONS: &str = "obj_description shobj_description col_description pg_get_serial_sequence";
/// Functions that only the binder calls.
const INTERNAL_FUNCTIONS: &str = "json_build_row parse_object_name annotate_record_field require_ascii";

const AGGREGATES: &str = "count sum avg min max variance var_samp var_pop stddev stddev_samp stddev_pop bool_and \
    bool_or every bit_and bit_or mode percentile_cont percentile_disc string_agg array_agg json_agg jsonb_agg \
    json_object_agg jsonb_object_agg";

pub struct Options {
    pub seed: u64,
    /// The number of generated argument lists for each declared signature.
    pub random_case_count: usize,
    /// The names of the functions, operators and cast targets to test, separated by spaces. Empty selects all.
    pub names: String,
}

/// Returns the rule that gives the values of the parameter at `index`.
fn select_role<'a>(name: &str, parameters: &[&'a str], index: usize) -> &'a str {
    let is_constructor = name.starts_with("make_time") || name == "make_date";
    match (name, index, parameters[index]) {
        // A large count would build a value of a gigabyte in the reference server.
        ("repeat" | "lpad" | "rpad", _, "int4") | ("make_interval", _, "int4") => "small",
        ("convert_to" | "convert_from", 1, _) => "character set",
        ("format" | "to_regtype", 0, "unknown" | "varchar" | "char(5)" | "name") => "name",
        ("format_type", 1, "int4") => "type modifier",
        ("make_time", 0..2, "int4") => ["hour", "minute"][index],
        (_, 0..5, "int4") if is_constructor => ["year", "month", "day", "hour", "minute"][index],
        (_, _, "float8") if is_constructor => "seconds",
        (_, _, other) if other != "text" => other,
        ("extract" | "date_part" | "date_trunc", 0, _) => "unit",
        ("timezone" | "date_trunc" | "make_timestamptz", ..) => "zone",
        ("~~" | "!~~" | "~~*" | "!~~*", 1, _) | ("like_escape", 0, _) => "like",
        ("like_escape" | "similar_to_escape", 1, _) => "escape",
        ("similar_to_escape", 0, _) => "similar",
        ("substring", 1.., _) if parameters.len() == 3 => ["similar", "escape"][index - 1],
        ("parse_ident", ..) => "identifier",
        (_, 0, _) if name.starts_with("regexp_") => "subject",
        ("~" | "!~" | "~*" | "!~*" | "substring", 1, _) => "regex",
        ("regexp_replace", 2, _) => "replacement",
        (_, 1, _) if name.starts_with("regexp_") => "regex",
        (_, 2.., _) if name.starts_with("regexp_") => "flags",
        ("encode" | "decode", 1, _) => "encoding",
        ("decode", 0, _) => "encoded",
        ("format", 0, _) => "format",
        ("to_regtype", ..) => "type name",
        ("to_char", ..) if parameters[0].contains("time") || ["date", "interval"].contains(&parameters[0]) => {
            "time template"
        }
        ("to_char", ..) => "number template",
        _ => "text",
    }
}

fn select_kind(name: &str) -> Kind {
    if name.starts_with(char::is_alphabetic) { Kind::Function } else { Kind::Operator }
}

struct Generator<'a> {
    options: &'a Options,
    cases: Vec<Case>,
    /// The hashes of the calls that already have cases.
    visited: BTreeSet<u64>,
}

impl Generator<'_> {
    /// Marks a call as visited, and returns its source of values if it is selected and new. Each call
    /// has its own seed, so that a selection of names reproduces the cases of a complete run.
    fn visit_call(&mut self, kind: Kind, name: &str, types: &[&str]) -> Option<StdRng> {
        let names = &self.options.names;
        if !names.is_empty() && !names.split(' ').any(|selected| Some(selected) == name.split([' ', '(']).next()) {
            return None;
        }
        let mut hasher = DefaultHasher::new();
        (self.options.seed, kind, name, types).hash(&mut hasher);
        let is_new = self.visited.insert(hasher.finish());
        is_new.then(|| StdRng::seed_from_u64(hasher.finish()))
    }

    /// Adds the combinations of sample values or a spread subset of them, a NULL for each parameter, and
    /// generated values. `divisor` reduces the number of cases.
    fn add_calls(&mut self, kind: Kind, name: &str, types: &[&str], divisor: usize) {
        let Some(mut random) = self.visit_call(kind, name, types) else { return };
        let roles: Vec<_> = (0..types.len()).map(|index| select_role(name, types, index)).collect();
        let samples: Vec<_> = roles.iter().map(|role| list_samples(role)).collect();
        let combination_count: usize = samples.iter().map(Vec::len).product();
        for number in 0..combination_count.min(MAX_SAMPLE_COMBINATIONS / divisor) {
            // A prime stride visits distinct combinations in which every argument varies.
            let mut remainder = number * 1_000_003 % combination_count;
            let mut values = Vec::new();
            for choices in &samples {
                values.push(choices[remainder % choices.len()]);
                remainder /= choices.len();
            }
            self.cases.push(Case::new(kind, name, ZONE_NAMES[0], types, &values));
            if number < values.len() {
                values[number] = "NULL";
                self.cases.push(Case::new(kind, name, ZONE_NAMES[0], types, &values));
            }
        }
        let mut distinct_calls = BTreeSet::new();
        for _ in 0..self.options.random_case_count / divisor {
            distinct_calls.insert(roles.iter().map(|role| generate_value(role, &mut random)).collect::<Vec<_>>());
        }
        for values in distinct_calls {
            self.cases.push(Case::new(kind, name, ZONE_NAMES.choose(&mut random).unwrap(), types, &values));
        }
    }

    /// Adds a few cases if Tidemark resolves the call through implicit casts. PostgreSQL can have a closer
    /// overload, or none.
    fn add_calls_if_resolved(&mut self, kind: Kind, name: &str, types: &[&str]) {
        if Case::new(kind, name, "UTC", types, &vec!["NULL"; types.len()]).is_resolved() {
            self.add_calls(kind, name, types, if types.len() == 1 || name == "to_char" { 4 } else { 40 });
        }
    }

    fn add_signature_cases(&mut self) {
        let mut declared_calls = Vec::new();
        for signature in list_signatures() {
            let (name, rest) = signature.split_once('(').unwrap();
            let mut skipped_names =
                [VOLATILE_FUNCTIONS, CATALOG_FUNCTIONS, INTERNAL_FUNCTIONS].into_iter().flat_map(str::split_whitespace);
            // An anonymous record has no literal.
            if skipped_names.any(|skipped| skipped == name) || rest.starts_with("record") {
                continue;
            }
            let declared = rest.split_once(')').unwrap().0.replace("bpchar", "char(5)");
            let declared = declared.replace("any...", "any, any").replace("text...", "text, text");
            for element in ["int4", "text", "numeric"] {
                let declared = declared.replace("anyarray", "any[]").replace("anyelement", "any");
                declared_calls.push((name, declared.replace("anynonarray", "any").replace("any", element)));
            }
        }
        declared_calls.dedup();
        for (name, declared) in &declared_calls {
            self.add_calls(select_kind(name), name, &declared.split_terminator(", ").collect::<Vec<_>>(), 1);
        }
        // Subscripts have their own rules for coercion, which the binder applies.
        declared_calls.retain(|(name, _)| !["[]", "array_slice", "int2vector_get"].contains(name));
        let mut binary_names = BTreeSet::new();
        for (name, declared) in &declared_calls {
            let declared: Vec<_> = declared.split_terminator(", ").collect();
            binary_names.extend((declared.len() == 2).then_some(*name));
            for index in 0..declared.len() {
                for substitute in TYPES.split_whitespace() {
                    let mut types = declared.clone();
                    types[index] = substitute;
                    self.add_calls_if_resolved(select_kind(name), name, &types);
                }
            }
        }
        for name in binary_names {
            list_type_pairs().for_each(|types| self.add_calls_if_resolved(select_kind(name), name, &types));
        }
    }

    /// Adds the common calls for all types, so that a missing overload is a difference too.
    fn add_type_pair_cases(&mut self) {
        for type_name in TYPES.split_whitespace() {
            for name in "- + @ abs round floor sqrt length upper".split(' ') {
                self.add_calls(select_kind(name), name, &[type_name], 40);
            }
            for name in "= <> < <= > >=".split(' ') {
                self.add_calls(Kind::Operator, name, &[type_name; 2], 4);
            }
            for target in TYPES.split_whitespace().skip(1).chain(MODIFIED_TYPES.iter().copied()) {
                self.add_calls_if_resolved(Kind::Cast, target, &[type_name]);
                self.add_calls(Kind::Cast, target, &[type_name], MAX_SAMPLE_COMBINATIONS);
            }
        }
        for types in list_type_pairs() {
            for name in "+ - * / % ^ || = < greatest least nullif round power date_trunc".split(' ') {
                self.add_calls_if_resolved(select_kind(name), name, &types);
                self.add_calls(select_kind(name), name, &types, MAX_SAMPLE_COMBINATIONS);
            }
        }
    }

    fn add_input_cases(&mut self) {
        for target in TYPES.split_whitespace().chain(MODIFIED_TYPES.iter().copied()).chain(["regtype"]) {
            let rule = format!("{} input", target.split([' ', '(']).next().unwrap());
            let Some(mut random) = self.visit_call(Kind::Cast, target, &[&rule]) else { continue };
            let mut texts: BTreeSet<String> = list_samples(&rule).into_iter().map(str::to_owned).collect();
            if !texts.is_empty() {
                // An input syntax has many more forms than a function has edge cases.
                texts.extend((0..self.options.random_case_count * 5).map(|_| generate_value(&rule, &mut random)));
            }
            for text in texts {
                let zone_name = ZONE_NAMES.choose(&mut random).unwrap();
                self.cases.push(Case::new(Kind::Cast, target, zone_name, &["unknown"], &[text]));
            }
        }
        for name in ["to_date", "to_timestamp"] {
            let Some(mut random) = self.visit_call(Kind::Function, name, &["parsed text"]) else { continue };
            for _ in 0..self.options.random_case_count * 10 {
                let pairs = generate_value("parsed text", &mut random);
                let (text, template): (String, String) =
                    pairs.split_terminator('|').map(|pair| pair.split_once('→').unwrap()).unzip();
                self.cases.push(Case::new(Kind::Function, name, ZONE_NAMES[0], &["text"; 2], &[text, template]));
            }
        }
    }

    fn add_aggregate_calls(&mut self, name: &str, type_name: &str) {
        let (types, roles) = match name {
            "percentile_cont" | "percentile_disc" => ([type_name, "float8"], [type_name, "fraction"]),
            "json_object_agg" | "jsonb_object_agg" => (["text", type_name], ["text", type_name]),
            _ => ([type_name; 2], [type_name; 2]),
        };
        let types = &types[..count_aggregate_parameters(name)];
        let null_row = Case::new(Kind::Aggregate, name, ZONE_NAMES[0], types, &["NULL"; 2]);
        let Some(mut random) = self.visit_call(Kind::Aggregate, name, types) else { return };
        if !null_row.is_resolved() {
            return;
        }
        self.cases.push(null_row);
        for _ in 0..self.options.random_case_count / 4 {
            let (row_count, mut values) = (random.random_range(1..=6), Vec::<String>::new());
            for index in 0..row_count * types.len() {
                values.push(match roles[index % types.len()] {
                    "fraction" if index > 1 => values[1].clone(),
                    _ if random.random_ratio(1, 10) => "NULL".to_owned(),
                    role => generate_value(role, &mut random),
                });
            }
            self.cases.push(Case::new(Kind::Aggregate, name, ZONE_NAMES[0], &types.repeat(row_count), &values));
        }
    }

    fn add_table_function_cases(&mut self) {
        for (name, types) in [
            ("unnest", "int4[]"),
            ("unnest", "text[]"),
            ("generate_subscripts", "int4[] int4"),
            ("generate_subscripts", "int2vector int4"),
            ("regexp_matches", "text text"),
            ("regexp_matches", "text text text"),
            ("regexp_split_to_table", "text text"),
            ("regexp_split_to_table", "text text text"),
            ("string_to_table", "text text"),
        ] {
            self.add_calls(Kind::Table, name, &types.split(' ').collect::<Vec<_>>(), 1);
        }
        for type_name in ["json", "jsonb"] {
            for suffix in ["array_elements", "array_elements_text", "each", "each_text", "object_keys"] {
                self.add_calls(Kind::Table, &format!("{type_name}_{suffix}"), &[type_name], 1);
            }
        }
        let Some(_) = self.visit_call(Kind::Table, "generate_series", &[]) else { return };
        // Generated bounds would give series of unbounded length.
        for (types, values) in [
            (["int4"; 3], ["5", "-2", "-3"]),
            (["int4"; 3], ["1", "2", "0"]),
            (["int4"; 3], ["2147483640", "2147483647", "5"]),
            (["int8", "int8", "int4"], ["9223372036854775806", "9223372036854775807", "1"]),
            (["int4", "numeric", "numeric"], ["1", "2", "0.25"]),
            (["numeric"; 3], ["1e-40", "3e38", "1e38"]),
            (["numeric"; 3], ["1", "NaN", "1"]),
            (["date", "date", "interval"], ["2024-03-09", "2024-03-12", "1 day"]),
            (["timestamptz", "timestamptz", "interval"], ["2024-11-04", "2024-11-02", "-12 hours"]),
            (["timestamp", "timestamp", "interval"], ["2024-01-31", "2024-05-01", "1 mon"]),
        ] {
            self.cases.push(Case::new(Kind::Table, "generate_series", ZONE_NAMES[0], &types, &values));
        }
    }
}

fn list_type_pairs() -> impl Iterator<Item = [&'static str; 2]> {
    TYPES.split_whitespace().flat_map(|left| TYPES.split_whitespace().map(move |right| [left, right]))
}

pub fn list_cases(options: &Options) -> Vec<Case> {
    let mut generator = Generator { options, cases: Vec::new(), visited: BTreeSet::new() };
    generator.add_signature_cases();
    generator.add_type_pair_cases();
    generator.add_input_cases();
    generator.add_table_function_cases();
    for name in AGGREGATES.split_whitespace() {
        // A column of `VALUES` never has the type `unknown`.
        TYPES.split_whitespace().skip(1).for_each(|type_name| generator.add_aggregate_calls(name, type_name));
    }
    generator.cases
}
