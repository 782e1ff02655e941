//! Parses the output of `COPY (SUBSCRIBE ... WITH (PROGRESS)) TO STDOUT`.

use bytes::Buf;

/// The text of `mz_timestamp`, `mz_progressed`, `mz_diff` or `mz_state`, and four columns. NULL is `None`.
pub type Fields = [Option<String>; 7];

/// The signature, the flags and the length of the header extension.
const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const BINARY_TRAILER: &[u8] = b"\xff\xff";

/// The options of a `COPY`. A row in one format is invalid in all others.
#[derive(Clone, Copy, Debug)]
pub enum CopyFormat {
    Text,
    Csv,
    /// Differs from [`Self::Csv`] only in its delimiter.
    SemicolonCsv,
    Binary,
}

impl CopyFormat {
    pub const ALL: [Self; 4] = [Self::Text, Self::Csv, Self::SemicolonCsv, Self::Binary];

    pub fn get_options(self) -> &'static str {
        match self {
            Self::Text => "FORMAT text",
            Self::Csv => "FORMAT csv",
            Self::SemicolonCsv => "FORMAT csv, DELIMITER ';'",
            Self::Binary => "FORMAT binary",
        }
    }

    /// Returns `None` if `output` is invalid. It may end after any row, because an error can end a `COPY`.
    pub fn parse_rows(self, output: &[u8]) -> Option<Vec<Fields>> {
        let (delimiter, null_text) = match self {
            Self::Text => ('\t', "\\N"),
            Self::Csv => (',', ""),
            Self::SemicolonCsv => (';', ""),
            Self::Binary => return parse_binary_rows(output),
        };
        let parse_line = |line: &str| {
            let fields = line.strip_suffix('\n')?.split(delimiter);
            fields.map(|text| (text != null_text).then(|| text.to_owned())).collect::<Vec<_>>().try_into().ok()
        };
        str::from_utf8(output).ok()?.split_inclusive('\n').map(parse_line).collect()
    }
}

fn parse_binary_rows(output: &[u8]) -> Option<Vec<Fields>> {
    let mut remainder = if output.is_empty() { output } else { output.strip_prefix(BINARY_HEADER)? };
    let mut rows = Vec::new();
    while !remainder.is_empty() && remainder != BINARY_TRAILER {
        let field_count = remainder.try_get_i16().ok()?;
        let fields: Option<Vec<_>> = (0..field_count).map(|_| parse_binary_field(&mut remainder)).collect();
        rows.push(fields?.try_into().ok()?);
    }
    Some(rows)
}

/// The length identifies the type, because no value of `mz_state` has that of a `boolean` or a `bigint`.
fn parse_binary_field(remainder: &mut &[u8]) -> Option<Option<String>> {
    let length = remainder.try_get_i32().ok()?;
    if length == -1 {
        return Some(None);
    }
    let value = remainder.split_off(..usize::try_from(length).ok()?)?;
    Some(Some(match (value, value.try_into()) {
        (_, Ok(bytes)) => i64::from_be_bytes(bytes).to_string(),
        ([0], _) => "f".into(),
        ([1], _) => "t".into(),
        _ => str::from_utf8(value).ok()?.into(),
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_is_valid_only_in_its_own_format() {
        let binary_row = [b"\0\x07\0\0\0\x08\0\0\0\0\0\0\0\x05\0\0\0\x01\x01".as_slice(), &[0xff; 20]].concat();
        let binary_output = [BINARY_HEADER, &binary_row, BINARY_TRAILER].concat();
        let outputs: [&[u8]; 4] = [b"5\tt\t\\N\t\\N\t\\N\t\\N\t\\N\n", b"5,t,,,,,\n", b"5;t;;;;;\n", &binary_output];
        let expected = [Some("5".to_owned()), Some("t".to_owned()), None, None, None, None, None];
        for (format_index, format) in CopyFormat::ALL.into_iter().enumerate() {
            for (output_index, output) in outputs.into_iter().enumerate() {
                let expected = (format_index == output_index).then(|| vec![expected.clone()]);
                assert_eq!(format.parse_rows(output), expected, "{format:?}: {output:?}");
            }
        }
    }
}
