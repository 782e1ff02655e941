//! Scans text eight bytes at a time.
//!
//! Most fields have a few bytes, and their lengths vary from row to row. A loop over their bytes ends in a mispredicted
//! branch, and `memchr` costs a call and finds at most three different bytes.

use tidemark_repr::short_bytes::load_word;

const WORD_BYTES: usize = size_of::<u64>();

const fn repeat_byte(byte: u8) -> u64 {
    u64::from_le_bytes([byte; WORD_BYTES])
}

/// Returns the index of the first of `bytes` that is one of `needles`, or the length of `bytes`.
#[inline(always)]
pub(super) fn find_first_of(bytes: &[u8], needles: [u8; 4]) -> usize {
    let mut start = 0;
    while start < bytes.len() {
        let word = load_word(&bytes[start..]);
        // Subtracting 1 sets the high bit of a zero byte. Its borrow can mark later bytes, but no earlier one.
        let mark_zero_bytes = |word: u64| word.wrapping_sub(repeat_byte(1)) & !word & repeat_byte(0x80);
        let marks = needles.into_iter().fold(0, |marks, needle| marks | mark_zero_bytes(word ^ repeat_byte(needle)));
        if marks != 0 {
            return bytes.len().min(start + marks.trailing_zeros() as usize / 8);
        }
        start += WORD_BYTES;
    }
    bytes.len()
}

/// Parses 1 to 8 decimal digits.
#[inline(always)]
fn parse_word(digits: &[u8]) -> Option<i64> {
    // The shift fills the word with leading zeros.
    let values = (load_word(digits) ^ repeat_byte(b'0')) << (8 * (WORD_BYTES - digits.len()));
    let has_other_byte = (values | values.wrapping_add(repeat_byte(6))) & repeat_byte(0xf0) != 0;
    // Each step combines neighbours, of which the lower one is the more significant.
    let pairs = values.wrapping_mul(10).wrapping_add(values >> 8) & 0x00ff_00ff_00ff_00ff;
    let quadruples = pairs.wrapping_mul(100).wrapping_add(pairs >> 16) & 0x0000_ffff_0000_ffff;
    let number = quadruples.wrapping_mul(10_000).wrapping_add(quadruples >> 32) as u32;
    (!has_other_byte).then_some(number.into())
}

/// Parses an optional minus sign and 1 to 16 digits. Other text may still be a valid integer.
#[inline(always)]
pub(super) fn parse_plain_integer(text: &str) -> Option<i64> {
    let (sign, digits) = match text.as_bytes() {
        [b'-', digits @ ..] => (-1, digits),
        digits => (1, digits),
    };
    let magnitude = match digits.len() {
        1..=8 => parse_word(digits)?,
        length @ 9..=16 => parse_word(&digits[..length - 8])? * 100_000_000 + parse_word(&digits[length - 8..])?,
        _ => return None,
    };
    Some(sign * magnitude)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_byte_at_every_position_agrees_with_the_standard_library() {
        let needles = [b'\t', b'\\', b'\n', b'\r'];
        for length in 1..=18 {
            for (position, byte) in (0..length).flat_map(|position| (0..=u8::MAX).map(move |byte| (position, byte))) {
                let mut bytes = b"908172635499887766"[..length].to_vec();
                bytes[position] = byte;
                assert_eq!(find_first_of(&bytes, needles), if needles.contains(&byte) { position } else { length });
                let text = String::from_utf8_lossy(&bytes);
                let is_plain = byte != b'+' && text.trim_start_matches('-').len() <= 16;
                assert_eq!(parse_plain_integer(&text), text.parse().ok().filter(|_| is_plain), "{text:?}");
            }
        }
        assert_eq!((find_first_of(b"", needles), parse_plain_integer("")), (0, None));
    }
}
