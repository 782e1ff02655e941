//! The memory of current versions: pages of equal cells, in size classes.
//!
//! A write takes the cell that was freed last, which is likely in the cache. When a class has too many free cells,
//! compaction moves its last cells into them and frees the pages at its end. Memory therefore follows the number of rows,
//! whichever of them are deleted.

use std::collections::BTreeSet;

use tidemark_repr::memory::ALLOCATION_TAG_BYTES;
use tidemark_repr::{WorkingSet, prefetch_value};

use crate::version::{is_cell_free, mark_cell_free};

/// The number of a page, followed by [`CELL_INDEX_BITS`] bits for the cell within it.
pub(crate) type CellAddress = u32;

const CELL_INDEX_BITS: u32 = 10;
const MAX_PAGE_CELL_COUNT: usize = 1 << CELL_INDEX_BITS;
/// One less than fits an address, so that the address after the last cell exists.
const MAX_PAGE_COUNT: usize = (1 << (CellAddress::BITS - CELL_INDEX_BITS)) - 1;
/// The list of the pages of a million rows fits the second-level cache.
const PAGE_BYTES: usize = 16 << 10;
/// A page of large cells has room for at least this many, which bounds its unused end.
const MIN_PAGE_CELL_COUNT: usize = 16;
/// A larger cell is a page of its own.
const MAX_SHARED_CELL_BYTES: usize = 8 << 10;
/// The last page of a class with fewer pages starts small and doubles, because most collections are small.
const MIN_FULL_PAGE_COUNT: usize = 8;
const MIN_CLASS_STEP_BYTES: usize = 4;
/// Classes are at most this fraction of their size apart.
const CLASS_STEP_DIVISOR: usize = 16;
/// A class may keep this fraction of its cells free, so that steady updates cause no moves.
const FREE_CELL_DIVISOR: usize = 64;
/// A small class may keep this much free for the same reason.
const MAX_SMALL_CLASS_FREE_BYTES: usize = 1 << 10;

#[derive(Default)]
struct Page {
    bytes: Box<[u8]>,
    cell_bytes: u32,
    /// The position of the first cell within its class.
    first_position: u32,
}

/// The cells of one size. They are at the positions below `cell_count`, in the order of `page_numbers`.
#[derive(Default)]
struct SizeClass {
    page_numbers: Vec<u32>,
    cell_bytes: u32,
    page_cell_count: u32,
    cell_count: u32,
    used_count: u32,
    /// Positions with their addresses. Those from `cell_count` on are skipped, and the class grows only once none is left.
    free_cells: Vec<(u32, CellAddress)>,
}

#[inline]
fn compute_class_step(byte_count: usize) -> usize {
    ((1 << byte_count.ilog2()) / CLASS_STEP_DIVISOR).max(MIN_CLASS_STEP_BYTES)
}

/// Returns the rank of `cell_bytes` among the sizes of cells.
#[inline]
fn compute_class_index(cell_bytes: usize) -> usize {
    let step_bits = compute_class_step(cell_bytes).ilog2();
    (step_bits - MIN_CLASS_STEP_BYTES.ilog2()) as usize * CLASS_STEP_DIVISOR + (cell_bytes >> step_bits)
}

/// Returns whether a version of `byte_count` bytes should stay in a cell of `cell_bytes`. It may be one class too large,
/// so that a value that alternates between two lengths does not move each time.
#[inline]
pub(crate) fn fits_cell(byte_count: usize, cell_bytes: usize) -> bool {
    byte_count <= cell_bytes && cell_bytes - byte_count < 2 * compute_class_step(byte_count)
}

impl SizeClass {
    fn new(cell_bytes: usize) -> Self {
        let page_bytes = (cell_bytes * MIN_PAGE_CELL_COUNT).next_power_of_two().max(PAGE_BYTES) - ALLOCATION_TAG_BYTES;
        let page_cell_count = if cell_bytes > MAX_SHARED_CELL_BYTES { 1 } else { page_bytes / cell_bytes };
        let cell_bytes = u32::try_from(cell_bytes).expect("a row is smaller than 4 GiB");
        Self { cell_bytes, page_cell_count: page_cell_count.min(MAX_PAGE_CELL_COUNT) as u32, ..Self::default() }
    }

