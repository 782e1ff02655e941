//! Character classes and case pairs, as PostgreSQL has them in the `C.UTF-8` locale of glibc.

use std::sync::{Arc, LazyLock};

use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, Hir, HirKind};

use crate::builtin::string::change_case;

/// The members of each class, in the syntax of `regex-syntax`. Digits beyond ASCII count as letters.
const DEFINITIONS: [(&str, &str); 14] = [
    ("word", r"[\p{Alphabetic}\d_]"),
    ("space", r"[\s--[\x85\xa0\u2007\u202f]]"),
    ("digit", "[0-9]"),
    ("xdigit", "[0-9A-Fa-f]"),
    ("alpha", r"[\p{Alphabetic}\d--0-9]"),
    ("alnum", r"[\p{Alphabetic}\d]"),
    ("upper", r"[\p{Uppercase}\p{Lt}]"),
    ("lower", r"[\p{Lowercase}\u01c5\u01c8\u01cb\u01f2]"),
    ("blank", r"[ \t]"),
    ("cntrl", r"\p{Cc}"),
    ("ascii", r"[\x00-\x7f]"),
    ("print", r"[\p{Assigned}--[\p{Cc}\u2028\u2029]]"),
    ("graph", r"[\p{Assigned}--[\p{Cc}\s--[\xa0\u2007\u202f]]]"),
    ("punct", r"[\p{Assigned}--[\p{Cc}\p{Alphabetic}\d\s--[\xa0\u2007\u202f]]]"),
];
const WORD_INDEX: usize = 0;
const SPACE_INDEX: usize = 1;

/// Each class of [`DEFINITIONS`] and its complement.
static CLASSES: LazyLock<[[Arc<ClassUnicode>; 2]; DEFINITIONS.len()]> = LazyLock::new(|| {
    DEFINITIONS.map(|(name, members)| {
        let Ok(HirKind::Class(Class::Unicode(class))) = regex_syntax::parse(members).map(Hir::into_kind) else {
            panic!("malformed definition of the character class {name}");
        };
        let mut complement = class.clone();
        complement.negate();
        [class.into(), complement.into()]
    })
});

/// Each character with its other case, in ascending order. Only the first two planes have cased characters.
static CASE_PAIRS: LazyLock<Vec<(char, char)>> = LazyLock::new(|| {
    let list_pairs = |character| [false, true].map(|is_upper| (character, change_case(character, is_upper)));
    ('\0'..'\u{20000}').flat_map(list_pairs).filter(|(character, other)| character != other).collect()
});

pub(super) fn find_named_class(name: &str, is_negated: bool) -> Option<Arc<ClassUnicode>> {
    let index = DEFINITIONS.iter().position(|definition| definition.0 == name)?;
    Some(CLASSES[index][usize::from(is_negated)].clone())
}

/// Returns the characters from `start` through `end`.
pub(super) fn build_range(start: char, end: char, ignores_case: bool) -> ClassUnicode {
    let pairs = if ignores_case { &CASE_PAIRS[CASE_PAIRS.partition_point(|pair| pair.0 < start)..] } else { &[] };
    let others = pairs.iter().take_while(|pair| pair.0 <= end).map(|pair| ClassUnicodeRange::new(pair.1, pair.1));
    ClassUnicode::new(others.chain([ClassUnicodeRange::new(start, end)]))
}

pub(super) fn contains_character(class: &ClassUnicode, character: char) -> bool {
    let ranges = class.ranges();
    ranges.get(ranges.partition_point(|range| range.end() < character)).is_some_and(|range| range.start() <= character)
}

pub(crate) fn is_word_character(character: char) -> bool {
    contains_character(&CLASSES[WORD_INDEX][0], character)
}

pub(super) fn is_space(character: char) -> bool {
    contains_character(&CLASSES[SPACE_INDEX][0], character)
}
