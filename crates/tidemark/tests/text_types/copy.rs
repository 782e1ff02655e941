//! `COPY FROM` loses and alters no row without an error.

use bytes::Bytes;
use futures::{SinkExt, TryStreamExt};
use tokio_postgres::{Client, Error};

use crate::common::{TestCluster, query_rows};
use crate::text_types::Servers;

async fn send_input(client: &Client, statement: &str, input: &[u8]) -> Result<u64, Error> {
    let mut sink = std::pin::pin!(client.copy_in(statement).await?);
    sink.send(Bytes::copy_from_slice(input)).await?;
    sink.finish().await
}

/// Returns the sorted rows that `input` loads into the empty `table`, or the SQLSTATE. The table stays empty.
async fn load_rows(client: &Client, table: &str, options: &str, input: &[u8]) -> Result<Vec<String>, String> {
    query_rows(client, "BEGIN").await;
    let result = match send_input(client, &format!("COPY {table} FROM STDIN ({options})"), input).await {
        Ok(_) => Ok(query_rows(client, &format!("SELECT * FROM {table} ORDER BY 1")).await),
        Err(error) => Err(error.code().unwrap_or_else(|| panic!("{options}: {error:?}")).code().to_owned()),
    };
    query_rows(client, "ROLLBACK").await;
    result
}

/// Asserts that both servers give the same rows or SQLSTATE, and returns whether `input` loads.
async fn compare_loads(servers: &Servers, table: &str, options: &str, input: &[u8]) -> bool {
    let expected = load_rows(&servers.postgres, table, options, input).await;
    let actual = load_rows(&servers.tidemark, table, options, input).await;
    assert_eq!(actual, expected, "{options}: {}", input.escape_ascii());
    actual.is_ok()
}

#[tokio::test]
async fn a_blank_header_does_not_replace_the_first_row() {
    let servers = Servers::start().await;
    servers.execute_on_both("CREATE TABLE docks (id int, site text)").await;
    for header in ["", " ", "\"\"", "\" \"", ",", "id,site", "Dock report"] {
        for line_end in ["\n", "\r\n", "\r"] {
            let input = [header, "1,north", "2,south", ""].join(line_end);
            for options in ["FORMAT csv, HEADER", "HEADER, DELIMITER ','"] {
                assert!(compare_loads(&servers, "docks", options, input.as_bytes()).await);
            }
        }
    }
    let rows = load_rows(&servers.tidemark, "docks", "FORMAT csv, HEADER", b"\n\nId,Site\n1,north\n\n").await;
    assert_eq!(rows.unwrap(), ["1|north"]);
}

#[tokio::test]
async fn a_value_is_not_skipped_as_a_blank_line_or_an_end_marker() {
    let servers = Servers::start().await;
    servers.execute_on_both("CREATE TABLE pairs (a text, b text)").await;
    servers.execute_on_both("CREATE TABLE notes (note text)").await;
    for input in ["a,b\n\"\"\nc,d\n", "a,b\n\"\n\"\n"] {
        assert!(!compare_loads(&servers, "pairs", "FORMAT csv", input.as_bytes()).await);
    }
    assert!(!compare_loads(&servers, "pairs", "FORMAT text", b"a\tb\n\\t\n").await);
    assert!(!compare_loads(&servers, "notes", "FORMAT text", b"a\\.b\n").await);
    for input in ["a\n\\. \n", "a\n\\.", "a\n\\.\n", "a\n\n \n\"\"\n"] {
        assert!(compare_loads(&servers, "notes", "FORMAT csv", input.as_bytes()).await);
    }
}

