//! Copies and comparisons of byte strings that are usually shorter than 32 bytes.
//!
//! Keys and projected rows are that short. For them a call of `memcpy` or `memcmp` costs several times the work, and
//! its vector loads wait for the narrow stores that have just built the string. Two overlapping words cover each class
//! of lengths.

use std::cmp::Ordering;
use std::mem::MaybeUninit;

/// Returns the first and the last `N` of `bytes`, which has at least `N`.
#[inline(always)]
fn get_ends<const N: usize>(bytes: &[u8]) -> ([u8; N], [u8; N]) {
    let (first, last) = bytes.first_chunk().zip(bytes.last_chunk()).expect("the caller has checked the length");
    (*first, *last)
}

#[inline(always)]
fn copy_ends<const N: usize>(source: &[u8], target: &mut [MaybeUninit<u8>]) {
    let (first, last) = get_ends::<N>(source);
    target[..N].write_copy_of_slice(&first);
    target[source.len() - N..].write_copy_of_slice(&last);
}

/// Like `output.extend_from_slice(bytes)`.
#[inline(always)]
pub fn append_bytes(bytes: &[u8], output: &mut Vec<u8>) {
    let length = bytes.len();
    output.reserve(length);
    let end = output.len() + length;
    let target = &mut output.spare_capacity_mut()[..length];
    write_bytes(bytes, target);
    // SAFETY: each arm has initialized all of `target`, which extends from the old length to `end`.
    unsafe { output.set_len(end) };
}

/// Like `left == right`.
#[inline(always)]
pub fn are_bytes_equal(left: &[u8], right: &[u8]) -> bool {
    left.len() == right.len()
        && match left.len() {
            8..=16 => get_ends::<8>(left) == get_ends::<8>(right),
            17..=32 => get_ends::<16>(left) == get_ends::<16>(right),
            0..=7 => load_word(left) == load_word(right),
            _ => left == right,
        }
}

/// Like `left.cmp(right)`.
#[inline]
pub fn compare_bytes(left: &[u8], right: &[u8]) -> Ordering {
    extract_prefix(left).cmp(&extract_prefix(right)).then_with(|| left.cmp(right))
}

/// Returns the first 8 of `bytes`, padded with zeros. Unequal prefixes are ordered like their strings.
#[inline(always)]
pub fn extract_prefix(bytes: &[u8]) -> u64 {
    load_word(bytes).swap_bytes()
}

/// Returns the first 8 of `bytes`, padded with zeros, as a little-endian number.
#[inline(always)]
pub fn load_word(bytes: &[u8]) -> u64 {
    let length = bytes.len();
    match length {
        8.. => u64::from_le_bytes(get_ends(bytes).0),
        4..=7 => {
            let (first, last) = get_ends(bytes);
            u64::from(u32::from_le_bytes(first)) | u64::from(u32::from_le_bytes(last)) << (8 * (length - 4))
        }
        1..=3 => {
            let load_byte = |index: usize| u64::from(bytes[index]) << (8 * index);
            load_byte(0) | load_byte(length / 2) | load_byte(length - 1)
        }
        0 => 0,
    }
}

/// Like [`slice::copy_from_slice`], without a call for up to 32 bytes.
#[inline(always)]
pub fn copy_bytes(bytes: &[u8], target: &mut [u8]) {
    assert!(bytes.len() == target.len(), "the lengths of bytes and target differ");
    // SAFETY: the two element types have one layout, and `write_bytes` writes only initialized bytes.
    write_bytes(bytes, unsafe { &mut *(std::ptr::from_mut(target) as *mut [MaybeUninit<u8>]) });
}

/// Initializes all of `target`, which has the length of `bytes`.
#[inline(always)]
fn write_bytes(bytes: &[u8], target: &mut [MaybeUninit<u8>]) {
    let length = bytes.len();
    match length {
        8..=16 => copy_ends::<8>(bytes, target),
        17..=32 => copy_ends::<16>(bytes, target),
        4..=7 => copy_ends::<4>(bytes, target),
        1..=3 => [0, length / 2, length - 1].into_iter().for_each(|index| _ = target[index].write(bytes[index])),
        0 => {}
        _ => _ = target.write_copy_of_slice(bytes),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Key;

    #[test]
    fn every_length_and_position_of_a_difference_agrees_with_slices() {
        let mut strings = Vec::new();
        for length in 0..40 {
            strings.extend([vec![0; length], Vec::from_iter(1..=length as u8)]);
            strings.extend(
                (0..length).map(|position| Vec::from_iter((0..length).map(|index| 200 * u8::from(index == position)))),
            );
        }
        for left in &strings {
            assert_eq!(Key::from_bytes(left).as_bytes(), left);
            for right in &strings {
                let mut concatenation = left.clone();
                append_bytes(right, &mut concatenation);
                assert_eq!(concatenation, [&left[..], right].concat());
                let (expected, keys) =
                    ((left == right, left.cmp(right)), [left, right].map(|bytes| Key::from_bytes(bytes)));
                assert_eq!((are_bytes_equal(left, right), compare_bytes(left, right)), expected);
                assert_eq!((keys[0] == keys[1], keys[0].cmp(&keys[1])), expected);
            }
        }
    }
}
