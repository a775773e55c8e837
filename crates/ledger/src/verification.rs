//! Checks a ledger by itself, as the drill of a backup does.

use std::collections::BTreeMap;

use crate::history::is_version_moved;
use crate::tables::{DECISION_RECORDS, list_decision_rows};
use crate::{DecisionRecord, Queries, ReadStore, RecordMark, StoreResult, TaskId, TaskQueries, decode_value};

fn list_task_violations(store: &impl ReadStore) -> StoreResult<Vec<String>> {
    let (mut violations, mut parent) = (Vec::new(), None);
    for version in store.list_versions(0, usize::MAX)? {
        violations.extend(version.check_parent(parent.as_ref()).err().map(|error| error.to_string()));
        let upload_list = match is_version_moved(store, version.manifest.version)? {
            // The upload list is in a history file, which `find_history_violation` checks.
            true => None,
            false => store.get_upload_list_bytes(version.manifest.version)?,
        };
        violations.extend(
            upload_list.and_then(|bytes| version.parse_upload_list(&bytes).err()).map(|error| error.to_string()),
        );
        parent = Some(version);
    }

    let lost_bundles = store.list_lost_bundles()?;
    let lost_task = store.get_active_task()?.filter(|task| lost_bundles.contains(&task.bundle));
    violations.extend(lost_task.map(|task| task.describe_lost_files()));
    Ok(violations)
}

/// Verifies each task's chain of versions and their upload lists, and that a replay of the decision records gives the
/// ledger's rows.
pub fn list_ledger_violations(store: &(impl ReadStore + ?Sized)) -> StoreResult<Vec<String>> {
    let mut violations = Vec::new();
    for task in store.list_task_ids()? {
        let view = store.select_task(task);
        let prefix = if task == TaskId::FIRST { String::new() } else { format!("task {}: ", view.get_task_name()?) };
        violations.extend(list_task_violations(&view)?.into_iter().map(|violation| format!("{prefix}{violation}")));
    }

    let state = store.get_state()?;
    let (mut mark, mut replayed_rows) = (RecordMark::default(), BTreeMap::new());
    for bytes in DECISION_RECORDS.list_all(store)? {
        let record: DecisionRecord = decode_value(&bytes)?;
        if record.parent != mark {
            violations.push(format!("decision record {} names another parent", mark.count + 1));
        }
        mark = record.compute_mark(&bytes);
        replayed_rows.extend(record.rows);
    }
    if mark != state.chain.records {
        violations.push(format!("the decision records end at {}, and not at the chain's head", mark.count));
    }
    // A ledger before version 5 has no records, and a recovery writes its own only when it ends.
    if mark.count > 0 && state.restore.is_none() {
        replayed_rows.retain(|_, value| value.is_some());
        let rows = BTreeMap::from_iter(list_decision_rows(store)?);
        let keys = rows.keys().chain(replayed_rows.keys());
        let difference = keys.into_iter().find(|key| rows.get(*key) != replayed_rows.get(*key));
        violations
            .extend(difference.map(|key| format!("the row with key {key:02x?} differs from the decision records")));
    }
    Ok(violations)
}