    fn get_address(&self, position: u32) -> CellAddress {
        let page_number = self.page_numbers[(position / self.page_cell_count) as usize];
        (page_number << CELL_INDEX_BITS) | (position % self.page_cell_count)
    }

    #[inline]
    fn is_sparse(&self) -> bool {
        let (used_count, free_count) = (self.used_count as usize, (self.cell_count - self.used_count) as usize);
        free_count > used_count / FREE_CELL_DIVISOR
            && free_count * self.cell_bytes as usize > MAX_SMALL_CLASS_FREE_BYTES
    }
}

#[derive(Default)]
pub(crate) struct CellHeap {
    pages: Vec<Page>,
    /// The lowest is used first, so that the end of `pages` empties.
    free_page_numbers: BTreeSet<u32>,
    /// At the index from [`compute_class_index`].
    classes: Vec<SizeClass>,
    /// False if no class is sparse, which saves a compaction from reading them.
    may_be_sparse: bool,
}

#[inline]
fn split_address(address: CellAddress) -> (usize, usize) {
    ((address >> CELL_INDEX_BITS) as usize, address as usize % MAX_PAGE_CELL_COUNT)
}

/// The result of [`CellHeap::trim_sparse_class`].
pub(crate) enum Trimming {
    /// No class has too many free cells.
    Complete,
    /// Free cells were removed from the end of a class.
    Progressed,
    /// The caller must move the version at this address to a newly allocated cell of the same size.
    BlockedBy(CellAddress),
}

impl CellHeap {
    #[inline(always)]
    pub fn get_cell(&self, address: CellAddress) -> &[u8] {
        let (page_number, cell_index) = split_address(address);
        let page = &self.pages[page_number];
        &page.bytes[cell_index * page.cell_bytes as usize..][..page.cell_bytes as usize]
    }

    #[inline(always)]
    pub fn get_cell_mut(&mut self, address: CellAddress) -> &mut [u8] {
        let (page_number, cell_index) = split_address(address);
        let page = &mut self.pages[page_number];
        &mut page.bytes[cell_index * page.cell_bytes as usize..][..page.cell_bytes as usize]
    }

    /// Starts loading a cell, or the beginning of a large one. A loop over its cache lines would be mispredicted.
    #[inline(always)]
    pub fn prefetch_cell(&self, address: CellAddress) {
        let cell = self.get_cell(address);
        for offset in [0, 64, 128] {
            prefetch_value(&cell[offset.min(cell.len() - 1)]);
        }
    }

    pub fn list_working_set(&self, working_set: &mut WorkingSet) {
        working_set.add_buffer(&self.pages);
    }

    /// Returns a cell of at least `byte_count` bytes. The caller must encode a version in it.
    #[inline]
    pub fn allocate_cell(&mut self, byte_count: usize) -> CellAddress {
        let step_mask = compute_class_step(byte_count) - 1;
        let cell_bytes = (byte_count + step_mask) & !step_mask;
        if let Some(class) = self.classes.get_mut(compute_class_index(cell_bytes)) {
            let mut free_cells = std::iter::from_fn(|| class.free_cells.pop());
            let free_cell = free_cells.find(|(position, _)| *position < class.cell_count);
            if let Some((_, address)) = free_cell {
                class.used_count += 1;
                return address;
            }
        }
        self.append_cell(cell_bytes)
    }

