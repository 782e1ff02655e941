//! Deterministic cases: every overload on sample values, and every pair of types for resolution.

use tidemark_expr::list_signatures;

use crate::case::{Case, Kind};

const MAX_CASES_PER_SIGNATURE: usize = 400;

/// Sample values by type name, or by the role of a text argument, separated by `;`.
#[rustfmt::skip]
const SAMPLES: &[(&str, &str)] = &[
    ("bool", "t;f"),
    ("int2", "3;0;-7;32767;-32768"),
    ("int4", "2;0;1;-1;-3;7;12;45;2024;2147483647;-2147483648"),
    ("small", "2;0;1;-1;-3;7;12;45"),
    ("int8", "5;0;-1;10239;123456789012;9223372036854775807;-9223372036854775808"),
    ("float4", "1.5;0;-2.5;0.1;1234567;3e38;NaN"),
    ("float8", "2.5;0;-0;1;-3.5;0.1;0.00001234;1700000000.123;1e15;1e300;Infinity;NaN"),
    ("numeric", "2.50;0;1;-1;3;10;0.5;-2.5;0.000123;1.05;9999;10000;-123456.789;999.995;12345678901234567890.12345;NaN"),
    ("text", "1;;abc;a; Hello, wörld_x ;b;a,b,,c;it's \\ \"q\";select;ÄÖß"),
    ("varchar", "1;abc "),
    ("name", "UTF8"),
    ("oid", "23;1043;1700;1009;0"),
    ("date", "2024-02-29;1970-01-01;2021-01-03;2000-12-31;0044-03-15 BC;infinity"),
    ("time", "12:34:56.789;00:00;24:00"),
    ("timestamp", "2024-01-31 10:20:30.5;2024-03-10 02:30;2024-11-03 01:30;1969-12-31 23:59:59.999999;2000-01-01;0001-06-01 12:00 BC;-infinity"),
    ("timestamptz", "2024-03-09 12:00:00.25;2024-11-03 05:30Z;2024-11-03 06:30Z;1850-05-05 01:02:03;2222-07-04 12:00+05:30;infinity"),
    ("interval", "15 minutes;0;1 day;1 mon;-1 year 2 mons -3 days 04:05:06.7;36 hours;1 mon -1 hour;45 days 30:00;-00:00:00.000001"),
    ("uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
    ("bytea", "\\x616263;;\\x00ff5c"),
    ("jsonb", r#"{"a": 1, "b": [1, "a", null, {"c": 2.0}], "abc": null};[1, "a", [2], {"a": "x\ny"}];"a";1.50;true;null;{};[];{"b": [{"c": 2}]}"#),
    ("text[]", "{a,b};{};{b,3,c};{1};{b,-1};{a,NULL};{b,9};{z}"),
    ("int4[]", "{1,2,NULL,2};{};{2}"),
    ("int2vector", "1 2 3"),
    ("unit", "microseconds;milliseconds;second;minute;HOUR;day;week;month;quarter;year;decade;century;millennium;epoch;dow;isodow;doy;isoyear;julian;timezone;timezone_hour;timezone_minute;bogus"),
    ("zone", "UTC;Europe/Berlin;asia/kolkata;PST;+03;UTC-05:30;Mars/Olympus"),
    ("like", "%;a%;%b%;_;a_c;%C;%\\_x_;%,%,%c;;%l%l%d%"),
    ("regex", "b;^a;(a)(x)?;[[:alpha:]]+;\\s*;,;l+o;[^a-b];\\yw;(;\\w+$;b*;a|ab;(H|He)(l*);a.*?,"),
    ("flags", ";g;i;gi;z"),
    ("replacement", "X;<\\&\\1>;"),
    ("encoding", "hex;base64;escape;bogus"),
    ("format", "%s;%I|%L;%2$s %1$5s|%-4s%%;%x;plain"),
    ("time_template", "YYYY-MM-DD HH24:MI:SS.US;FMMonth FMDD, YY HH12 AM;Dy DAY mon Month;IYYY-\"W\"IW-ID DDD Q WW W D J;MS TZ OF TZH:TZM;HH24:MI:SS"),
    ("number_template", "999;FM999,999.00;0000.99;FM9990.999;999G999D99;FM999.99"),
];

/// Inputs that are cast from an untyped literal.
#[rustfmt::skip]
const INPUTS: &[(&str, &str)] = &[
    ("bool", "TRUE; y ;of;o;2;"),
    ("int4", " +12 ;1.0;;-;2147483648;1 2"),
    ("float8", "1e-400;1e400;-inf;.5;5.;1e;1e-7;123456789012345678;1e23;5e-324;9007199254740993"),
    ("float4", "33554448;16777216;1e10;3.4028235e38;1e-45;8.6e9;1048576.25"),
    ("numeric", "1e3;1.5e-3;.5;5.;+1;-0.00;.;1e;00012.3400;1e37;0.12345678901234567890123456789012345678"),
    ("date", "20240309;240309;2024/3/9;3/9/2024;3/9/24;13/9/2024;March 9, 2024;9-Mar-2024;2024-Mar-09;2023-02-29;2024-01;0000-01-01;epoch;2024-03-09 10:00;2024-03-09 -05;12345-01-01;x"),
    ("time", "4:05;04:05 PM;12:00 AM;25:00;10:61;23:59:60;04:05:06.7891234;04:05+02;2024-01-01 04:05"),
    ("timestamptz", "2024-03-09T10:00:00Z;2024-03-09 10:00-0830;2024-03-09 10:00:00.5 +5;2024-07-01 10:00 Europe/Berlin;2024-07-01 10:00 PDT;20240309T101112;Sat Mar 9 10:00:00 2024 UTC;2024-03-09 24:00;2024-03-09 10:00 Mars/X;2024-03-09 10"),
    ("interval", "60s;1h30m;1.5 years;1.5 months;1.5 weeks;-1.25 days;@ 2 hours ago;1-2;3 4:05:06;5;P1Y2M3DT4H5M6.5S;PT-6H;P2W;1 day, 2 hours;100:00;1:2.5;1 fortnight;;99999999999 days;- 1 day;1 d 1 d"),
    ("uuid", "{A0EEBC999C0B4EF8BB6D6BB9BD380A11};a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a11;a0eebc99"),
    ("bytea", "a\\001\\\\;\\x0A 0b"),
    ("jsonb", r#"{"b":1,"aa":2,"a":3,"b":4}; [1e2,-0,1.5E-2,0.0] ;"\u00e9\ud83d\ude00\u0001\/";[1,];01;1.;{"a"};tru;"\x";[1] 2;;{,}"#),
    ("text[]", r#"{ a b , "c,d" ,null,"NULL","",e\"f};{a,};{"a"b};a;{a"#),
    ("regtype", "integer;varchar(3);timestamp with time zone;text[];hstore"),
];

const TYPES: &str = "unknown bool int2 int4 int8 float4 float8 numeric text varchar date time timestamp timestamptz \
    interval uuid bytea jsonb text[] int4[]";

fn list_samples(name: &str) -> Vec<&'static str> {
    let name = if name == "unknown" { "varchar" } else { name };
    SAMPLES.iter().find(|entry| entry.0 == name).map_or(Vec::new(), |entry| entry.1.split(';').collect())
}

/// Returns the entry of `SAMPLES` for the parameter at `index`.
fn select_role<'a>(name: &str, parameters: &[&'a str], index: usize) -> &'a str {
    match (name, index, parameters[index]) {
        ("repeat" | "lpad" | "rpad" | "round" | "trunc" | "make_interval", _, "int4") => "small",
        (_, _, other) if other != "text" => other,
        ("extract" | "date_part" | "date_trunc", 0, _) => "unit",
        ("timezone" | "date_trunc" | "make_timestamptz", ..) => "zone",
        ("~~" | "!~~" | "~~*" | "!~~*" | "like_escape" | "similar_to_escape", 1, _) => "like",
        ("~" | "!~" | "~*" | "!~*" | "substring", 1, _) => "regex",
        ("regexp_replace", 2, _) => "replacement",
        (_, 1, _) if name.starts_with("regexp_") => "regex",
        (_, 2.., _) if name.starts_with("regexp_") => "flags",
        ("encode" | "decode", 1, _) => "encoding",
        ("format", 0, _) => "format",
        ("to_char", ..) if parameters[0].contains("time") || parameters[0] == "interval" => "time_template",
        ("to_char", ..) => "number_template",
        _ => "text",
    }
}

