//! Finds the updates of held values in the decodable part of corrupt files, whose rows are not imported.

use std::cell::LazyCell;
use std::collections::{BTreeSet, HashSet};
use std::path::PathBuf;

use super::container::visit_decodable_documents;
use super::dialect::Dialect;
use super::source::Source;
use super::{LostUpdate, RawRows, SKIPPED_SERIES, read_source};
use crate::settings::Settings;
use crate::table::Table;

#[derive(Default)]
pub(super) struct CorruptFiles<'a> {
    /// The files that hold an unreadable document.
    pub paths: BTreeSet<&'a PathBuf>,
    /// The `paths` that are damaged, and not merely empty, hidden or unrelated.
    pub corrupt_paths: BTreeSet<&'a PathBuf>,
    /// The paths of the documents that were read, which may share an archive with an unreadable one.
    pub intact_documents: HashSet<String>,
}

impl CorruptFiles<'_> {
    /// Adds a lost update to `rows` for each reading of a held field in the unreadable documents. They are read into
    /// a separate table and report, since any of their rows may be wrong.
    pub fn add_lost_updates(&self, all_paths: &[PathBuf], settings: &Settings, rows: &mut RawRows) {
        let dialects = LazyCell::new(|| Dialect::detect_all(all_paths, visit_decodable_documents, settings));
        for path in &self.paths {
            let mut has_rows = false;
            visit_decodable_documents(path, &mut |name, content| {
                if self.intact_documents.contains(&name.path) {
                    has_rows = true;
                    return;
                }
                let Ok(source) = Source::open_document(name, content, settings) else { return };
                let source = Source { batches: Box::new(source.batches.take_while(Result::is_ok)), ..source };
                let mut decoded_rows = RawRows::new(settings);
                decoded_rows.table = Table::new_sparse(&settings.schema);
                decoded_rows.tag_spellings.clone_from(&rows.tag_spellings);
                if read_source(source, name, dialects.get(&name.path), settings, &mut decoded_rows).is_ok() {
                    has_rows |= decoded_rows.table.count_rows() + decoded_rows.report.skipped_rows.other_tag > 0;
                    rows.add_lost_updates(list_updates(&decoded_rows, settings));
                }
            });
            if !has_rows && self.corrupt_paths.contains(path) {
                rows.undecodable_files.push(path.display().to_string());
            }
        }
    }
}

fn list_updates(rows: &RawRows, settings: &Settings) -> impl Iterator<Item = LostUpdate<String>> {
    let series_indexes = rows.series_indexes.iter().enumerate().filter(|&(_, &index)| index != SKIPPED_SERIES);
    series_indexes.flat_map(move |(row, &series_index)| {
        let fields = settings.schema.get_logged_fields().filter(move |&(index, field)| {
            settings.fields[index].hold_microseconds > 0 && !rows.table.get_value(row, field.slot).is_nan()
        });
        fields.map(move |(field_index, _)| LostUpdate {
            series: Some(rows.series_names[series_index as usize].clone()),
            field_index,
            microseconds: rows.table.timestamps[row] - settings.tolerance_microseconds - 1,
        })
    })
}
