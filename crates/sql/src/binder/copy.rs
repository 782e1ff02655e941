//! `COPY` and its options.

use std::sync::Arc;

use tidemark_catalog::Privilege;
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::write::Destination;
use super::{Binder, build_syntax_error};
use crate::ast::{ObjectName, OptionValue, StatementKind};
use crate::plan::{CopyFormat, CopyFromPlan, CopyOptions, CopyToPlan, Plan};

type OptionList = [(String, OptionValue)];

impl Binder<'_> {
    pub(super) fn bind_copy_from(
        &mut self,
        table: &ObjectName,
        names: &[String],
        options: &OptionList,
    ) -> SqlResult<Plan> {
        let is_changes = find_option(options, "changes").map_or(Ok(false), |value| value.to_bool("changes"))?;
        let privileges = [Privilege::Insert, Privilege::Update, Privilege::Delete];
        let item = self.resolve_destination(table, &privileges[..if is_changes { 3 } else { 1 }])?;
        let destination = Destination::new(&item);
        let columns = destination.resolve_columns(names)?;
        if is_changes && !destination.table.key_columns.iter().all(|key| columns.contains(key)) {
            let message = format!("COPY WITH (CHANGES) requires every column of a primary key of table \"{table}\"");
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        let names: Vec<_> = columns.iter().map(|index| destination.table.columns[*index].name.as_str()).collect();
        let options = resolve_options(options, &names, true)?;
        Ok(Plan::CopyFrom(CopyFromPlan { table: Arc::clone(&item), columns, options, is_changes }))
    }

    pub(super) fn bind_copy_to(&mut self, source: &StatementKind, options: &OptionList) -> SqlResult<Plan> {
        let statement = self.bind_statement(source)?;
        let names: Vec<_> = statement.columns.iter().flatten().map(|column| column.name.as_str()).collect();
        let options = resolve_options(options, &names, false)?;
        Ok(Plan::CopyTo(CopyToPlan { statement: Arc::new(statement), options }))
    }
}

fn find_option<'a>(options: &'a OptionList, name: &str) -> Option<&'a OptionValue> {
    options.iter().find(|(candidate, _)| candidate == name).map(|(_, value)| value)
}

fn build_option_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

fn get_text<'a>(name: &str, value: &'a OptionValue) -> SqlResult<&'a str> {
    match value {
        OptionValue::Text(text) => Ok(text),
        _ => Err(build_syntax_error(format!("{name} requires a parameter"))),
    }
}

fn get_byte(name: &str, value: &OptionValue) -> SqlResult<u8> {
    match get_text(name, value)?.as_bytes() {
        [b'\n' | b'\r'] => Err(build_option_error(format!("COPY {name} cannot be newline or carriage return"))),
        [byte] => Ok(*byte),
        _ => Err(SqlError::new(
            SqlState::FEATURE_NOT_SUPPORTED,
            format!("COPY {name} must be a single one-byte character"),
        )),
    }
}

fn get_fields(name: &str, value: &OptionValue, columns: &[&str]) -> SqlResult<Vec<usize>> {
    let find_field = |field: &String| {
        let message = || format!("{} column \"{field}\" not referenced by COPY", name.to_uppercase());
        columns
            .iter()
            .position(|column| column == field)
            .ok_or_else(|| SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message()))
    };
    match value {
        OptionValue::AllColumns => Ok((0..columns.len()).collect()),
        OptionValue::Columns(fields) => fields.iter().map(find_field).collect(),
        _ => Err(build_option_error(format!("argument to option \"{name}\" must be a list of column names"))),
    }
}

impl CopyOptions {
    /// Returns the default options of `format`.
    pub fn new(format: CopyFormat) -> Self {
        let is_csv = format == CopyFormat::Csv;
        Self {
            format,
            delimiter: if is_csv { b',' } else { b'\t' },
            null: if is_csv { "" } else { "\\N" }.to_owned(),
            has_header: false,
            must_match_header: false,
            quote: b'"',
            escape: b'"',
            force_quote: Vec::new(),
            force_null: Vec::new(),
            force_not_null: Vec::new(),
            encoding: None,
            is_day_first: None,
        }
    }
}

