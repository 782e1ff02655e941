//! A vector in pages, which grows and concatenates without moving its elements.

use tidemark_repr::WorkingSet;

use std::ops::{Index, IndexMut};

const PAGE_LENGTH: usize = 256;

/// All pages but the last are full. The first one grows like a vector, because most tables are small.
#[derive(Default)]
pub(super) struct PagedVec<T> {
    pages: Vec<Vec<T>>,
    length: usize,
}

impl<T> PagedVec<T> {
    #[inline]
    pub fn len(&self) -> usize {
        self.length
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        self.pages.get(index / PAGE_LENGTH)?.get(index % PAGE_LENGTH)
    }

    pub fn list_working_set(&self, working_set: &mut WorkingSet) {
        working_set.add_buffer(&self.pages);
    }

    pub fn push(&mut self, value: T) {
        if self.length.is_multiple_of(PAGE_LENGTH) {
            self.pages.push(Vec::with_capacity(self.length.min(PAGE_LENGTH)));
        }
        self.pages[self.length / PAGE_LENGTH].push(value);
        self.length += 1;
    }

    /// Fills the last page with default values, and appends `other`. Returns the index of its first element.
    pub fn append_pages(&mut self, other: Self) -> usize
    where
        T: Default,
    {
        while !self.length.is_multiple_of(PAGE_LENGTH) {
            self.push(T::default());
        }
        let offset = self.length;
        self.pages.extend(other.pages);
        self.length += other.length;
        offset
    }
}

impl<T> Index<usize> for PagedVec<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        &self.pages[index / PAGE_LENGTH][index % PAGE_LENGTH]
    }
}

impl<T> IndexMut<usize> for PagedVec<T> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut self.pages[index / PAGE_LENGTH][index % PAGE_LENGTH]
    }
}
