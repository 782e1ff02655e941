//! The tokens of format templates.

use tidemark_repr::memory::check_growth;

use tidemark_repr::SqlError;

/// The patterns of date and time templates. A pattern precedes its own prefixes.
#[rustfmt::skip]
const TIME_PATTERNS: &[&str] = &[
    "YYYY", "MM", "DAY", "DY", "DDD", "DD", "D", "HH24", "HH12", "HH", "MI", "SSSSS", "SSSS", "SS", "MS", "US", "MONTH",
    "MON", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6", "AM", "PM", "A.M.", "P.M.", "Y,YYY", "YYY", "YY", "Y", "IYYY", "IYY",
    "IY", "IW", "IDDD", "ID", "I", "BC", "AD", "B.C.", "A.D.", "WW", "W", "CC", "J", "Q", "RM", "TZH", "TZM", "TZ", "OF",
    "FX",
];
const NUMBER_PATTERNS: &[&str] =
    &["9", "0", ",", ".", "B", "C", "D", "EEEE", "FM", "G", "L", "MI", "PL", "PR", "RN", "SG", "SP", "S", "TH", "V"];

pub(super) const ROMAN_MONTHS: [&str; 12] = ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];

#[derive(Clone, Copy)]
pub(super) enum Token<'a> {
    Literal { character: char, is_quoted: bool },
    Field(Field<'a>),
}

#[derive(Clone, Copy, Default)]
pub(super) struct Field<'a> {
    /// The pattern in upper case.
    pub pattern: &'static str,
    /// The pattern as written, whose case selects the case of names.
    pub spelling: &'a str,
    /// The prefix `FM`, which suppresses padding.
    pub is_fill_mode: bool,
    /// The prefix `TM`, which selects the locale's names. Those are not padded.
    pub is_translated: bool,
    /// The suffix `TH` or `th`.
    pub ordinal_spelling: Option<&'a str>,
}

pub(super) fn strip_keyword<'a>(text: &'a str, keyword: &str) -> Option<(&'a str, &'a str)> {
    text.split_at_checked(keyword.len()).filter(|(head, _)| head.eq_ignore_ascii_case(keyword))
}

fn take_affix(template: &mut &str, affixes: &[&'static str]) -> Option<&'static str> {
    let affix = affixes.iter().find(|affix| template.starts_with(**affix))?;
    *template = &template[affix.len()..];
    Some(affix)
}

fn take_field<'a>(template: &mut &'a str, patterns: &[&'static str]) -> Option<Field<'a>> {
    let field = patterns.iter().find_map(|&pattern| {
        let (spelling, _) = strip_keyword(template, pattern)?;
        let is_name = matches!(spelling, "Month" | "Mon" | "Day" | "Dy");
        let is_uniform = spelling == pattern || !spelling.bytes().any(|byte| byte.is_ascii_uppercase());
        (is_name || is_uniform).then_some(Field { pattern, spelling, ..Field::default() })
    })?;
    *template = &template[field.pattern.len()..];
    Some(field)
}

/// Consumes one character or one quoted text. A backslash escapes any character in quotes, and only a quote
/// outside them.
fn take_literals(template: &mut &str, tokens: &mut Vec<Token<'_>>) {
    let mut characters = template.chars();
    match characters.next() {
        Some('"') => loop {
            let character = match characters.next() {
                None | Some('"') => break,
                Some('\\') => characters.next().unwrap_or('\\'),
                Some(other) => other,
            };
            check_growth(size_of_val(&tokens[..]));
            tokens.push(Token::Literal { character, is_quoted: true });
        },
        first => {
            let character = if template.starts_with("\\\"") { characters.next() } else { first };
            tokens.extend(character.map(|character| Token::Literal { character, is_quoted: false }));
        }
    }
    *template = characters.as_str();
}

pub(super) fn split_time_template(mut template: &str) -> Vec<Token<'_>> {
    let mut tokens = Vec::new();
    while !template.is_empty() {
        check_growth(size_of_val(&tokens[..]));
        let prefix = take_affix(&mut template, &["FM", "fm", "TM", "tm"]);
        match take_field(&mut template, TIME_PATTERNS) {
            Some(field) => tokens.push(Token::Field(Field {
                is_fill_mode: matches!(prefix, Some("FM" | "fm")),
                is_translated: matches!(prefix, Some("TM" | "tm")),
                // PostgreSQL accepts and ignores the suffix `SP`.
                ordinal_spelling: take_affix(&mut template, &["TH", "th", "SP"]).filter(|suffix| *suffix != "SP"),
                ..field
            })),
            None => take_literals(&mut template, &mut tokens),
        }
    }
    tokens
}

pub(super) fn split_number_template(mut template: &str) -> Vec<Token<'_>> {
    let mut tokens = Vec::new();
    while !template.is_empty() {
        check_growth(size_of_val(&tokens[..]));
        match take_field(&mut template, NUMBER_PATTERNS) {
            Some(field) => tokens.push(Token::Field(field)),
            None => take_literals(&mut template, &mut tokens),
        }
    }
    tokens
}

/// Returns the English ordinal suffix of `digits`, in the case of `spelling`.
pub(super) fn format_ordinal_suffix(digits: &str, spelling: &str) -> String {
    let suffix = match digits.as_bytes() {
        [.., b'1', _] => "th",
        [.., b'1'] => "st",
        [.., b'2'] => "nd",
        [.., b'3'] => "rd",
        _ => "th",
    };
    if spelling == "TH" { suffix.to_ascii_uppercase() } else { suffix.to_owned() }
}

pub(super) fn report_unsupported_pattern(pattern: &str, usage: &str) -> SqlError {
    SqlError::unsupported(format!("the format pattern \"{pattern}\" {usage}"))
}
