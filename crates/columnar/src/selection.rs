//! Selection vectors.

/// The indexes of the rows that an operation reads, in the order of its results.
///
/// ```
/// use tidemark_columnar::Selection;
///
/// let (head, tail) = Selection::Indexes(&[4, 9, 2]).split_at(1);
/// assert!(head.iter().eq([4]) && tail.iter().eq([9, 2]));
/// assert!(Selection::from(3..5).iter().eq([3, 4]));
/// ```
#[derive(Clone, Copy, Debug)]
pub enum Selection<'a> {
    /// Consecutive rows, which kernels read as slices.
    Range {
        /// The index of the first row.
        start: usize,
        /// The index after the last row, at least `start`.
        end: usize,
    },
    /// Any rows. An index may repeat, as in the output of a join.
    Indexes(&'a [u32]),
}

impl From<std::ops::Range<usize>> for Selection<'_> {
    #[inline]
    fn from(range: std::ops::Range<usize>) -> Self {
        Self::Range { start: range.start, end: range.end }
    }
}

impl Selection<'_> {
    /// Returns the number of selected rows.
    #[inline]
    pub fn len(self) -> usize {
        match self {
            Self::Range { start, end } => end - start,
            Self::Indexes(indexes) => indexes.len(),
        }
    }

    /// Returns whether no row is selected.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.len() == 0
    }

    /// Returns the row index at `position`, which must be less than the length.
    #[inline(always)]
    pub fn get_row(self, position: usize) -> usize {
        match self {
            Self::Range { start, .. } => start + position,
            Self::Indexes(indexes) => indexes[position] as usize,
        }
    }

    /// Returns the row indexes.
    #[inline]
    pub fn iter(self) -> impl ExactSizeIterator<Item = usize> + Clone {
        (0..self.len()).map(move |position| self.get_row(position))
    }

    /// Returns the first `row_count` rows, or all if there are fewer, and the others.
    #[inline]
    pub fn split_at(self, row_count: usize) -> (Self, Self) {
        let row_count = row_count.min(self.len());
        match self {
            Self::Range { start, end } => ((start..start + row_count).into(), (start + row_count..end).into()),
            Self::Indexes(indexes) => (Self::Indexes(&indexes[..row_count]), Self::Indexes(&indexes[row_count..])),
        }
    }

    /// Appends `transform` of each selected element of `values` to `output`. The loop over a range is vectorized.
    #[inline]
    pub fn map_values<T: Copy, U>(self, values: &[T], output: &mut Vec<U>, mut transform: impl FnMut(T) -> U) {
        match self {
            Self::Range { start, end } => output.extend(values[start..end].iter().map(|value| transform(*value))),
            Self::Indexes(indexes) => output.extend(indexes.iter().map(|row| transform(values[*row as usize]))),
        }
    }
}
