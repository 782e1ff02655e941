//! A vector in pages, which grows and concatenates without moving its elements.

use tidemark_repr::{WorkingSet, prefetch_end};

/// One less than a power of two, so that a page and the allocator's tag fit a size class.
const PAGE_LENGTH: usize = 255;

/// A batch reads most of the addresses of this many pages.
const MAX_PREFETCHED_PAGE_COUNT: usize = 32;

/// A sequence of records, each of which has the same number of elements.
///
/// All pages but the last are full. The first one grows like a vector, because most tables are small.
pub(super) struct PagedVec<T> {
    pages: Vec<Vec<T>>,
    record_count: usize,
    record_length: usize,
}

impl<T> PagedVec<T> {
    pub fn new(record_length: usize) -> Self {
        Self { pages: Vec::new(), record_count: 0, record_length }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.record_count
    }

    /// Returns the index that the next record gets. The last index of each page is unused.
    #[inline]
    pub fn get_next_index(&self) -> u32 {
        u32::try_from(self.record_count + self.record_count / PAGE_LENGTH)
            .expect("a table has fewer than u32::MAX entries")
    }

    #[inline(always)]
    pub fn get_record(&self, index: u32) -> &[T] {
        &self.pages[index as usize >> u8::BITS][usize::from(index as u8) * self.record_length..][..self.record_length]
    }

    #[inline(always)]
    pub fn get_record_mut(&mut self, index: u32) -> &mut [T] {
        &mut self.pages[index as usize >> u8::BITS][usize::from(index as u8) * self.record_length..]
            [..self.record_length]
    }

    /// Returns the record at `index` of a vector whose records have one element.
    #[inline(always)]
    pub fn get_element(&self, index: u32) -> &T {
        &self.pages[index as usize >> u8::BITS][usize::from(index as u8)]
    }

    #[inline(always)]
    pub fn get_element_mut(&mut self, index: u32) -> &mut T {
        &mut self.pages[index as usize >> u8::BITS][usize::from(index as u8)]
    }

    pub fn list_working_set(&self, working_set: &mut WorkingSet) {
        if self.pages.len() <= MAX_PREFETCHED_PAGE_COUNT {
            working_set.add_value(&self.pages[..]);
        }
    }

    /// Appends a record. `create_element` receives the index of each element in it.
    #[inline]
    pub fn push_record(&mut self, create_element: impl FnMut(usize) -> T) {
        if self.record_count.is_multiple_of(PAGE_LENGTH) {
            self.pages.push(Vec::with_capacity(self.record_count.min(PAGE_LENGTH) * self.record_length));
        }
        let page = &mut self.pages[self.record_count / PAGE_LENGTH];
        if page.len() == page.capacity() {
            page.reserve_exact(page.len() + self.record_length);
        }
        page.extend((0..self.record_length).map(create_element));
        prefetch_end(page);
        self.record_count += 1;
    }

    /// Fills the last page with records from `create_element`, and appends `other`. Returns the index of its first record.
    pub fn append_pages(&mut self, other: Self, mut create_element: impl FnMut(usize) -> T) -> u32 {
        while !self.record_count.is_multiple_of(PAGE_LENGTH) {
            self.push_record(&mut create_element);
        }
        let offset = self.get_next_index();
        self.pages.extend(other.pages);
        self.record_count += other.record_count;
        offset
    }
}
