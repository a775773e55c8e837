//! The answer to one row.

use jiff::Timestamp;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Status {
    Ok,
    /// A limit or a ramp rate changed the setpoints.
    Limited,
    /// The plant's own controller acts by design: a veto, a withdrawal, a trial's block or a fallback.
    Baseline,
    /// The plant's own controller acts, because the row or the policy is unusable.
    #[default]
    Declined,
}

impl Status {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Ok => "ok",
            Self::Limited => "limited",
            Self::Baseline => "baseline",
            Self::Declined => "declined",
        }
    }
}

/// Why the plant's own controller acts.
#[derive(Clone, Debug)]
pub(crate) enum Fallback {
    Baseline(String),
    Declined(String),
}

/// Vectors have one entry for each of the task's actions.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Decision {
    /// `None` for a live row that could not be read.
    pub timestamp: Option<Timestamp>,
    pub series: String,
    pub status: Status,
    /// Why the plant's own controller acts.
    pub reason: Option<String>,
    /// The values that the plant takes, in its own units. `None` where its own controller acts or it lacks the actuator.
    pub setpoints: Vec<Option<f64>>,
    /// The lowest and highest value that the limits and ramps allow for each of `setpoints`.
    pub allowed_ranges: Vec<Option<(f64, f64)>>,
    /// Each action plus its `offset_from`, in the task's units.
    pub absolute_setpoints: Vec<Option<f64>>,
    pub current_setpoints: Vec<Option<f64>>,
    /// The site model's estimate, in reward units per step, against the plant's own controller.
    pub expected_gain: Option<f64>,
    pub explanation: Option<String>,
}

impl Decision {
    pub fn decline_row(action_count: usize, reason: Option<String>) -> Self {
        Self {
            reason,
            setpoints: vec![None; action_count],
            allowed_ranges: vec![None; action_count],
            absolute_setpoints: vec![None; action_count],
            current_setpoints: vec![None; action_count],
            ..Self::default()
        }
    }
}