fn resolve_options(list: &OptionList, columns: &[&str], is_input: bool) -> SqlResult<CopyOptions> {
    let format_name = find_option(list, "format").map_or(Ok("text"), |value| get_text("format", value))?;
    let mut options = CopyOptions::new(match format_name.to_ascii_lowercase().as_str() {
        "text" => CopyFormat::Text,
        "csv" => CopyFormat::Csv,
        "binary" => CopyFormat::Binary,
        _ => return Err(build_option_error(format!("COPY format \"{format_name}\" not recognized"))),
    });
    for (index, (name, value)) in list.iter().enumerate() {
        if find_option(&list[..index], name).is_some() {
            return Err(build_syntax_error(format!("option \"{name}\" specified more than once")));
        }
        check_option_applies(name, options.format, is_input)?;
        match name.as_str() {
            "delimiter" => options.delimiter = get_byte(name, value)?,
            "quote" => options.quote = get_byte(name, value)?,
            "null" => options.null = get_text(name, value)?.to_owned(),
            "encoding" => options.encoding = Some(get_text(name, value)?.to_owned()),
            "datestyle" => {
                options.is_day_first = Some(match get_text(name, value)?.to_ascii_uppercase().as_str() {
                    "DMY" => true,
                    "MDY" => false,
                    other => return Err(build_option_error(format!("COPY datestyle \"{other}\" must be DMY or MDY"))),
                });
            }
            "header" => {
                options.must_match_header =
                    is_input && get_text(name, value).is_ok_and(|text| text.eq_ignore_ascii_case("match"));
                options.has_header = options.must_match_header || value.to_bool(name)?;
            }
            "force_quote" => options.force_quote = get_fields(name, value, columns)?,
            "force_null" => options.force_null = get_fields(name, value, columns)?,
            "force_not_null" => options.force_not_null = get_fields(name, value, columns)?,
            _ => {}
        }
    }
    options.escape = find_option(list, "escape").map_or(Ok(options.quote), |value| get_byte("escape", value))?;
    check_unambiguous(&options).map(|()| options)
}

fn check_option_applies(name: &str, format: CopyFormat, is_input: bool) -> SqlResult<()> {
    let (fits_format, fits_direction) = match name {
        "format" | "encoding" => (true, true),
        // There is no vacuum, so every row is as good as frozen.
        "changes" | "freeze" => (true, is_input),
        "delimiter" | "null" | "header" => (format != CopyFormat::Binary, true),
        "datestyle" => (format != CopyFormat::Binary, is_input),
        "quote" | "escape" => (format == CopyFormat::Csv, true),
        "force_quote" => (format == CopyFormat::Csv, !is_input),
        "force_null" | "force_not_null" => (format == CopyFormat::Csv, is_input),
        _ => return Err(build_syntax_error(format!("option \"{name}\" not recognized"))),
    };
    if !fits_format || !fits_direction {
        let direction = if is_input { "FROM" } else { "TO" };
        let format = format!("{format:?}").to_lowercase();
        return Err(SqlError::unsupported(format_args!("option \"{name}\" of COPY {direction} in {format} format")));
    }
    Ok(())
}

/// Fails if the data could be read in more than one way.
fn check_unambiguous(options: &CopyOptions) -> SqlResult<()> {
    let (delimiter, null) = (options.delimiter, options.null.as_bytes());
    let is_csv = options.format == CopyFormat::Csv;
    if !is_csv && (delimiter.is_ascii_lowercase() || delimiter.is_ascii_digit() || b"\\.".contains(&delimiter)) {
        Err(build_option_error(format!("COPY delimiter cannot be \"{}\"", char::from(delimiter))))
    } else if is_csv && delimiter == options.quote {
        Err(build_option_error("COPY delimiter and quote must be different"))
    } else if null.iter().any(|byte| [delimiter, b'\n', b'\r'].contains(byte) || (is_csv && *byte == options.quote)) {
        Err(build_option_error("COPY null representation cannot contain the delimiter, the quote or a line break"))
    } else {
        Ok(())
    }
}
