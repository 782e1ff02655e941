//! Buffers that the executions on one thread reuse, so that a lookup allocates only its result.

use std::cell::Cell;

use tidemark_repr::{Datum, DatumBuffer, Key, KeyPacker, RowBatchBuilder, RowPacker, RowRef, SqlResult};

/// Buffers that have held a larger row or key are freed instead of reused.
const MAX_RETAINED_BYTES: usize = 64 << 10;

thread_local! {
    static SCRATCH: Cell<Option<Box<Scratch>>> = const { Cell::new(None) };
}

#[derive(Default)]
pub(super) struct Scratch {
    pub(super) rows: RowBatchBuilder,
    pub(super) registers: DatumBuffer,
    pub(super) packers: Packers,
}

#[derive(Default)]
pub(super) struct Packers {
    row: RowPacker,
    key: KeyPacker,
    is_oversized: bool,
}

impl Packers {
    #[inline]
    pub(super) fn pack_row<'a>(&mut self, datums: impl IntoIterator<Item = Datum<'a>>) -> SqlResult<&RowRef> {
        self.row.clear();
        let result = self.row.try_extend(datums);
        self.is_oversized |= self.row.as_row().as_bytes().len() > MAX_RETAINED_BYTES;
        result.map(|()| self.row.as_row())
    }

    #[inline]
    pub(super) fn pack_key(&mut self, datums: &[Datum<'_>]) -> Key {
        let bytes = self.key.pack(datums.iter().copied());
        self.is_oversized |= bytes.len() > MAX_RETAINED_BYTES;
        Key::from_bytes(bytes)
    }
}

/// Calls `work` with this thread's buffers. A nested call gets new ones.
#[inline]
pub(super) fn use_scratch<T>(work: impl FnOnce(&mut Scratch) -> T) -> T {
    let mut scratch = SCRATCH.take().unwrap_or_default();
    let result = work(&mut scratch);
    if !scratch.packers.is_oversized {
        scratch.rows.clear();
        SCRATCH.set(Some(scratch));
    }
    result
}
