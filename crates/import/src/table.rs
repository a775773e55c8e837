//! The rows of a log while it is imported.
//!
//! The table has the layout of [`crate::Log`], so the last stage hands over its buffers instead of copying them.
//! A cell without a usable value holds a non-finite marker that says why.

use std::collections::TryReserveError;
use std::ops::Range;

use crate::schema::{INVALID, MISSING, Schema, Slot};
use crate::sparse_cells::{SparseCells, get_cell_key};

/// Bounds for what import allocates beside a table: a batch of a file, and the indexes and columns of later stages.
const WORKING_BYTES: usize = 48 << 20;
const WORKING_BYTES_PER_ROW: usize = 32;

/// Consecutive table rows of one series.
#[derive(Clone, Debug)]
pub(crate) struct SeriesRows {
    pub series_index: usize,
    pub rows: Range<usize>,
}

/// The values that `Table::terminals` indexes.
const TERMINAL_VALUES: [f64; 4] = [0.0, 1.0, MISSING, INVALID];

#[derive(Clone, Default)]
pub(crate) struct Table {
    input_count: usize,
    pub observation_count: usize,
    pub action_count: usize,
    /// Unix time in microseconds.
    pub timestamps: Vec<i64>,
    /// Double precision, because the difference of two readings of a cumulative meter needs it.
    inputs: Vec<f64>,
    pub observations: Vec<f32>,
    pub actions: Vec<f32>,
    pub rewards: Vec<f32>,
    terminals: Vec<u8>,
    /// The sparse form of the values. If present, it replaces `inputs`, `observations` and `actions`.
    sparse_cells: Option<SparseCells>,
}

impl Table {
    pub fn new(schema: &Schema) -> Self {
        let mut table = Self::default();
        for field in &schema.fields {
            match field.slot {
                Slot::Input(_) => table.input_count += 1,
                Slot::Observation(_) => table.observation_count += 1,
                Slot::Action(_) => table.action_count += 1,
                Slot::Reward | Slot::Terminal => {}
            }
        }
        table
    }

    /// Returns a table whose size grows with its values, and not with its rows times its columns. It has no slices of
    /// observations or actions, and [`Self::copy_row`] may clear its source.
    pub fn new_sparse(schema: &Schema) -> Self {
        Self { sparse_cells: Some(SparseCells::default()), ..Self::new(schema) }
    }

    pub fn count_rows(&self) -> usize {
        self.timestamps.len()
    }

    /// Allocates for `row_count` more rows and for the spare row of a sort. Growing on demand would abort the process
    /// when the memory is full. A sparse table allocates for `value_count` more values, or becomes dense if that is
    /// smaller.
    pub fn reserve_rows(&mut self, row_count: usize, value_count: usize) -> Result<(), TryReserveError> {
        let row_count = row_count + 1;
        let row_bytes =
            size_of::<f64>() * self.input_count + size_of::<f32>() * (self.observation_count + self.action_count);
        if self.sparse_cells.as_ref().is_some_and(|cells| cells.exceeds_dense_size(row_bytes)) {
            let mut table = self.create_empty_table();
            table.reserve_rows(self.count_rows() + row_count, 0)?;
            for row in 0..self.count_rows() {
                table.append_row(self, row);
            }
            *self = table;
        }
        self.timestamps.try_reserve(row_count)?;
        if let Some(cells) = &mut self.sparse_cells {
            cells.reserve_cells(row_count, value_count)?;
        } else {
            self.inputs.try_reserve(row_count * self.input_count)?;
            self.observations.try_reserve(row_count * self.observation_count)?;
            self.actions.try_reserve(row_count * self.action_count)?;
        }
        self.rewards.try_reserve(row_count)?;
        self.terminals.try_reserve(row_count)
    }

    /// Appends a row of missing values and returns its index.
    pub fn push_row(&mut self, timestamp: i64) -> usize {
        self.set_row_count(self.count_rows() + 1);
        let row = self.count_rows() - 1;
        self.timestamps[row] = timestamp;
        row
    }

