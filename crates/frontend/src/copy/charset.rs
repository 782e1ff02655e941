//! The character encodings of `COPY` input, with PostgreSQL's names and mappings.
//!
//! `encoding_rs` implements the WHATWG Encoding Standard, whose labels have other meanings: there `unicode` is UTF-16
//! and `latin1` is Windows-1252. Only its mapping tables are used, with the corrections listed here.

use std::borrow::Cow;

use encoding_rs::{self as whatwg, Encoding};
use tidemark_repr::{SqlError, SqlResult, SqlState};

/// One character encoding.
#[derive(Clone, Copy, Debug)]
pub struct Charset {
    /// The canonical name.
    name: &'static str,
    mapping: &'static Encoding,
}

/// The names of each encoding, the canonical one first.
static CHARSETS: &[(&str, &Encoding)] = &[
    // PostgreSQL does not convert `SQL_ASCII`, and validates it in the encoding of the database.
    ("UTF8 UNICODE SQL_ASCII", whatwg::UTF_8),
    ("UTF16LE UTF16", whatwg::UTF_16LE),
    ("UTF16BE", whatwg::UTF_16BE),
    ("LATIN1 ISO88591", whatwg::WINDOWS_1252),
    ("LATIN2 ISO88592", whatwg::ISO_8859_2),
    ("LATIN3 ISO88593", whatwg::ISO_8859_3),
    ("LATIN4 ISO88594", whatwg::ISO_8859_4),
    ("LATIN5 ISO88599", whatwg::WINDOWS_1254),
    ("LATIN6 ISO885910", whatwg::ISO_8859_10),
    ("LATIN7 ISO885913", whatwg::ISO_8859_13),
    ("LATIN8 ISO885914", whatwg::ISO_8859_14),
    ("LATIN9 ISO885915", whatwg::ISO_8859_15),
    ("LATIN10 ISO885916", whatwg::ISO_8859_16),
    ("ISO_8859_5", whatwg::ISO_8859_5),
    ("ISO_8859_6", whatwg::ISO_8859_6),
    ("ISO_8859_7", whatwg::ISO_8859_7),
    ("ISO_8859_8", whatwg::ISO_8859_8),
    ("KOI8R KOI8", whatwg::KOI8_R),
    ("KOI8U", whatwg::KOI8_U),
    ("WIN866 ALT", whatwg::IBM866),
    ("WIN874", whatwg::WINDOWS_874),
    ("WIN1250", whatwg::WINDOWS_1250),
    ("WIN1251 WIN", whatwg::WINDOWS_1251),
    ("WIN1252", whatwg::WINDOWS_1252),
    ("WIN1253", whatwg::WINDOWS_1253),
    ("WIN1254", whatwg::WINDOWS_1254),
    ("WIN1255", whatwg::WINDOWS_1255),
    ("WIN1256", whatwg::WINDOWS_1256),
    ("WIN1257", whatwg::WINDOWS_1257),
    ("WIN1258 ABC TCVN TCVN5712 VSCII", whatwg::WINDOWS_1258),
    ("EUC_JP", whatwg::EUC_JP),
    ("SJIS SHIFTJIS MSKANJI WIN932", whatwg::SHIFT_JIS),
    ("EUC_KR", whatwg::EUC_KR),
    ("UHC WIN949", whatwg::EUC_KR),
    ("EUC_CN", whatwg::GBK),
    ("GBK WIN936", whatwg::GBK),
    ("GB18030", whatwg::GB18030),
    ("BIG5 WIN950", whatwg::BIG5),
];

/// PostgreSQL's encodings for which `encoding_rs` has no mapping, by their normalized names.
const UNSUPPORTED_NAMES: [&str; 5] = ["EUCJIS2004", "SHIFTJIS2004", "EUCTW", "JOHAB", "MULEINTERNAL"];

/// Ignores case and punctuation, and spells the prefix of a code page as `WIN`.
fn normalize_name(name: &str) -> String {
    let name: String = name.to_ascii_uppercase().chars().filter(char::is_ascii_alphanumeric).collect();
    match name.strip_prefix("WINDOWS").or_else(|| name.strip_prefix("CP")) {
        Some(code_page) if !code_page.is_empty() => format!("WIN{code_page}"),
        _ => name,
    }
}

/// Input that cannot be decoded.
pub struct DecodeError {
    /// The number of lines before the faulty one.
    pub preceding_line_count: u64,
    pub cause: SqlError,
}

impl DecodeError {
    fn new(decoded_prefix: &str, state: SqlState, message: String) -> Self {
        let hint = "Name the file's encoding, for example WITH (ENCODING 'WIN1252').";
        Self {
            preceding_line_count: decoded_prefix.matches('\n').count() as u64,
            cause: SqlError::new(state, message).with_hint(hint),
        }
    }
}

