//! The normalization of passwords, as libpq does it.
//!
//! RFC 4013 checks the normalized text for prohibited characters. PostgreSQL checks the text before normalization, and
//! uses a password that fails as it is. A verifier must be derived in the way of the clients that prove it.

use std::borrow::Cow;

use stringprep::tables;
use unicode_normalization::UnicodeNormalization;

/// The classes of characters that make a password be used as it is.
const PROHIBITED_CLASSES: [fn(char) -> bool; 9] = [
    tables::ascii_control_character,
    tables::non_ascii_control_character,
    tables::private_use,
    tables::non_character_code_point,
    tables::inappropriate_for_plain_text,
    tables::inappropriate_for_canonical_representation,
    tables::change_display_properties_or_deprecated,
    tables::tagging_character,
    tables::unassigned_code_point,
];

/// Returns the text that SCRAM hashes for `password`.
pub fn normalize_password(password: &str) -> Cow<'_, str> {
    let mut mapped = password.replace(tables::non_ascii_space_character, " ");
    mapped.retain(|character| !tables::commonly_mapped_to_nothing(character));
    let has_prohibited_character = PROHIBITED_CLASSES.into_iter().any(|is_in_class| mapped.contains(is_in_class));
    if mapped.is_empty() || has_prohibited_character || has_mixed_directions(&mapped) {
        return Cow::Borrowed(password);
    }
    Cow::Owned(mapped.nfkc().collect())
}

/// Text with a right-to-left character must start and end with one, and have no left-to-right character.
fn has_mixed_directions(text: &str) -> bool {
    let is_enclosed = text.starts_with(tables::bidi_r_or_al) && text.ends_with(tables::bidi_r_or_al);
    text.contains(tables::bidi_r_or_al) && (!is_enclosed || text.contains(tables::bidi_l))
}