    /// Appends a copy of a row of `source` and returns its index.
    pub fn append_row(&mut self, source: &Self, row: usize) -> usize {
        if self.sparse_cells.is_some() || source.sparse_cells.is_some() {
            let new_row = self.push_row(source.timestamps[row]);
            let slots =
                (0..self.input_count).map(Slot::Input).chain((0..self.observation_count).map(Slot::Observation));
            for slot in slots.chain((0..self.action_count).map(Slot::Action)).chain([Slot::Reward, Slot::Terminal]) {
                self.set_value(new_row, slot, source.get_value(row, slot));
            }
            return new_row;
        }
        self.timestamps.push(source.timestamps[row]);
        self.inputs.extend(&source.inputs[row * self.input_count..][..self.input_count]);
        self.observations.extend(source.get_observation(row));
        self.actions.extend(source.get_action(row));
        self.rewards.push(source.rewards[row]);
        self.terminals.push(source.terminals[row]);
        self.count_rows() - 1
    }

    /// Returns a dense table with the same columns.
    fn create_empty_table(&self) -> Self {
        let Self { input_count, observation_count, action_count, .. } = *self;
        Self { input_count, observation_count, action_count, ..Self::default() }
    }

    /// Returns a table with a copy of `rows`.
    pub fn extract_rows(&self, rows: Range<usize>) -> Self {
        let mut table = self.create_empty_table();
        rows.for_each(|row| _ = table.append_row(self, row));
        table
    }

    /// Inserts a copy of the first row of `source` before `row`.
    pub fn insert_row(&mut self, row: usize, source: &Self) {
        let later_rows = self.extract_rows(row..self.count_rows());
        self.set_row_count(row);
        self.append_row(source, 0);
        (0..later_rows.count_rows()).for_each(|row| _ = self.append_row(&later_rows, row));
    }

    /// Copies the values that the first row of `source` has to `row`.
    pub fn overwrite_values(&mut self, row: usize, source: &Self, schema: &Schema) {
        for (_, field) in schema.get_logged_fields() {
            let value = source.get_value(0, field.slot);
            if !value.is_nan() {
                self.set_value(row, field.slot, value);
            }
        }
    }

    pub fn remove_first_rows(&mut self, row_count: usize) {
        (row_count..self.count_rows()).for_each(|row| self.copy_row(row, row - row_count));
        self.set_row_count(self.count_rows() - row_count);
    }

    /// Truncates the table, or extends it with rows of missing values.
    pub fn set_row_count(&mut self, row_count: usize) {
        self.timestamps.resize(row_count, 0);
        if let Some(cells) = &mut self.sparse_cells {
            cells.set_row_count(row_count);
        } else {
            self.inputs.resize(row_count * self.input_count, MISSING);
            self.observations.resize(row_count * self.observation_count, f32::NAN);
            self.actions.resize(row_count * self.action_count, f32::NAN);
        }
        self.rewards.resize(row_count, f32::NAN);
        self.terminals.resize(row_count, 2);
    }

    #[inline]
    pub fn get_value(&self, row: usize, slot: Slot) -> f64 {
        if let Some(cells) = &self.sparse_cells
            && let Some(key) = get_cell_key(slot)
        {
            return cells.get_value(row, key);
        }
        match slot {
            Slot::Input(index) => self.inputs[row * self.input_count + index],
            Slot::Observation(index) => self.observations[row * self.observation_count + index].into(),
            Slot::Action(index) => self.actions[row * self.action_count + index].into(),
            Slot::Reward => self.rewards[row].into(),
            Slot::Terminal => TERMINAL_VALUES[usize::from(self.terminals[row])],
        }
    }