impl Charset {
    /// Returns the encoding with the given `name`.
    pub fn resolve_name(name: &str) -> SqlResult<Self> {
        let normalized = normalize_name(name);
        let has_name = |names: &str| names.split(' ').any(|candidate| normalize_name(candidate) == normalized);
        match CHARSETS.iter().find(|(names, _)| has_name(names)) {
            Some(&(names, mapping)) => Ok(Self { name: names.split(' ').next().unwrap_or(names), mapping }),
            None if UNSUPPORTED_NAMES.contains(&normalized.as_str()) => {
                Err(SqlError::unsupported(format_args!("COPY encoding \"{name}\"")))
            }
            None => Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("invalid encoding name \"{name}\""))),
        }
    }

    /// Returns whether text needs no conversion.
    pub fn is_utf8(self) -> bool {
        self.mapping == whatwg::UTF_8
    }

    /// Returns whether the input that starts with `bytes` is UTF-16, in which the byte 0x0A need not be a line feed.
    pub fn is_utf16(self, bytes: &[u8]) -> bool {
        let mapping = Encoding::for_bom(bytes).map_or(self.mapping, |(mapping, _)| mapping);
        [mapping, self.mapping].iter().any(|mapping| [whatwg::UTF_16LE, whatwg::UTF_16BE].contains(mapping))
    }

    /// Decodes `bytes`. Among the Unicode encodings, a byte order mark selects one and is removed.
    pub fn decode_text(self, bytes: &[u8]) -> Result<Cow<'_, str>, DecodeError> {
        let text = match [whatwg::UTF_8, whatwg::UTF_16LE, whatwg::UTF_16BE].contains(&self.mapping) {
            true => self.decode_unicode(bytes)?,
            false => self.decode_legacy(bytes)?.into(),
        };
        match memchr::memchr(0, text.as_bytes()) {
            Some(index) => Err(self.report_invalid_sequence(&text[..index])),
            None => Ok(text),
        }
    }

    fn report_invalid_sequence(self, decoded_prefix: &str) -> DecodeError {
        let message = format!("invalid byte sequence for encoding \"{}\"", self.name);
        DecodeError::new(decoded_prefix, SqlState::CHARACTER_NOT_IN_REPERTOIRE, message)
    }

    fn decode_unicode(self, bytes: &[u8]) -> Result<Cow<'_, str>, DecodeError> {
        let (text, mapping, has_errors) = self.mapping.decode(bytes);
        // Every line ending of UTF-16 has a zero byte, so input without one may be any prefix of its lines.
        if mapping != whatwg::UTF_8 && !bytes.contains(&0) {
            let message = "the UTF-16 input has no line ending or delimiter, so it is empty or truncated";
            let hint = "psql's \\copy truncates each line at its first zero byte. Convert the file to UTF-8.";
            let cause = SqlError::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message).with_hint(hint);
            return Err(DecodeError { preceding_line_count: 0, cause });
        }
        if has_errors {
            let decoded_prefix = text.split(char::REPLACEMENT_CHARACTER).next().unwrap_or("");
            return Err(Self { name: mapping.name(), mapping }.report_invalid_sequence(decoded_prefix));
        }
        Ok(text)
    }

    fn decode_legacy(self, mut bytes: &[u8]) -> Result<String, DecodeError> {
        if bytes.starts_with(super::BYTE_ORDER_MARK) {
            let message = format!("the input has a UTF-8 byte order mark, but its ENCODING is \"{}\"", self.name);
            return Err(DecodeError::new("", SqlState::CHARACTER_NOT_IN_REPERTOIRE, message));
        }
        let mut text = String::with_capacity(bytes.len());
        while let Some(&first_byte) = bytes.first() {
            if first_byte.is_ascii() {
                text.push(first_byte.into());
                bytes = &bytes[1..];
                continue;
            }
            let length = self.measure_character(bytes);
            let sequence = bytes.split_off(..length).ok_or_else(|| self.report_invalid_sequence(&text))?;
            let Some(character) = self.decode_character(sequence) else {
                let digits = tidemark_repr::encode_hex(sequence);
                let message =
                    format!("byte sequence 0x{digits} in encoding \"{}\" has no equivalent in UTF8", self.name);
                return Err(DecodeError::new(&text, SqlState::UNTRANSLATABLE_CHARACTER, message));
            };
            text.push(character);
        }
        Ok(text)
    }

    /// Returns the length of the first character of `bytes`, which is not ASCII.
    fn measure_character(self, bytes: &[u8]) -> usize {
        match (self.name, bytes) {
            _ if self.mapping.is_single_byte() => 1,
            ("SJIS", [0xa1..=0xdf, ..]) => 1,
            ("EUC_JP", [0x8f, ..]) => 3,
            ("GB18030", [_, b'0'..=b'9', ..]) => 4,
            _ => 2,
        }
    }

    fn decode_character(self, sequence: &[u8]) -> Option<char> {
        let is_iso_8859 = self.name.starts_with("LATIN") || self.name.starts_with("ISO_8859");
        match (self.name, sequence) {
            // ISO 8859 has control characters where its Windows supersets have printable ones.
            (_, &[byte @ ..0xa0]) if is_iso_8859 => return Some(byte.into()),
            // EUC lacks the extensions of UHC and GBK.
            ("EUC_KR" | "EUC_CN", [..0xa1, _] | [_, ..0xa1]) => return None,
            _ => {}
        }
        let code = sequence.iter().fold(0, |code, byte| code << 8 | u32::from(*byte));
        if self.is_vendor_extension(code) {
            return None;
        }
        if let Some((_, character)) = self.list_corrections().iter().find(|correction| correction.0 == code) {
            return char::from_u32(*character);
        }
        let decoded = self.mapping.decode_without_bom_handling_and_without_replacement(sequence)?;
        let character: char = decoded.parse().ok()?;
        // WHATWG maps unassigned codes to control and private use characters. GB18030 does encode all of Unicode.
        let is_unassigned = matches!(character, '\u{80}'..='\u{9f}' | '\u{e000}'..='\u{f8ff}');
        (!is_unassigned || self.name == "GB18030").then_some(character)
    }

    /// Returns whether WHATWG maps `code`, and PostgreSQL has no character for it or that of another variant.
    #[rustfmt::skip]
    fn is_vendor_extension(self, code: u32) -> bool {
        matches!(
            (self.name, code),
            ("BIG5", ..0xa140 | 0xa15a | 0xa1c3 | 0xa1c5 | 0xa1fe | 0xa240 | 0xa2cc | 0xa2ce | 0xa3c0..=0xa3e1 | 0xc6a1..=0xc8ff | 0xf9dd..)
                | ("EUC_CN", 0xa2a1..=0xa2aa | 0xa2e3 | 0xa6d9..=0xa6f5 | 0xa8bb..=0xa8c0)
                | ("EUC_JP", 0xf9a1..=0xfcfe | 0x8fa2b7)
                | ("GBK", 0xa2e3 | 0xa3a0 | 0xa6d9..=0xa6df | 0xa6ec | 0xa6ed | 0xa6f3 | 0xa8bc | 0xa8bf | 0xa989..=0xa995 | 0xfe50..)
                | ("WIN1255", 0xca)
        )
    }

    /// Lists the codes that PostgreSQL maps to another code point than WHATWG does.
    #[rustfmt::skip]
    fn list_corrections(self) -> &'static [(u32, u32)] {
        match self.name {
            "KOI8U" => &[(0xae, 0x255d), (0xbe, 0x256c)],
            "EUC_JP" => &[(0x8fa2c3, 0xffe4)],
            "EUC_KR" | "UHC" => &[(0xa2e8, 0x327e)],
            "EUC_CN" => &[(0xa1a4, 0x30fb), (0xa1aa, 0x2015)],
            "BIG5" => &[
                (0xa145, 0x2022), (0xa14e, 0xff64), (0xa1c2, 0x203e), (0xa1e3, 0x223c), (0xa1f2, 0x2641), (0xa1f3, 0x2609),
                (0xa241, 0xff0f), (0xa242, 0xff3c), (0xa244, 0xa5), (0xa246, 0xa2), (0xa247, 0xa3),
            ],
            // PostgreSQL 15 implements the edition of 2000.
            "GB18030" => &[
                (0xa3a0, 0xe5e5), (0xa6d9, 0xe78d), (0xa6da, 0xe78e), (0xa6db, 0xe78f), (0xa6dc, 0xe790), (0xa6dd, 0xe791),
                (0xa6de, 0xe792), (0xa6df, 0xe793), (0xa6ec, 0xe794), (0xa6ed, 0xe795), (0xa6f3, 0xe796), (0xa8bc, 0xe7c7),
                (0xfe59, 0xe81e), (0xfe61, 0xe826), (0xfe66, 0xe82b), (0xfe67, 0xe82c), (0xfe6d, 0xe832), (0xfe7e, 0xe843),
                (0xfe90, 0xe854), (0xfea0, 0xe864), (0x8135f437, 0x1e3f),
            ],
            _ => &[],
        }
    }
}
