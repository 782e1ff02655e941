use proptest::prelude::*;
use tidemark_repr::{Column, Datum, Row, RowBatch, ScalarType, TimeZone};

use super::*;
use crate::protocol::{Output, Reader};

const FORMATS: [CopyFormat; 3] = [CopyFormat::Text, CopyFormat::Csv, CopyFormat::Binary];

fn build_columns() -> [Column; 2] {
    let id = Column { nullable: false, ..Column::new("id", ScalarType::Int4) };
    [id, Column::new("note", ScalarType::Text)]
}

fn build_input<'a>(columns: &'a [Column], options: &'a CopyOptions, is_changes: bool) -> CopyInput<'a> {
    CopyInput {
        table_name: "docks",
        columns: columns.iter().collect(),
        key_flags: is_changes.then(|| vec![true, false]),
        options,
        time_zone: TimeZone::UTC,
    }
}

fn decode_rows(input: &CopyInput<'_>, bytes: &[u8]) -> SqlResult<RowBatch> {
    BlockDecoder::new(input).decode_block(bytes, true)
}

fn assert_same_in_blocks(input: &CopyInput<'_>, bytes: &[u8], block_bytes: usize) {
    let mut decoder = BlockDecoder::new(input);
    let blocks = bytes.chunks(block_bytes).map(|block| (block, false)).chain([(&[][..], true)]);
    let batches = blocks.map(|(block, is_last)| decoder.decode_block(block, is_last)).collect::<SqlResult<Vec<_>>>();
    match (batches.map(|batches| batches.iter().flatten().collect()), decode_rows(input, bytes)) {
        // The encoding of a block is checked before its records, so an earlier block can have another error.
        (Err(_), Err(expected)) if expected.state == SqlState::CHARACTER_NOT_IN_REPERTOIRE => {}
        (Err(actual), Err(expected)) => assert_eq!(actual.message, expected.message, "{bytes:?}"),
        (actual, expected) => assert_eq!(actual, expected, "{bytes:?} in blocks of {block_bytes} bytes"),
    }
}

/// Also checks that the ends of blocks change nothing.
fn decode_bytes(options: &CopyOptions, is_changes: bool, bytes: &[u8]) -> SqlResult<Vec<(Row, i64)>> {
    let columns = build_columns();
    let input = build_input(&columns, options, is_changes);
    let rows = decode_rows(&input, bytes);
    for block_bytes in [1, 3, 7].map(|byte_count| byte_count + bytes.len() / 100) {
        assert_same_in_blocks(&input, bytes, block_bytes);
    }
    Ok(rows?.iter().map(|(row, diff)| (row.to_row(), diff)).collect())
}

fn build_row(id: i64, note: Option<&str>) -> Row {
    Row::pack([Datum::Int(id), note.map_or(Datum::Null, Datum::Text)])
}

/// Returns the concatenated `CopyData` of `rows`.
fn encode_rows(options: &CopyOptions, rows: &[Row]) -> Vec<u8> {
    let (columns, mut output) = (build_columns(), Output::default());
    let mut encoder = CopyEncoder::start(options, &columns, TimeZone::UTC, &mut output).unwrap();
    rows.iter().for_each(|row| encoder.write_row(row, &mut output).unwrap());
    encoder.finish(&mut output);
    let (mut reader, mut data) = (Reader::new(output.as_bytes()), Vec::new());
    while let Ok(&[tag]) = reader.read_bytes(1) {
        let length = reader.read_i32().unwrap() as usize;
        let body = reader.read_bytes(length - 4).unwrap();
        data.extend(body.iter().filter(|_| tag == b'd'));
    }
    data
}

/// The lines contain what a part could misread: line feeds in values, end markers, headers and bare CRs.
#[test]
fn parts_are_used_only_if_they_equal_the_whole_input() {
    const LINES: [&str; 10] =
        ["1,a\n", "2,b\r\n", "3,\"c\n", "4,d\"\n", "5,e\\\n", "6,f\r", "\\.\n", "\n", "id,note\n", "7,g"];
    let (columns, mut accepted_count) = (build_columns(), 0);
    for format in [CopyFormat::Text, CopyFormat::Csv] {
        for sequence in (0..2 * LINES.len().pow(4)).step_by(7) {
            let text: String = (0..4).map(|digit| LINES[sequence / 2 / LINES.len().pow(digit) % LINES.len()]).collect();
            let options = CopyOptions { delimiter: b',', has_header: sequence % 2 == 0, ..CopyOptions::new(format) };
            let input = build_input(&columns, &options, false);
            let expected = decode_rows(&input, text.as_bytes());
            assert_same_in_blocks(&input, text.as_bytes(), 1 + sequence % 5);
            let Some(parts) = decode::decode_parts(&input, &text, true, 2 + sequence % 3 / 2) else { continue };
            assert_eq!(Ok(parts.iter().flat_map(|(rows, _)| rows).collect()), expected, "{text:?} with {options:?}");
            accepted_count += 1;
        }
    }
    assert!(accepted_count > 100, "only {accepted_count} inputs are decoded in parts");
}

