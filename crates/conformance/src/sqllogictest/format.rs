//! The sqllogictest file format, in SQLite's dialect and in that of `sqllogictest-rs`.

use anyhow::{Context, bail};
use md5::{Digest, Md5};

/// The values of a result. `None` is NULL.
pub(super) type Rows = Vec<Vec<Option<String>>>;

/// One statement or query of a file.
pub(super) struct Record {
    pub line_number: usize,
    pub sql: String,
    pub expectation: Expectation,
}

pub(super) enum Expectation {
    Success,
    Failure,
    Rows(ExpectedRows),
}

pub(super) struct ExpectedRows {
    sort_mode: String,
    lines: Vec<String>,
}

impl ExpectedRows {
    /// Returns whether the file prescribes the order of the rows.
    pub fn is_ordered(&self) -> bool {
        self.sort_mode == "nosort"
    }

    /// Returns whether `rows` are the expected ones. Whitespace between values is not significant.
    pub fn matches(&self, rows: &Rows) -> bool {
        let format_value = |value: &Option<String>| match value.as_deref() {
            None => "NULL".to_owned(),
            Some("") => "(empty)".to_owned(),
            Some(text) => text.to_owned(),
        };
        let mut rows: Vec<Vec<String>> = rows.iter().map(|row| row.iter().map(format_value).collect()).collect();
        if self.sort_mode == "rowsort" {
            rows.sort();
        }
        let mut values = rows.concat();
        if self.sort_mode == "valuesort" {
            values.sort();
        }
        if let [line] = &self.lines[..]
            && line.contains(" values hashing to ")
        {
            let digest = Md5::digest(values.iter().map(|value| format!("{value}\n")).collect::<String>());
            return *line == format!("{} values hashing to {digest:x}", values.len());
        }
        self.lines
            .iter()
            .flat_map(|line| line.split_whitespace())
            .eq(values.iter().flat_map(|value| value.split_whitespace()))
    }
}

/// Parses the records that apply to PostgreSQL.
pub(super) fn parse_records(text: &str) -> anyhow::Result<Vec<Record>> {
    let mut lines = text.lines().map(str::trim_end).zip(1..).filter(|(line, _)| !line.starts_with('#'));
    let (mut records, mut is_skipped) = (Vec::new(), false);
    while let Some((header, line_number)) = lines.next() {
        let words: Vec<_> = header.split_whitespace().collect();
        match words[..] {
            [] | ["hash-threshold", _] => {}
            ["halt"] if is_skipped => is_skipped = false,
            ["halt"] => break,
            [condition @ ("skipif" | "onlyif"), engine, ..] => {
                is_skipped |= engine.starts_with("postgres") == (condition == "skipif")
            }
            _ => {
                let body: Vec<_> = lines.by_ref().map(|(line, _)| line).take_while(|line| !line.is_empty()).collect();
                let record = parse_record(&words, &body, line_number).with_context(|| format!("line {line_number}"))?;
                // The text of an expected error may contain single empty lines, and ends with two.
                if matches!(record.expectation, Expectation::Failure) && body.contains(&"----") {
                    while lines.by_ref().take_while(|(line, _)| !line.is_empty()).count() > 0 {}
                }
                records.extend((!std::mem::take(&mut is_skipped)).then_some(record));
            }
        }
    }
    Ok(records)
}

fn parse_record(header: &[&str], body: &[&str], line_number: usize) -> anyhow::Result<Record> {
    let (sql, results) = body.split_at(body.iter().position(|line| *line == "----").unwrap_or(body.len()));
    let expectation = match header {
        ["statement", "ok"] | ["statement", "count", _] => Expectation::Success,
        ["statement" | "query", "error", ..] => Expectation::Failure,
        ["query", rest @ ..] => Expectation::Rows(ExpectedRows {
            sort_mode: (*rest.iter().find(|word| word.ends_with("sort")).unwrap_or(&"nosort")).to_owned(),
            lines: results.iter().skip(1).map(|line| (*line).to_owned()).collect(),
        }),
        _ => bail!("unknown record type {header:?}"),
    };
    Ok(Record { line_number, sql: sql.join("\n").trim_end_matches(';').to_owned(), expectation })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_rows(text: &str, rows: &[&[&str]]) -> bool {
        let Expectation::Rows(expected) = &parse_records(text).unwrap()[0].expectation else { panic!("not a query") };
        expected.matches(&rows.iter().map(|row| row.iter().map(|value| Some((*value).to_owned())).collect()).collect())
    }

    #[test]
    fn order_matters_only_without_a_sort_mode() {
        assert!(check_rows("query II rowsort\nSELECT\n----\n1 2\n3 4", &[&["3", "4"], &["1", "2"]]));
        assert!(!check_rows("query II\nSELECT\n----\n1 2\n3 4", &[&["3", "4"], &["1", "2"]]));
        assert!(!check_rows("query II rowsort\nSELECT\n----\n1 2\n3 4", &[&["1", "4"], &["3", "2"]]));
    }

    #[test]
    fn hashed_results_are_compared_by_digest() {
        let text = "query I\nSELECT\n----\n1 values hashing to b026324c6904b2a9cb4b88d6d61c81d1";
        assert!(check_rows(text, &[&["1"]]));
        assert!(!check_rows(text, &[&["2"]]));
    }

    #[test]
    fn records_for_other_engines_are_skipped() {
        let records = parse_records("onlyif mysql\nstatement ok\nA\n\nskipif mysql\nstatement ok\nB;\n").unwrap();
        assert_eq!(records.iter().map(|record| record.sql.as_str()).collect::<Vec<_>>(), ["B"]);
    }
}
