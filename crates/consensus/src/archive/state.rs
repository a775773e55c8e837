//! What the state machine stores about the archive. It is a pure function of the log.

use openraft::EntryPayload;
use openraft::alias::EntryPayloadOf;
use pessimist_archive::{Key, Location};
use pessimist_protocol::runtime::get_system_time_ms;
use serde::{Deserialize, Serialize};

use crate::types::{Entry, LogId, Proposal, TypeConfig, generate_id};

/// The first byte of an `ArchiveCommand`. That of a ledger command is its format version, which is never 0.
const COMMAND_TAG: u8 = 0;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    pub location: Location,
    /// The directory in `location`.
    pub name: String,
    pub key: Key,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// Only in this mode may a node rebuild from the archive.
    Active,
    /// Becomes `Suspended` once every voter has the entry that set this mode, and can thus refuse a rebuild.
    Suspending,
    /// Becomes `Detached` once every voter, or the archive, has the entry that set this mode.
    Detaching,
    /// Raft alone decides, while the leader brings the archive up to date.
    Suspended,
    Detached,
}

impl Mode {
    /// Whether an entry must be archived before it is applied.
    pub fn is_gated(self) -> bool {
        !matches!(self, Self::Suspended | Self::Detached)
    }
}

/// An entry and a hash of the history up to it. A node that was rolled back can give two entries the same `log_id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub log_id: LogId,
    pub digest: [u8; 32],
}

/// The replicated state of the archive. It exists from the first attachment on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveState {
    /// The ID of the Raft cluster that first attached an archive. A rebuild keeps it.
    pub lineage: u64,
    /// The ID of the last Raft cluster that is known to have extended the history.
    pub cluster_id: u64,
    pub attachment: Attachment,
    pub mode: Mode,
    /// The index of the entry that set `mode`.
    pub changed_index: u64,
    pub position: Position,
}

/// A change applies only if `changed_index` is still that of the state, so a delayed or repeated one has no effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ArchiveCommand {
    /// Sets the mode `Suspended`. `changed_index` is 0 if there is no state.
    Attach {
        changed_index: u64,
        lineage: u64,
        attachment: Attachment,
    },
    SetMode {
        changed_index: u64,
        mode: Mode,
    },
    /// The first command of a new Raft cluster.
    Establish {
        cluster_id: u64,
    },
}

impl ArchiveCommand {
    pub fn to_proposal(&self) -> Proposal {
        let command = postcard::to_extend(self, vec![COMMAND_TAG]).expect("a command has no sequence");
        Proposal { origin_index: 0, nonce: 0, command: command.into() }
    }

    pub fn from_entry(entry: &Entry) -> Option<Self> {
        let EntryPayload::Normal(proposal) = &entry.payload else { return None };
        let body = proposal.command.strip_prefix(&[COMMAND_TAG])?;
        Some(postcard::from_bytes(body).expect("all nodes run one build"))
    }
}

pub fn is_archive_command(proposal: &Proposal) -> bool {
    proposal.command.first() == Some(&COMMAND_TAG)
}

impl ArchiveState {
    pub fn get_index(&self) -> u64 {
        self.position.log_id.index
    }

    pub fn apply_entry(&mut self, entry: &Entry) {
        let mut hasher = blake3::Hasher::new_keyed(&self.position.digest);
        postcard::to_io(entry, &mut hasher).expect("hashing cannot fail");
        self.position = Position { log_id: entry.log_id, digest: hasher.finalize().into() };
        match ArchiveCommand::from_entry(entry) {
            Some(ArchiveCommand::Attach { changed_index, attachment, .. }) if changed_index == self.changed_index => {
                (self.attachment, self.mode, self.changed_index) = (attachment, Mode::Suspended, entry.log_id.index);
            }
            Some(ArchiveCommand::SetMode { changed_index, mode }) if changed_index == self.changed_index => {
                (self.mode, self.changed_index) = (mode, entry.log_id.index);
            }
            Some(ArchiveCommand::Establish { cluster_id }) => self.cluster_id = cluster_id,
            _ => {}
        }
    }

    pub fn with_entries<'a>(mut self, entries: impl IntoIterator<Item = &'a Entry>) -> Self {
        entries.into_iter().for_each(|entry| self.apply_entry(entry));
        self
    }
}

pub fn advance_state(state: &mut Option<ArchiveState>, entry: &Entry) {
    if state.is_none()
        && let Some(ArchiveCommand::Attach { lineage, attachment, .. }) = ArchiveCommand::from_entry(entry)
    {
        let position = Position { log_id: entry.log_id, digest: [0; 32] };
        *state = Some(ArchiveState {
            lineage,
            cluster_id: lineage,
            attachment,
            mode: Mode::Detached,
            changed_index: 0,
            position,
        });
    }
    if let Some(state) = state {
        state.apply_entry(entry);
    }
}

impl Attachment {
    pub fn generate_for_location(location: Location) -> Self {
        Self { location, name: format!("{}-{:x}", get_system_time_ms(), generate_id()), key: Key(rand::random()) }
    }
}

/// Returns the entry with which a new epoch stops relying on the archive, until it has written a snapshot of its own.
///
/// Unless `is_latest_attachment`, a later attachment may have replaced a stolen key, so the epoch gets a new one.
pub fn create_recovery_payload(state: &ArchiveState, is_latest_attachment: bool) -> EntryPayloadOf<TypeConfig> {
    let ArchiveState { changed_index, lineage, .. } = *state;
    let command = match state.mode {
        Mode::Detaching | Mode::Detached => ArchiveCommand::SetMode { changed_index, mode: Mode::Detached },
        _ if is_latest_attachment => ArchiveCommand::SetMode { changed_index, mode: Mode::Suspended },
        _ => {
            let attachment = Attachment::generate_for_location(state.attachment.location.clone());
            ArchiveCommand::Attach { changed_index, lineage, attachment }
        }
    };
    EntryPayload::Normal(command.to_proposal())
}
