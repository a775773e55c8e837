//! A batch of rows.

use std::ops::{Index, IndexMut, Range};

use crate::kernels::prefetch_values;

/// A contiguous row-major `f32` matrix. A row is one sample.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Matrix {
    row_count: usize,
    column_count: usize,
    values: Vec<f32>,
}

impl Matrix {
    pub fn create_zeros(row_count: usize, column_count: usize) -> Self {
        Self::from_vec(row_count, column_count, vec![0.0; row_count * column_count])
    }

    pub fn from_vec(row_count: usize, column_count: usize, values: Vec<f32>) -> Self {
        assert_eq!(values.len(), row_count * column_count, "value count of a {row_count} x {column_count} matrix");
        Self { row_count, column_count, values }
    }

    pub fn from_slice(row_count: usize, column_count: usize, values: &[f32]) -> Self {
        Self::from_vec(row_count, column_count, values.to_vec())
    }

    /// Calls `get_value(row, column)` in row-major order.
    pub fn from_fn(row_count: usize, column_count: usize, mut get_value: impl FnMut(usize, usize) -> f32) -> Self {
        let mut values = Vec::with_capacity(row_count * column_count);
        for row in 0..row_count {
            values.extend((0..column_count).map(|column| get_value(row, column)));
        }
        Self { row_count, column_count, values }
    }

    /// Changes the shape and reuses the allocation. The values are unspecified afterwards.
    pub fn set_shape(&mut self, row_count: usize, column_count: usize) {
        self.values.resize(row_count * column_count, 0.0);
        (self.row_count, self.column_count) = (row_count, column_count);
    }

    #[inline]
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    #[inline]
    pub fn get_column_count(&self) -> usize {
        self.column_count
    }

    #[inline]
    pub fn as_slice(&self) -> &[f32] {
        &self.values
    }

    #[inline]
    pub fn as_mut_slice(&mut self) -> &mut [f32] {
        &mut self.values
    }

    #[inline]
    pub fn get_row(&self, row: usize) -> &[f32] {
        &self.values[row * self.column_count..][..self.column_count]
    }

    #[inline]
    pub fn get_row_mut(&mut self, row: usize) -> &mut [f32] {
        &mut self.values[row * self.column_count..][..self.column_count]
    }

    /// Replaces the contents with the first `column_count` values of the rows `indices` of `source`. For a random
    /// minibatch of a large matrix this is faster than copying row by row, because the cache misses overlap.
    pub fn gather_rows(&mut self, source: &Self, indices: &[usize], column_count: usize) {
        source.prefetch_rows(indices);
        self.copy_rows(source, indices, column_count);
    }

    /// [`Self::gather_rows`] for rows that were prefetched.
    pub fn copy_rows(&mut self, source: &Self, indices: &[usize], column_count: usize) {
        self.values.clear();
        self.values.reserve(indices.len() * column_count);
        if column_count == source.column_count {
            list_row_runs(indices).for_each(|rows| self.values.extend_from_slice(source.get_row_range(rows)));
        } else {
            indices.iter().for_each(|&index| self.values.extend_from_slice(&source.get_row(index)[..column_count]));
        }
        (self.row_count, self.column_count) = (indices.len(), column_count);
    }

    /// Starts loading the rows `indices` into the cache without waiting for them.
    pub fn prefetch_rows(&self, indices: &[usize]) {
        list_row_runs(indices).for_each(|rows| prefetch_values(self.get_row_range(rows)));
    }

    /// Returns a copy of `columns`.
    pub fn select_columns(&self, columns: &[usize]) -> Self {
        let mut copy = Self::create_zeros(self.row_count, columns.len());
        for (target, source) in copy.iterate_rows_mut().zip(self.iterate_rows()) {
            target.iter_mut().zip(columns).for_each(|(value, &column)| *value = source[column]);
        }
        copy
    }

    #[inline]
    pub(crate) fn get_row_range(&self, rows: Range<usize>) -> &[f32] {
        &self.values[rows.start * self.column_count..rows.end * self.column_count]
    }

    pub(crate) fn get_row_range_mut(&mut self, rows: Range<usize>) -> &mut [f32] {
        &mut self.values[rows.start * self.column_count..rows.end * self.column_count]
    }

    pub fn iterate_rows(&self) -> impl ExactSizeIterator<Item = &[f32]> {
        (0..self.row_count).map(|row| self.get_row(row))
    }

    /// Yields nothing if `column_count` is 0.
    pub fn iterate_rows_mut(&mut self) -> impl ExactSizeIterator<Item = &mut [f32]> {
        self.values.chunks_exact_mut(self.column_count.max(1))
    }
}

/// Groups `indices` into ranges of consecutive rows.
fn list_row_runs(indices: &[usize]) -> impl Iterator<Item = Range<usize>> {
    indices.chunk_by(|&left, &right| left + 1 == right).map(|run| run[0]..run[0] + run.len())
}

impl Index<(usize, usize)> for Matrix {
    type Output = f32;

    #[inline]
    fn index(&self, (row, column): (usize, usize)) -> &f32 {
        &self.get_row(row)[column]
    }
}

impl IndexMut<(usize, usize)> for Matrix {
    #[inline]
    fn index_mut(&mut self, (row, column): (usize, usize)) -> &mut f32 {
        &mut self.get_row_mut(row)[column]
    }
}