fn create_case(kind: Kind, name: &str, arguments: &[(&str, &str)]) -> Case {
    let arguments = arguments.iter().map(|(type_name, text)| (type_name.to_string(), text.to_string()));
    Case { kind, name: name.to_owned(), arguments: arguments.collect() }
}

fn select_kind(name: &str) -> Kind {
    if name.starts_with(char::is_alphabetic) { Kind::Function } else { Kind::Operator }
}

/// Adds the combinations of sample values, or a spread subset of them, and one call with a NULL.
fn add_combinations(cases: &mut Vec<Case>, kind: Kind, name: &str, parameters: &[&str]) {
    let samples: Vec<_> =
        (0..parameters.len()).map(|index| list_samples(select_role(name, parameters, index))).collect();
    let total: usize = samples.iter().map(Vec::len).product();
    for number in 0..total.min(MAX_CASES_PER_SIGNATURE) {
        let mut remainder = number * 1_000_003 % total;
        let mut select_value = |values: &Vec<&'static str>| {
            let value = values[remainder % values.len()];
            remainder /= values.len();
            value
        };
        let mut arguments: Vec<_> = parameters.iter().copied().zip(samples.iter().map(&mut select_value)).collect();
        cases.push(create_case(kind, name, &arguments));
        if number < arguments.len() {
            arguments[number].1 = "NULL";
            cases.push(create_case(kind, name, &arguments));
        }
    }
}

