//! Replaces the compared literals of queries with parameters, so that SQL strings which differ only
//! in those literals share one plan.
//!
//! A literal is replaced only as the right operand of a comparison in a `SELECT`, where a parameter
//! of the same type means the same. The scanner gives up on any syntax that could hide a literal
//! from it. If a template fails to compile, the session runs the original text instead, so errors
//! never mention a parameter that the client did not write.
//!
//! Each literal gets a parameter of its own, so expressions that were equal no longer are. That causes
//! an error or a second evaluation with the same value, except with grouping sets and volatile
//! functions. A string with either has no template. Nor has one with `AS OF` and a quoted literal, whose type can differ
//! in the catalog of that time.

use smallvec::SmallVec;
use tidemark_expr::resolve_function;
use tidemark_repr::{Arena, Row, RowPacker, ScalarType, TimeZone, parse_text};

use crate::statement_cache::MAX_CACHED_TEXT_BYTES;

const OPERATOR_BYTES: &[u8] = b"+-*/<>=~!@#%^&|`?";

/// A SQL string with parameters in place of literals.
#[derive(Debug)]
pub struct Template<'a> {
    /// The SQL. Each statement numbers its parameters from `$1`.
    pub text: String,
    /// The replaced literals of each statement that is not empty.
    pub statements: SmallVec<[Literals<'a>; 1]>,
}

/// The text of each literal, with its type unless the context decides it.
#[derive(Debug, Default)]
pub struct Literals<'a>(SmallVec<[(&'a str, Option<ScalarType>); 2]>);

/// The type of each parameter, unless it is to be inferred.
pub type ParameterHints = SmallVec<[Option<ScalarType>; 8]>;

impl Literals<'_> {
    /// Returns the parameter type hints.
    pub fn list_types(&self) -> ParameterHints {
        self.0.iter().map(|(_, scalar_type)| *scalar_type).collect()
    }

    /// Returns the literals as parameters of the inferred `types`, or `None` if only the binder can convert one.
    pub fn pack_parameters(&self, types: &[ScalarType], time_zone: TimeZone) -> Option<Row> {
        let (arena, mut packer) = (Arena::new(), RowPacker::new());
        for (&(text, _), &scalar_type) in self.0.iter().zip(types) {
            if scalar_type.is_oid() || scalar_type != scalar_type.without_modifier() {
                return None;
            }
            packer.push(parse_text(text, scalar_type, time_zone, &arena).ok()?);
            // A short number can have over 100,000 digits.
            arena.check_row_bytes().ok()?;
        }
        (types.len() == self.0.len()).then(|| packer.finish())
    }
}

impl<'a> Template<'a> {
    /// Returns the template of `sql`, or `None` if no literal is replaced.
    pub fn extract(sql: &'a str) -> Option<Self> {
        if sql.len() > MAX_CACHED_TEXT_BYTES {
            return None;
        }
        let mut template = Self { text: String::new(), statements: SmallVec::new() };
        let (mut copied_size, mut remaining) = (0, sql.trim_ascii_start());
        let (mut previous_token, mut is_query) = (";", false);
        // The two tokens before `previous_token`.
        let mut earlier_tokens = [";", ";"];
        while !remaining.is_empty() {
            let offset = sql.len() - remaining.len();
            let (token, rest) = remaining.split_at(measure_token(remaining.as_bytes())?);
            remaining = rest.trim_ascii_start();
            if previous_token == ";" && token != ";" {
                is_query = token.eq_ignore_ascii_case("select");
                template.statements.push(Literals::default());
            }
            // The optimizer turns a literal bound on `row_number() OVER` into a top-k.
            if is_any_keyword(token, &["over", "rollup", "cube", "grouping"]) || is_volatile_call(token, remaining) {
                return None;
            }
            if token.eq_ignore_ascii_case("of")
                && previous_token.eq_ignore_ascii_case("as")
                && template.statements.last()?.0.iter().any(|(_, scalar_type)| scalar_type.is_none())
            {
                return None;
            }
            if is_query
                && matches!(previous_token, "=" | "<" | ">" | "<=" | ">=")
                && ends_operand(rest)
                && !is_literal_operand(earlier_tokens)
                && let Some(literal) = classify_literal(token)
            {
                let literals = &mut template.statements.last_mut()?.0;
                literals.push(literal);
                template.text.reserve(sql.len() - copied_size + 8);
                template.text.extend([&sql[copied_size..offset], "$", itoa::Buffer::new().format(literals.len())]);
                copied_size = offset + token.len();
            }
            (earlier_tokens, previous_token) = ([earlier_tokens[1], previous_token], token);
        }
        (copied_size > 0).then(|| {
            template.text.push_str(&sql[copied_size..]);
            template
        })
    }
}

/// Returns whether `sql` starts like a query, and is short enough for its plan to be cached.
pub fn is_cacheable_query(sql: &str) -> bool {
    let mut words = sql.trim_ascii_start().split(|character: char| !character.is_ascii_alphabetic());
    sql.len() <= MAX_CACHED_TEXT_BYTES && words.next().is_some_and(|word| is_any_keyword(word, &["select", "with"]))
}

fn is_any_keyword(word: &str, keywords: &[&str]) -> bool {
    keywords.iter().any(|keyword| word.eq_ignore_ascii_case(keyword))
}