    /// Adds a used cell to the class of `cell_bytes`, which has no free one.
    fn append_cell(&mut self, cell_bytes: usize) -> CellAddress {
        let class_index = compute_class_index(cell_bytes);
        self.classes.resize_with(self.classes.len().max(class_index + 1), SizeClass::default);
        let class = &mut self.classes[class_index];
        if class.cell_count == 0 {
            *class = SizeClass::new(cell_bytes);
        }
        class.used_count += 1;
        if class.cell_count.is_multiple_of(class.page_cell_count) {
            let page_number = self.free_page_numbers.pop_first().unwrap_or_else(|| {
                assert!(self.pages.len() < MAX_PAGE_COUNT, "a partition has over 32 GiB of rows; use more partitions");
                self.pages.push(Page::default());
                self.pages.len() as u32 - 1
            });
            self.pages[page_number as usize] =
                Page { bytes: Box::default(), cell_bytes: class.cell_bytes, first_position: class.cell_count };
            class.page_numbers.push(page_number);
        }
        let address = class.get_address(class.cell_count);
        class.cell_count += 1;
        let (page_number, cell_index) = split_address(address);
        let page = &mut self.pages[page_number];
        if page.bytes.len() == cell_index * cell_bytes {
            let is_small = class.page_numbers.len() < MIN_FULL_PAGE_COUNT;
            let cell_count = if is_small { 2 * cell_index + 1 } else { usize::MAX };
            let mut bytes = vec![0; cell_count.min(class.page_cell_count as usize) * cell_bytes].into_boxed_slice();
            bytes[..page.bytes.len()].copy_from_slice(&page.bytes);
            page.bytes = bytes;
        }
        address
    }

    #[inline]
    pub fn free_cell(&mut self, address: CellAddress) {
        mark_cell_free(self.get_cell_mut(address));
        let (page_number, cell_index) = split_address(address);
        let page = &self.pages[page_number];
        let class = &mut self.classes[compute_class_index(page.cell_bytes as usize)];
        class.used_count -= 1;
        class.free_cells.push((page.first_position + cell_index as u32, address));
        self.may_be_sparse |= class.is_sparse();
    }

    /// Iterates over the used cells from `start` on, in the order of their addresses.
    pub fn iter_cells(&self, start: CellAddress) -> impl Iterator<Item = (CellAddress, &[u8])> {
        let (first_page_number, first_cell_index) = split_address(start);
        let pages = self.pages.iter().enumerate().skip(first_page_number).filter(|(_, page)| !page.bytes.is_empty());
        let cells = pages.flat_map(move |(page_number, page)| {
            let cell_count =
                self.classes[compute_class_index(page.cell_bytes as usize)].cell_count - page.first_position;
            let skipped_count = if page_number == first_page_number { first_cell_index } else { 0 };
            let cells = page.bytes.chunks_exact(page.cell_bytes as usize).enumerate().take(cell_count as usize);
            let first_address = (page_number as CellAddress) << CELL_INDEX_BITS;
            cells.skip(skipped_count).map(move |(cell_index, cell)| (first_address + cell_index as CellAddress, cell))
        });
        cells.filter(|(_, cell)| !is_cell_free(cell))
    }

    /// Removes up to `cell_limit` free cells from the end of a class that has too many.
    pub fn trim_sparse_class(&mut self, cell_limit: usize) -> Trimming {
        let sparse_class = self.classes.iter_mut().take_while(|_| self.may_be_sparse).find(|class| class.is_sparse());
        self.may_be_sparse = sparse_class.is_some();
        let Some(class) = sparse_class else { return Trimming::Complete };
        for removed_count in 0..cell_limit.min(class.cell_count as usize) {
            let address = class.get_address(class.cell_count - 1);
            let (page_number, cell_index) = split_address(address);
            if !is_cell_free(&self.pages[page_number].bytes[cell_index * class.cell_bytes as usize..]) {
                if removed_count == 0 {
                    return Trimming::BlockedBy(address);
                }
                break;
            }
            class.cell_count -= 1;
            if cell_index == 0 {
                self.pages[page_number] = Page::default();
                self.free_page_numbers.extend(class.page_numbers.pop());
            }
        }
        let free_count = (class.cell_count - class.used_count) as usize;
        if !class.is_sparse() && class.free_cells.capacity() > 4 * free_count {
            class.free_cells.retain(|(position, _)| *position < class.cell_count);
            class.free_cells.shrink_to_fit();
            class.page_numbers.shrink_to_fit();
        }
        while self.pages.last().is_some_and(|page| page.bytes.is_empty()) {
            self.pages.pop();
            self.free_page_numbers.pop_last();
        }
        if self.pages.len() < self.pages.capacity() / 4 {
            self.pages.shrink_to_fit();
        }
        Trimming::Progressed
    }
}
