//! The rows of log files, for a replay.

use std::collections::BTreeMap;
use std::path::Path;

use super::{DerivedRows, Row, RowReader};
use crate::align::{AlignedRows, align_rows};
use crate::contracts::{Contracts, Frozen, Monitor, settle_rewards};
use crate::derive::{derive_fields, derive_running};
use crate::files::LogFiles;
use crate::read::ambiguity::Purpose;
use crate::read::read_files;
use crate::resample::StepCounter;
use crate::sensors::propose_signals;
use crate::table::Table;
use crate::{ImportError, ImportReport};

/// The rows of log files, by series and then by time.
pub struct RowTable<'a> {
    reader: &'a RowReader,
    rows: AlignedRows,
    /// The rows and the absent fields as the policy reads them, if it lacks a column that the files have.
    policy_rows: Option<(Table, Vec<bool>)>,
    contracts: Contracts,
    frozen_states: Vec<Option<Frozen>>,
    step_indexes: Vec<i64>,
    pub report: ImportReport,
}

impl RowTable<'_> {
    pub fn count_rows(&self) -> usize {
        self.rows.table.count_rows()
    }

    pub fn get_row(&self, index: usize) -> Row {
        let AlignedRows { table, series_names, is_absent, .. } = &self.rows;
        let chain = self.rows.find_chain(index);
        let policy_rows = self.policy_rows.as_ref().map(|(table, is_absent)| DerivedRows { table, is_absent });
        let (rows, series) = (DerivedRows { table, is_absent }, &series_names[chain.series_index]);
        let mut row = self.reader.build_row(rows, policy_rows, index, chain.rows.start, series, &self.contracts);
        row.step_index = self.step_indexes[index];
        row.settled_rewards
            .extend(row.previous_reward.is_finite().then_some((row.step_index - 1, row.previous_reward)));
        self.reader.add_frozen_problem(row, self.frozen_states[index])
    }
}

impl RowReader {
    /// Reads log files or directories. They may lack the columns that only training needs, but must have a row.
    pub fn read_files(&self, paths: &[impl AsRef<Path>]) -> Result<RowTable<'_>, ImportError> {
        let settings = &self.settings;
        let (proposal, is_untrained) = {
            let history = self.lock_history();
            (history.proposal.clone(), history.is_untrained.clone())
        };
        let rows = read_files(LogFiles::from_paths(paths)?, settings, &self.is_needed, Purpose::Advice)?;
        let mut rows = align_rows(rows, &proposal, settings)?;
        derive_running(&mut rows, settings);
        propose_signals(&mut rows, settings);
        let (contracts, all_series) = (Contracts::new(settings, &rows.proposal), rows.list_series_chains());
        let mut frozen_states = Vec::with_capacity(rows.table.count_rows());
        let mut step_indexes = Vec::with_capacity(rows.table.count_rows());
        for chains in &all_series {
            let mut step_counter = StepCounter::default();
            let mut monitor = Monitor::new(&contracts, BTreeMap::new(), settings);
            for row in chains.iter().cloned().flatten() {
                step_indexes.push(step_counter.record_step(rows.table.timestamps[row], contracts.grid));
                let rows_in_series = (chains[0].start, row);
                frozen_states.push(monitor.check_step(
                    &contracts,
                    &mut rows.table,
                    rows_in_series,
                    &is_untrained,
                    settings,
                ));
            }
        }
        let derive_table = |table: &mut Table, is_absent: &[bool]| {
            for chains in &all_series {
                chains.iter().for_each(|chain| derive_fields(table, chain.clone(), settings, is_absent));
                settle_rewards(table, chains, &contracts, is_absent, settings);
            }
        };
        let is_absent = settings.schema.mark_absent_fields(|index| rows.is_absent[index] || is_untrained[index]);
        let mut policy_rows = (is_absent != rows.is_absent).then(|| (rows.table.clone(), is_absent));
        policy_rows.iter_mut().for_each(|(table, is_absent)| derive_table(table, is_absent));
        derive_table(&mut rows.table, &rows.is_absent);
        rows.report.proposed_signals = std::mem::take(&mut rows.proposal);
        let report = std::mem::take(&mut rows.report).check_errors()?;
        if rows.table.count_rows() == 0 {
            let cause = report.warnings.first().map_or("it is empty", |warning| &warning.message);
            let message = format!("{} has no usable row among {}: {cause}", rows.log_name, report.row_count);
            return Err(ImportError::new(crate::ImportErrorKind::NoTransitions, message));
        }
        Ok(RowTable { reader: self, rows, policy_rows, contracts, frozen_states, step_indexes, report })
    }
}