/// Returns whether `token`, which `rest` follows, starts a call of a volatile function. None of those has arguments.
fn is_volatile_call(token: &str, rest: &str) -> bool {
    if !rest.strip_prefix('(').is_some_and(|arguments| arguments.trim_ascii_start().starts_with(')')) {
        return false;
    }
    let name = token.rsplit('.').next().unwrap_or(token).trim_matches('"').to_ascii_lowercase();
    resolve_function(&name, &[], TimeZone::UTC).is_ok_and(|resolution| resolution.function.is_volatile())
}

/// Returns the length of the token at the start of `bytes`, or `None` for syntax that is not scanned:
/// comments, parameters, dollar quotes and strings with backslashes.
fn measure_token(bytes: &[u8]) -> Option<usize> {
    let is_word_byte = |byte: &u8| byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'.' | 0x80..);
    match bytes[0] {
        b'$' => None,
        // A doubled quote ends one token and starts the next.
        quote @ (b'\'' | b'"') => {
            let length = memchr::memchr2(quote, b'\\', &bytes[1..])? + 2;
            (bytes[length - 1] == quote).then_some(length)
        }
        byte if is_word_byte(&byte) => Some(bytes.iter().take_while(|byte| is_word_byte(byte)).count()),
        byte if OPERATOR_BYTES.contains(&byte) => {
            let length = bytes.iter().take_while(|byte| OPERATOR_BYTES.contains(byte)).count();
            (!bytes[..length].windows(2).any(|pair| pair == b"--" || pair == b"/*")).then_some(length)
        }
        _ => Some(1),
    }
}

/// Returns whether a literal that `rest` follows is a whole operand, without a cast or a continuation.
fn ends_operand(rest: &str) -> bool {
    const TIGHTER_OPERATORS: [&str; 9] =
        ["between", "in", "not", "like", "ilike", "similar", "at", "collate", "operator"];
    let next = rest.trim_ascii_start();
    match next.bytes().next() {
        None | Some(b')' | b';' | b',') => true,
        Some(_) => {
            let word = &next[..next.bytes().take_while(u8::is_ascii_alphabetic).count()];
            !word.is_empty() && next.len() < rest.len() && !is_any_keyword(word, &TIGHTER_OPERATORS)
        }
    }
}

/// Returns whether `token`, which follows `preceding_token`, is a literal and the whole left operand. The optimizer must
/// see both sides of `1 = 0`, with which clients probe the columns of a query without running it.
fn is_literal_operand([preceding_token, token]: [&str; 2]) -> bool {
    classify_literal(token).is_some() && !OPERATOR_BYTES.contains(&preceding_token.as_bytes()[0])
}

fn classify_literal(token: &str) -> Option<(&str, Option<ScalarType>)> {
    if let Some(text) = token.strip_prefix('\'') {
        return Some((text.strip_suffix('\'')?, None));
    }
    let is_small = i32::try_from(token.parse::<i64>().ok()?).is_ok();
    Some((token, Some(if is_small { ScalarType::Int4 } else { ScalarType::Int8 })))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn replaces_only_compared_literals_of_queries() {
        let sql = "BEGIN;; select 1, \"a=2\" FROM t WHERE a=2 AND b >= 'x;' LIMIT 3; SET c = 4; SELECT d < 5000000000";
        let template = Template::extract(sql).unwrap();
        let expected = "BEGIN;; select 1, \"a=2\" FROM t WHERE a=$1 AND b >= $2 LIMIT 3; SET c = 4; SELECT d < $1";
        assert_eq!(template.text, expected);
        let literals: Vec<_> = template.statements.iter().map(|literals| literals.0.to_vec()).collect();
        let (int4, int8) = (Some(ScalarType::Int4), Some(ScalarType::Int8));
        assert_eq!(literals, [vec![], vec![("2", int4), ("x;", None)], vec![], vec![("5000000000", int8)]]);
    }

    #[test]
    fn keeps_literals_whose_meaning_could_change() {
        let operands = [
            "1.5",
            "1e3",
            "-1",
            "1::text",
            "'a'::regclass",
            "'it''s'",
            "'a'\n'b'",
            "E'\\' = 1'",
            "DATE '2024-01-02'",
            "1 AND b = $1",
            "1 -- = 2",
            "b /* = 2 */",
            "$$ = 1 $$",
            "1 AND rank() OVER () = 1",
            "99999999999999999999",
            "'a' BETWEEN b AND c",
            "1 GROUP BY Cube (a = 1, a)",
            "1 ORDER BY pg_catalog.RANDOM ( )",
        ];
        for operand in operands {
            assert!(Template::extract(&format!("SELECT a = {operand}")).is_none(), "{operand}");
        }
    }

    proptest! {
        #[test]
        fn template_parses_exactly_if_the_original_does(suffix in "( ?(a|=|<|1|'|'b'|\"|;|SELECT|AND|\\(|\\)|,|-|\\.|ü|\\\\) ?){0,10}") {
            let sql = format!("SELECT a = 1 {suffix}");
            if let Some(template) = Template::extract(&sql) {
                let count_statements = |text| tidemark_sql::parse(text).ok().map(|statements| statements.len());
                let statement_count = count_statements(&template.text);
                prop_assert_eq!(statement_count, count_statements(&sql));
                prop_assert!(statement_count.is_none_or(|count| count == template.statements.len()));
            }
        }
    }
}