fn add_signature_cases(cases: &mut Vec<Case>) {
    let skipped =
        ["random", "gen_random_uuid", "clock_timestamp", "array_slice", "int2vector_get", "pg_get_serial_sequence"];
    for signature in list_signatures() {
        let (name, rest) = signature.split_once('(').unwrap();
        if skipped.contains(&name) || name.contains("description") || signature.replace("jsonb", "").contains("json") {
            continue;
        }
        let declared = rest.split_once(')').unwrap().0.replace("any...", "any, any").replace("text...", "text, text");
        let declared =
            declared.replace("anyarray", "int4[]").replace("anyelement", "int4").replace("anynonarray", "any");
        let substitutes = if declared.contains("any") { "text bool float4 numeric timestamptz" } else { "" };
        for substitute in substitutes.split(' ') {
            let declared = declared.replace("any", substitute);
            add_combinations(cases, select_kind(name), name, &declared.split_terminator(", ").collect::<Vec<_>>());
        }
    }
}

fn add_type_pair_cases(cases: &mut Vec<Case>) {
    let get_first = |type_name| (type_name, list_samples(type_name)[0]);
    for left in TYPES.split_whitespace() {
        for name in "- abs round floor sqrt length upper".split(' ') {
            cases.push(create_case(select_kind(name), name, &[get_first(left)]));
        }
        for right in TYPES.split_whitespace() {
            for name in "+ - * / % ^ || = < greatest nullif round power date_trunc".split(' ') {
                cases.push(create_case(select_kind(name), name, &[get_first(left), get_first(right)]));
            }
        }
        for target in TYPES.split_whitespace().skip(1).chain(["numeric(5,2)", "varchar(3)", "char(5)"]) {
            add_combinations(cases, Kind::Cast, target, &[left]);
        }
        add_combinations(cases, Kind::Operator, "<", &[left, left]);
    }
}

fn add_aggregate_cases(cases: &mut Vec<Case>) {
    let statistics = "sum avg min max variance stddev var_pop stddev_pop count array_agg jsonb_agg";
    let groups = [
        ("int2 int4 int8 float4 float8 numeric", statistics),
        ("interval", "sum avg max"),
        ("bool", "bool_and bool_or"),
        ("int4", "bit_and bit_or"),
        ("text date", "min max"),
    ];
    for (types, names) in groups {
        for (type_name, name) in
            types.split(' ').flat_map(|type_name| names.split(' ').map(move |name| (type_name, name)))
        {
            let values = list_samples(type_name).into_iter().filter(|value| !["1e300", "3e38", "-0"].contains(value));
            let rows: Vec<_> = std::iter::once("NULL").chain(values).map(|value| (type_name, value)).collect();
            cases.extend((1..=rows.len()).map(|length| create_case(Kind::Aggregate, name, &rows[..length])));
        }
    }
}