    #[inline]
    pub fn set_value(&mut self, row: usize, slot: Slot, value: f64) {
        if let Some(cells) = &mut self.sparse_cells
            && let Some(key) = get_cell_key(slot)
        {
            return cells.set_value(
                row,
                key,
                if matches!(slot, Slot::Input(_)) { value } else { (value as f32).into() },
            );
        }
        match slot {
            Slot::Input(index) => self.inputs[row * self.input_count + index] = value,
            Slot::Observation(index) => self.observations[row * self.observation_count + index] = value as f32,
            Slot::Action(index) => self.actions[row * self.action_count + index] = value as f32,
            Slot::Reward => self.rewards[row] = value as f32,
            Slot::Terminal if value.is_nan() => self.terminals[row] = 2,
            Slot::Terminal => self.terminals[row] = if value == 0.0 || value == 1.0 { value as u8 } else { 3 },
        }
    }

    /// Sets one slot of the rows from `start_row`.
    pub fn set_values(&mut self, start_row: usize, slot: Slot, values: &[f64]) {
        let (Slot::Observation(index), None) = (slot, &self.sparse_cells) else {
            return (start_row..).zip(values).for_each(|(row, &value)| self.set_value(row, slot, value));
        };
        let rows = self.observations[start_row * self.observation_count..].chunks_exact_mut(self.observation_count);
        rows.zip(values).for_each(|(row, &value)| row[index] = value as f32);
    }

    /// Replaces `values` by one slot of `rows`.
    pub fn copy_values(&self, rows: Range<usize>, slot: Slot, values: &mut Vec<f64>) {
        values.clear();
        let Slot::Observation(index) = slot else { return values.extend(rows.map(|row| self.get_value(row, slot))) };
        let block = &self.observations[rows.start * self.observation_count..rows.end * self.observation_count];
        values.extend(block.chunks_exact(self.observation_count).map(|row| f64::from(row[index])));
    }

    pub fn is_terminal(&self, row: usize) -> bool {
        self.get_value(row, Slot::Terminal) == 1.0
    }

    /// Returns true if the task's `running` has been evaluated on `row`, and is 0.
    pub fn is_stopped(&self, row: usize, schema: &Schema) -> bool {
        schema.running_slot.is_some_and(|slot| self.get_value(row, slot) == 0.0)
    }

    pub fn get_observation(&self, row: usize) -> &[f32] {
        &self.observations[row * self.observation_count..][..self.observation_count]
    }

    pub fn get_action(&self, row: usize) -> &[f32] {
        &self.actions[row * self.action_count..][..self.action_count]
    }

    #[inline]
    pub fn copy_row(&mut self, source: usize, destination: usize) {
        if source != destination {
            self.timestamps[destination] = self.timestamps[source];
            if let Some(cells) = &mut self.sparse_cells {
                cells.move_row(source, destination);
            } else {
                copy_block_row(&mut self.inputs, self.input_count, source, destination);
                copy_block_row(&mut self.observations, self.observation_count, source, destination);
                copy_block_row(&mut self.actions, self.action_count, source, destination);
            }
            self.rewards[destination] = self.rewards[source];
            self.terminals[destination] = self.terminals[source];
        }
    }

    /// Moves row `order[index]` to `index`, in place. `order` must be a permutation of all rows.
    pub fn permute_rows(&mut self, order: &[u32]) {
        let spare_row = self.push_row(0);
        let mut is_done = vec![false; order.len()];
        for start in 0..order.len() {
            if is_done[start] || order[start] as usize == start {
                continue;
            }
            self.copy_row(start, spare_row);
            let mut destination = start;
            while !std::mem::replace(&mut is_done[destination], true) {
                let source = order[destination] as usize;
                self.copy_row(if source == start { spare_row } else { source }, destination);
                destination = source;
            }
        }
        self.set_row_count(spare_row);
    }
}

/// Fails unless there is memory to process a table of `row_count` rows, since those allocations abort on failure.
pub(crate) fn check_working_memory(row_count: usize) -> Result<(), TryReserveError> {
    crate::check_available_memory(WORKING_BYTES + WORKING_BYTES_PER_ROW * row_count)
}

#[inline]
pub(crate) fn copy_block_row<T: Copy>(block: &mut [T], width: usize, source: usize, destination: usize) {
    block.copy_within(source * width..(source + 1) * width, destination * width);
}