#[test]
fn large_input_keeps_its_order_and_the_line_of_an_error() {
    let rows: Vec<_> = (0..100_000).map(|id| build_row(id, Some("scanned at the dock without damage"))).collect();
    let options = CopyOptions::new(CopyFormat::Text);
    let mut bytes = encode_rows(&options, &rows);
    assert!(decode_bytes(&options, false, &bytes).unwrap().iter().map(|(row, _)| row).eq(&rows));
    bytes.extend_from_slice(b"x\ty\n");
    let error = decode_bytes(&options, false, &bytes).unwrap_err();
    assert!(error.message.starts_with("COPY docks, line 100001, column \"id\""), "{error}");
}

#[test]
fn reads_csv_as_spreadsheets_save_it() {
    let text = "\u{feff}id;note\r\n1;\"a;\"\"b\"\"\r\nc\"\r\n\r\n2;\r\n3;\"\"\r\n4;Zürich";
    let options =
        CopyOptions { delimiter: b';', has_header: true, must_match_header: true, ..CopyOptions::new(CopyFormat::Csv) };
    let notes = [Some("a;\"b\"\r\nc"), None, Some(""), Some("Zürich")];
    let expected: Vec<_> = (1..).zip(notes).map(|(id, note)| (build_row(id, note), 1)).collect();
    let utf16: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(decode_bytes(&options, false, text.as_bytes()).unwrap(), expected);
    assert_eq!(decode_bytes(&options, false, &utf16).unwrap(), expected);
}

#[test]
fn reads_a_named_encoding_and_bare_carriage_returns() {
    let options = CopyOptions { encoding: Some("WIN1252".into()), ..CopyOptions::new(CopyFormat::Csv) };
    let expected = [(build_row(1, Some("ü€")), 1), (build_row(2, None), 1)];
    assert_eq!(decode_bytes(&options, false, b"1,\xfc\x80\r2,\r").unwrap(), expected);
}

#[test]
fn reads_text_escapes_and_the_end_marker() {
    let input = b"1\t\\101\\x42\\t\\\\N\n2\t\\N\n\\.\n";
    let expected = [(build_row(1, Some("AB\t\\N")), 1), (build_row(2, None), 1)];
    assert_eq!(decode_bytes(&CopyOptions::new(CopyFormat::Text), false, input).unwrap(), expected);
}

#[test]
fn refuses_a_header_in_another_order() {
    let options = CopyOptions { has_header: true, ..CopyOptions::new(CopyFormat::Csv) };
    assert_eq!(decode_bytes(&options, false, b"Dock,Remark\n1,2\n").unwrap(), [(build_row(1, Some("2")), 1)]);
    let error = decode_bytes(&options, false, b"Note, ID\n1,2\n").unwrap_err();
    assert!(error.message.contains("line 1: header has the columns"), "{error}");
}

#[test]
fn reads_dates_only_in_a_stated_or_evident_order() {
    let column = Column::new("day", ScalarType::Date);
    let decode_first_date = |is_day_first, text: &str| {
        let options = &CopyOptions { is_day_first, ..CopyOptions::new(CopyFormat::Csv) };
        let input = CopyInput {
            table_name: "docks",
            columns: vec![&column],
            key_flags: None,
            options,
            time_zone: TimeZone::UTC,
        };
        let rows = decode_rows(&input, text.as_bytes()).map_err(|error| error.message.clone())?;
        Ok::<_, String>(rows.iter().next().unwrap().0.get_datum(0).to_string())
    };
    assert_eq!(decode_first_date(Some(true), "01.02.2024\n2024-03-25\n").unwrap(), "2024-02-01");
    assert_eq!(decode_first_date(Some(false), "1/2/2024\n").unwrap(), "2024-01-02");
    assert_eq!(decode_first_date(None, "01/02/2024\n03/25/2024\n").unwrap(), "2024-01-02");
    assert!(decode_first_date(None, "2024-01-02\n01/02/2024\n").unwrap_err().contains("line 2, column \"day\""));
    assert!(decode_first_date(None, "25/03/2024\n").unwrap_err().contains("does not start with a month"));
}