fn add_table_and_template_cases(cases: &mut Vec<Case>) {
    for (name, parameters) in [
        ("unnest", "int4[]"),
        ("generate_subscripts", "int4[] int4"),
        ("generate_subscripts", "int2vector int4"),
        ("jsonb_array_elements", "jsonb"),
        ("jsonb_array_elements_text", "jsonb"),
        ("jsonb_each", "jsonb"),
        ("jsonb_object_keys", "jsonb"),
        ("regexp_split_to_table", "text text"),
        ("string_to_table", "text text"),
    ] {
        add_combinations(cases, Kind::Table, name, &parameters.split(' ').collect::<Vec<_>>());
    }
    for arguments in [
        [("int4", "5"), ("int4", "-2"), ("int4", "-3")],
        [("int4", "1"), ("int4", "2"), ("int4", "0")],
        [("int8", "9223372036854775806"), ("int8", "9223372036854775807"), ("int4", "1")],
        [("int4", "1"), ("numeric", "2"), ("numeric", "0.25")],
        [("date", "2024-03-09"), ("date", "2024-03-12"), ("interval", "1 day")],
        [("timestamp", "2024-01-31"), ("timestamp", "2024-05-01"), ("interval", "1 mon")],
    ] {
        cases.push(create_case(Kind::Table, "generate_series", &arguments));
    }
    for (text, template) in [
        ("09/03/2024", "DD/MM/YYYY"),
        ("20240309 1405", "YYYYMMDD HH24MI"),
        ("9 mar 24 02:05:06.5 pm", "DD Mon YY HH12:MI:SS.MS AM"),
        ("2024-02-30", "YYYY-MM-DD"),
        ("2024-xx", "YYYY-MM"),
        ("2024-03-09T10", "YYYY-MM-DD\"T\"HH24"),
    ] {
        let arguments = [("text", text), ("text", template)];
        cases.extend(["to_date", "to_timestamp"].map(|name| create_case(Kind::Function, name, &arguments)));
    }
}

/// Functions and the argument values for which PostgreSQL 15 overflows silently, skips its
/// validation, or names something that Tidemark does not have. `*` is any value.
#[rustfmt::skip]
const EXCLUSIONS: &[(&str, &[&str])] = &[
    ("age date_trunc timezone extract", &["infinity", "-infinity"]),
    ("make_interval to_char width_bucket", &["1e15", "1e300", "Infinity", "NaN"]),
    ("timezone", &["36 hours"]),
    ("right", &["-2147483648"]),
    ("to_date to_timestamp", &["abc"]),
    ("format_type pg_encoding_to_char to_regtype", &["*"]),
];

fn is_excluded(case: &Case) -> bool {
    let mut values =
        EXCLUSIONS.iter().filter(|entry| entry.0.split(' ').any(|name| name == case.name)).flat_map(|entry| entry.1);
    values.any(|value| *value == "*" || case.arguments.iter().any(|argument| argument.1 == *value))
}

pub fn list_cases() -> Vec<Case> {
    let mut cases = Vec::new();
    add_signature_cases(&mut cases);
    add_type_pair_cases(&mut cases);
    add_aggregate_cases(&mut cases);
    add_table_and_template_cases(&mut cases);
    cases.retain(|case| !is_excluded(case));
    for (oid, modifier) in [("23", "-1"), ("1043", "14"), ("1700", "655366"), ("1009", "NULL"), ("0", "-1")] {
        cases.push(create_case(Kind::Function, "format_type", &[("oid", oid), ("int4", modifier)]));
    }
    cases.extend(["int", "hstore"].map(|name| create_case(Kind::Function, "to_regtype", &[("text", name)])));
    for (target, texts) in INPUTS {
        cases.extend(texts.split(';').map(|text| create_case(Kind::Cast, target, &[("unknown", text)])));
    }
    cases
}