#[tokio::test]
async fn encodings_have_the_names_and_mappings_of_postgres() {
    let servers = Servers::start().await;
    servers.execute_on_both("CREATE TABLE notes (note text)").await;
    let function = "CREATE FUNCTION is_valid(code bytea, encoding name) RETURNS bool LANGUAGE plpgsql AS $$
        BEGIN RETURN convert_from(code, encoding) !~ '[\\ue000-\\uf8ff\\ufffd]';
        EXCEPTION WHEN OTHERS THEN RETURN false; END $$";
    query_rows(&servers.postgres, function).await;
    let single_byte_names = "LATIN1 iso-8859-1 LATIN2 LATIN3 LATIN4 LATIN5 LATIN6 LATIN7 LATIN8 LATIN9 LATIN10 \
        ISO_8859_5 ISO_8859_6 ISO_8859_7 ISO_8859_8 KOI8 KOI8U ALT WIN874 WIN1250 WIN Windows-1252 WIN1253 WIN1254 \
        WIN1255 WIN1256 WIN1257 WIN1258";
    let groups = [
        (single_byte_names, 0x80, 0xff),
        ("UNICODE utf-8 SQL_ASCII", 0xc280, 0xc3ff),
        ("EUC_JP EUC_KR UHC EUC_CN GBK GB18030 BIG5", 0xa100, 0xb1ff),
        ("SJIS", 0x8100, 0x89ff),
    ];
    for (names, first_code, last_code) in groups {
        for name in names.split_whitespace() {
            let query = format!(
                "SELECT string_agg(code || '\\x0a', '') FROM generate_series({first_code}, {last_code}) AS n,
                 decode(to_hex(n), 'hex') AS code WHERE n % 256 >= 64 AND is_valid(code, '{name}')"
            );
            let input: Vec<u8> = servers.postgres.query_one(&query, &[]).await.unwrap().get(0);
            assert!(compare_loads(&servers, "notes", &format!("FORMAT csv, ENCODING '{name}'"), &input).await);
        }
    }
    for (name, input) in [("WIN1252", b"a\x81"), ("EUC_JP", b"a\xa4"), ("UNICODE", b"a\xff"), ("LATIN1", b"a\0")] {
        assert!(!compare_loads(&servers, "notes", &format!("ENCODING '{name}'"), input).await);
    }
    let extensions = [
        ("BIG5", b"\x87\x40"),
        ("EUC_CN", b"\xa2\xa1"),
        ("EUC_JP", b"\xf9\xa1"),
        ("GBK", b"\xfe\x50"),
        ("WIN1255", b"a\xca"),
    ];
    for (name, input) in extensions {
        assert!(!compare_loads(&servers, "notes", &format!("ENCODING '{name}'"), input).await);
    }
    // These letters have the bytes of a UTF-16 byte order mark.
    assert!(compare_loads(&servers, "notes", "ENCODING 'WIN1251'", b"\xff\xfea\n").await);
}

#[tokio::test]
async fn the_date_order_applies_to_every_date_of_a_value() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE visits (moment timestamp, days date[])").await;
    for moment in [
        "01/02/2024 10:00",
        "UTC 01/02/2024 10:00",
        "Thu 10:00 1, 2, 2024",
        "1 Feb 24 10:00",
        "1.2.24 10:00 Atlantic/Jan_Mayen",
    ] {
        let input = format!("{moment}\t{{2024-01-05,03.04.2024,\"5/6/2024\"}}\n");
        let rows = load_rows(&client, "visits", "DATESTYLE 'DMY'", input.as_bytes()).await;
        assert_eq!(rows.unwrap(), ["2024-02-01 10:00:00|{2024-01-05,2024-04-03,2024-06-05}"]);
    }
    let ambiguous = load_rows(&client, "visits", "FORMAT text", b"\\N\t{03/04/2024}\n").await;
    assert_eq!(ambiguous.unwrap_err(), "22007");
}

#[tokio::test]
async fn an_exported_value_keeps_its_leading_byte_order_mark() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE notes (note text)").await;
    for options in ["FORMAT text", "FORMAT csv"] {
        let stream = client.copy_out(&format!("COPY (SELECT '\u{feff}a') TO STDOUT ({options})")).await.unwrap();
        let output = stream.try_collect::<Vec<Bytes>>().await.unwrap().concat();
        assert_eq!(load_rows(&client, "notes", options, &output).await.unwrap(), ["\u{feff}a"]);
    }
}

#[tokio::test]
async fn utf16_lines_that_end_at_their_first_zero_byte_are_refused() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE cities (name text)").await;
    let truncate_lines = |input: &[u8]| -> Vec<u8> {
        let lines = input.split_inclusive(|byte| *byte == b'\n');
        lines.flat_map(|line| line.iter().copied().take_while(|byte| *byte != 0)).collect()
    };
    for (encoding, encode_unit) in [("UTF16BE", u16::to_be_bytes as fn(u16) -> [u8; 2]), ("UTF16LE", u16::to_le_bytes)]
    {
        for (header, encoding) in [("\u{feff}name", "UTF8"), ("\u{feff}город", "UTF8"), ("name", encoding)] {
            let input: Vec<u8> = format!("{header}\nOslo\nРига\n").encode_utf16().flat_map(encode_unit).collect();
            let options = format!("FORMAT csv, HEADER, ENCODING '{encoding}'");
            assert_eq!(load_rows(&client, "cities", &options, &input).await.unwrap(), ["Oslo", "Рига"]);
            assert_eq!(load_rows(&client, "cities", &options, &truncate_lines(&input)).await, Err("22021".into()));
        }
        let unmarked_input: Vec<u8> = "name\nOslo\n".encode_utf16().flat_map(encode_unit).collect();
        let result = load_rows(&client, "cities", "FORMAT csv, HEADER", &truncate_lines(&unmarked_input)).await;
        assert_eq!(result, Err("22P04".into()));
    }
}
