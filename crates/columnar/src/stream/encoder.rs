//! Writes chunks.

use std::convert::identity;

use serde::Serialize;
use tidemark_repr::short_bytes::append_bytes;
use tidemark_repr::{Diff, SqlError};

use super::{HAS_MISSING_ROWS, HAS_NULLS, get_scale, list_types};
use crate::column_type::Layout;
use crate::{Bitmap, Column, ColumnBatch, Selection};

/// The reusable scratch space for encoding chunks.
#[derive(Debug, Default)]
pub struct ChunkEncoder {
    gathered: Vec<i64>,
}

impl ChunkEncoder {
    /// Appends to `output` a chunk with the selected rows of `batch`, and with `errors`. The caller distributes
    /// [`ColumnBatch::get_errors`] among its chunks, so that each error is sent once.
    pub fn encode_chunk(
        &mut self,
        batch: &ColumnBatch,
        selection: Selection<'_>,
        errors: &[(SqlError, Diff)],
        output: &mut Vec<u8>,
    ) {
        let start = output.len();
        write_value(&(selection.len(), batch.get_columns().len(), errors.len()), output);
        self.write_selected(batch.get_diffs(), selection, output);
        batch.get_columns().iter().for_each(|column| self.write_column(column, selection, output));
        errors.iter().for_each(|error| write_value(error, output));
        let checksum = crc32fast::hash(&output[start..]);
        output.extend(checksum.to_le_bytes());
    }

    fn write_column(&mut self, column: &Column, selection: Selection<'_>, output: &mut Vec<u8>) {
        let (layout, scale) = (column.get_type().get_layout(), get_scale(column.get_type()));
        let tag = list_types(scale.unwrap_or(0)).iter().position(|entry| *entry == column.get_type());
        let tag_offset = output.len();
        output.push(tag.expect("every column type has a tag") as u8);
        output.extend(scale);
        // An encoded NULL has its own byte.
        if layout != Layout::Encoded && !column.nulls.is_empty() {
            output[tag_offset] |= HAS_NULLS;
            write_bitmap(&column.nulls, selection, output);
        }
        if !column.missing.is_empty() {
            output[tag_offset] |= HAS_MISSING_ROWS;
            write_bitmap(&column.missing, selection, output);
        }
        match (layout, selection) {
            (Layout::Null, _) => {}
            (Layout::Fixed64, _) => self.write_selected(&column.words, selection, output),
            (Layout::Fixed128, _) => (0..2).for_each(|half| {
                self.gathered.clear();
                self.gathered.extend(selection.iter().map(|row| column.words[2 * row + half]));
                write_array(&self.gathered, output);
            }),
            (Layout::Encoded, Selection::Range { start, end }) => {
                append_bytes(column.slice_encoded(start, end).as_bytes(), output);
            }
            (Layout::Encoded, Selection::Indexes(_)) => {
                selection.iter().for_each(|row| append_bytes(column.get_encoded(row).as_bytes(), output));
            }
        }
    }

    #[inline]
    fn write_selected(&mut self, words: &[i64], selection: Selection<'_>, output: &mut Vec<u8>) {
        if let Selection::Range { start, end } = selection {
            return write_array(&words[start..end], output);
        }
        self.gathered.clear();
        selection.map_values(words, &mut self.gathered, identity);
        write_array(&self.gathered, output);
    }
}

#[inline]
fn write_value(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::to_io(value, output).expect("integers and errors are serializable, and writing to a vector succeeds");
}

fn write_bitmap(bitmap: &Bitmap, selection: Selection<'_>, output: &mut Vec<u8>) {
    let start = output.len();
    output.resize(start + selection.len().div_ceil(8), 0);
    bitmap.visit_selected(selection, |position| output[start + position / 8] |= 1 << (position % 8));
}

fn write_array(words: &[i64], output: &mut Vec<u8>) {
    let Some((&first, others)) = words.split_first() else { return };
    if others.is_empty() {
        return write_value(&first, output);
    }
    let (minimum, maximum) =
        others.iter().fold((first, first), |(minimum, maximum), word| (minimum.min(*word), maximum.max(*word)));
    let width = (u64::BITS - maximum.abs_diff(minimum).leading_zeros()).div_ceil(8) as u8;
    write_value(&(minimum, width), output);
    if width > 0 {
        dispatch_width!(width, pack_words(words, minimum, output));
    }
}

fn pack_words<const WIDTH: usize>(words: &[i64], minimum: i64, output: &mut Vec<u8>) {
    let start = output.len();
    output.resize(start + words.len() * WIDTH, 0);
    for (target, word) in output[start..].as_chunks_mut::<WIDTH>().0.iter_mut().zip(words) {
        target.copy_from_slice(&word.wrapping_sub(minimum).to_le_bytes()[..WIDTH]);
    }
}
