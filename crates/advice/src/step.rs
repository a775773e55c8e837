//! Groups live rows into steps. A feed may have several rows in each, but ramps and the supervisor advance once a step.

use serde::{Deserialize, Serialize};

use crate::settings::Settings;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct CurrentStep {
    /// When the step began or, if its first row was early, was due. Early rows thus cannot shorten the mean step.
    start_microseconds: Option<i64>,
    /// The time of the step's first row, which selects its dither.
    #[serde(default)]
    pub first_microseconds: Option<i64>,
    latest_microseconds: i64,
    /// The step's latest advice, in the plant's units. It is empty before the first.
    pub setpoints: Vec<Option<f64>>,
    /// For each action with an implicit ramp, the origin of that ramp in the step's first advice.
    #[serde(default)]
    pub ramp_origins: Vec<Option<[f32; 2]>>,
}

impl CurrentStep {
    /// Returns whether the row at `microseconds` belongs to this step. The next begins with the row nearest to its time.
    pub fn includes_row(&self, settings: &Settings, microseconds: i64) -> bool {
        let step = settings.step_microseconds;
        let tolerance = (microseconds - self.latest_microseconds).clamp(0, step) / 2;
        self.start_microseconds
            .is_some_and(|start| (start - step + 1..start + step - tolerance).contains(&microseconds))
    }

    pub fn record_row(&mut self, settings: &Settings, microseconds: i64) {
        if !self.includes_row(settings, microseconds) {
            let earlier_start = self.start_microseconds.filter(|&start| start < microseconds);
            let due_microseconds = earlier_start.map_or(microseconds, |start| start + settings.step_microseconds);
            (self.start_microseconds, self.setpoints) = (Some(due_microseconds.max(microseconds)), Vec::new());
            self.first_microseconds = Some(microseconds);
        }
        self.latest_microseconds = microseconds;
    }

    /// Records the advice for the latest row. A ramp's next change is due one step after the first advice.
    pub fn record_advice(&mut self, setpoints: &[Option<f64>], has_ramp: bool, ramp_origins: Vec<Option<[f32; 2]>>) {
        if has_ramp && self.setpoints.is_empty() {
            self.start_microseconds = self.start_microseconds.max(Some(self.latest_microseconds));
            self.ramp_origins = ramp_origins;
        }
        self.setpoints = setpoints.to_vec();
    }
}
