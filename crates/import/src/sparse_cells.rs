//! Stores rows that have few values, as a log does whose tags each have their own timestamps.

use std::collections::TryReserveError;

use crate::schema::{MISSING, Slot};

const NO_CELL: u32 = u32::MAX;
/// The most sparse cells. It leaves indexes for the copies that merging rows makes.
const MAX_CELL_COUNT: usize = 1 << 30;
/// The start of a log says little about its density, and this many cells take little memory.
const MIN_SAMPLE_CELL_COUNT: usize = 1 << 20;

#[derive(Clone, Copy)]
struct Cell {
    value: f64,
    key: u32,
    next_index: u32,
}

/// A linked list of cells for each row.
#[derive(Clone, Default)]
pub(crate) struct SparseCells {
    first_indexes: Vec<u32>,
    cells: Vec<Cell>,
}

/// Returns the key of `slot`, unless it is dense in every table.
#[inline]
pub(crate) fn get_cell_key(slot: Slot) -> Option<u32> {
    match slot {
        Slot::Input(index) => Some(3 * index as u32),
        Slot::Observation(index) => Some(3 * index as u32 + 1),
        Slot::Action(index) => Some(3 * index as u32 + 2),
        Slot::Reward | Slot::Terminal => None,
    }
}

impl SparseCells {
    pub fn reserve_cells(&mut self, row_count: usize, cell_count: usize) -> Result<(), TryReserveError> {
        self.first_indexes.try_reserve(row_count)?;
        self.cells.try_reserve(cell_count)
    }

    /// Returns true if dense rows of `row_bytes` each should replace the cells.
    pub fn exceeds_dense_size(&self, row_bytes: usize) -> bool {
        let dense_cell_count = self.first_indexes.len() * row_bytes / size_of::<Cell>();
        self.cells.len() > dense_cell_count.clamp(MIN_SAMPLE_CELL_COUNT, MAX_CELL_COUNT)
    }

    pub fn set_row_count(&mut self, row_count: usize) {
        self.first_indexes.resize(row_count, NO_CELL);
    }

    pub fn move_row(&mut self, source: usize, destination: usize) {
        self.first_indexes[destination] = std::mem::replace(&mut self.first_indexes[source], NO_CELL);
    }

    fn find_cell_index(&self, row: usize, key: u32) -> Option<usize> {
        let mut index = self.first_indexes[row] as usize;
        while self.cells.get(index)?.key != key {
            index = self.cells[index].next_index as usize;
        }
        Some(index)
    }

    pub fn get_value(&self, row: usize, key: u32) -> f64 {
        self.find_cell_index(row, key).map_or(MISSING, |index| self.cells[index].value)
    }

    pub fn set_value(&mut self, row: usize, key: u32, value: f64) {
        if let Some(index) = self.find_cell_index(row, key) {
            self.cells[index].value = value;
        } else if !value.is_nan() {
            let next_index = std::mem::replace(&mut self.first_indexes[row], self.cells.len() as u32);
            self.cells.push(Cell { value, key, next_index });
        }
    }
}