#[test]
fn reads_deletes_with_all_columns_or_only_the_key() {
    let rows = decode_bytes(&CopyOptions::new(CopyFormat::Csv), true, b"U,1,a\nD,1,a\nD,2\n");
    let expected = [(build_row(1, Some("a")), 1), (build_row(1, None), -1), (build_row(2, None), -1)];
    assert_eq!(rows.unwrap(), expected);
}

#[test]
fn errors_name_the_line_the_column_and_the_cause() {
    let cases: [(&[u8], &str, &str); 8] = [
        (b"1,\"a\nb\"\nx,c\n", "line 3, column \"id\": invalid input syntax", ""),
        (b"1;a\n", "line 1, column \"note\": missing data", "DELIMITER ';'"),
        (b"id,note\n", "line 1, column \"id\": invalid input syntax", "HEADER"),
        (b"1,a\n2,b,c\n", "line 2: extra data", ""),
        (b"1,a\n2,5\" pipe\n", "line 2, column \"note\": unterminated", "doubled"),
        (b"1,a\n,b\n", "line 2, column \"id\": null value", ""),
        (b"1,a\n2,\xfc\n", "line 2: invalid byte sequence", "ENCODING"),
        (b"1,a\n2,b\r3,c\n", "line 2: line ending", "Quote"),
    ];
    for (input, expected_message, expected_hint) in cases {
        let error = decode_bytes(&CopyOptions::new(CopyFormat::Csv), false, input).unwrap_err();
        assert!(error.message.contains(expected_message), "{error}");
        assert!(error.hint.as_deref().unwrap_or("").contains(expected_hint), "{error:?}");
    }
}

proptest! {
    #[test]
    fn decoding_inverts_encoding(
        format in prop::sample::select(&FORMATS[..]),
        escape in prop::sample::select(&b"\"\\"[..]),
        notes in prop::collection::vec(prop::option::of("[aN.ü,\"\\\\\t\r\n\x08]{0,5}"), 0..5),
    ) {
        let options = CopyOptions { escape, ..CopyOptions::new(format) };
        let rows: Vec<Row> =
            (0..).zip(&notes).map(|(id, note)| build_row(id, note.as_deref())).collect();
        let decoded = decode_bytes(&options, false, &encode_rows(&options, &rows)).unwrap();
        prop_assert_eq!(decoded.into_iter().map(|(row, _)| row).collect::<Vec<_>>(), rows);
    }

    #[test]
    fn corrupt_input_loads_or_fails_with_a_line_number(
        format in prop::sample::select(&FORMATS[..]),
        is_changes: bool,
        edits in prop::collection::vec(
            (any::<prop::sample::Index>(), prop::sample::select(&b"\0\xff\xc3UD1x\\\".,\t\r\n"[..])),
            1..6,
        ),
    ) {
        let options = CopyOptions::new(format);
        let mut bytes = encode_rows(&options, &[build_row(1, Some("ü,\t\"")), build_row(2, None)]);
        for (index, byte) in edits {
            *index.get_mut(&mut bytes) = byte;
        }
        if let Err(error) = decode_bytes(&options, is_changes, &bytes) {
            prop_assert!(error.message.starts_with("COPY docks, line "));
        }
    }
}

#[test]
fn an_absent_or_truncated_header_is_refused() {
    let options = CopyOptions { has_header: true, ..CopyOptions::new(CopyFormat::Csv) };
    for (text, expected) in
        [("", "is empty"), ("\\.\n", "is empty"), ("i", "inside the header"), ("id,", "inside the header")]
    {
        let error = decode_bytes(&options, false, text.as_bytes()).unwrap_err();
        assert!(error.message.ends_with(expected), "{text:?}: {error:?}");
    }
    for text in ["id,note", "number,remark", "i\n", "\n"] {
        assert_eq!(decode_bytes(&options, false, text.as_bytes()), Ok(Vec::new()), "{text:?}");
    }
}

#[test]
fn an_empty_line_is_a_row_of_a_table_without_columns() {
    for format in [CopyFormat::Text, CopyFormat::Csv] {
        let options = CopyOptions::new(format);
        let input = build_input(&[], &options, false);
        let rows = decode_rows(&input, b"\n\n\\.\n").unwrap();
        assert_eq!(rows.iter().map(|(_, diff)| diff).sum::<i64>(), 2);
        assert_same_in_blocks(&input, b"\n\n", 1);
        for line in ["1\n", " \n", "\"\"\n", "\\N\n"] {
            assert_eq!(decode_rows(&input, line.as_bytes()).unwrap_err().state, SqlState::BAD_COPY_FILE_FORMAT);
        }
    }
}
