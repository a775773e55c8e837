//! Whether a site policy may act, and why.

use pessimist_learn::Diagnosis;
use serde::{Deserialize, Serialize};

/// A gain over the plant's own controller and its 90% interval, in reward units per step.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GainEstimate {
    pub mean: f64,
    pub lower: f64,
    pub upper: f64,
}

/// Ordered from the most to the least permissive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VerdictKind {
    /// The policy file may act by itself, and in a trial.
    Adopted,
    /// The log does not show a gain. Only a supervised trial may act.
    InsufficientEvidence,
    /// No merge of three sites has confirmed the sign of the meter. A trial may dither, but no offset may act.
    Uncleared,
    /// The log, a meter or the baseline is wrong. Nothing may act.
    Vetoed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    pub kind: VerdictKind,
    pub reason: String,
    /// `None` if the log holds no evidence.
    pub estimated_gain: Option<GainEstimate>,
    /// The mean absolute logged reward per step.
    pub reward_scale: f64,
}

impl Verdict {
    /// The diagnosis of a site for which [`crate::opposes_effect_signs`] holds.
    pub const OPPOSITE_EFFECT: &str = "opposite_effect";
    /// The `reason` for that diagnosis. A heartbeat carries only this text, by which the pages recognize it.
    pub const OPPOSITE_EFFECT_REASON: &str =
        "the reward responds to the setpoints in the opposite way to most plants'; check the meters";

    pub fn is_adopted(&self) -> bool {
        self.kind == VerdictKind::Adopted
    }

    pub fn allows_trial(&self) -> bool {
        self.kind != VerdictKind::Vetoed
    }

    pub fn allows_offsets(&self) -> bool {
        self.kind < VerdictKind::Uncleared
    }

    /// `effect_signs` are those of most sites in a merge of at least three voters, if one has cleared this site.
    pub fn apply_clearance(&mut self, effect_signs: Option<&[i8]>, mean_effects: &[f32]) {
        let Some(signs) = effect_signs else {
            if self.allows_offsets() {
                self.kind = VerdictKind::Uncleared;
                self.reason = "no merge of at least three plants has checked this plant's meter; if you have \
                               verified it, set meter_verified = true"
                    .into();
            }
            return;
        };
        self.apply_diagnosis(crate::opposes_effect_signs(signs, mean_effects).then_some(Self::OPPOSITE_EFFECT));
    }

    /// `diagnosis` is the latest round's finding about this site. Every flag vetoes.
    pub fn apply_diagnosis(&mut self, diagnosis: Option<&str>) {
        if diagnosis == Some(Self::OPPOSITE_EFFECT) && self.allows_trial() {
            // The plant may really be beyond its optimum, which a trial's dither lets the merge decide.
            (self.kind, self.estimated_gain) = (VerdictKind::Uncleared, None);
            self.reason = Self::OPPOSITE_EFFECT_REASON.into();
        }
        let diagnosis = serde_json::from_value::<Diagnosis>(diagnosis.into()).ok();
        if let Some(diagnosis) = diagnosis.filter(|diagnosis| diagnosis.is_fault()) {
            (self.kind, self.estimated_gain) = (VerdictKind::Vetoed, None);
            self.reason = format!("the merge flagged this plant's log as {diagnosis}; check its meters and units");
        }
    }
}

/// The verdict in format version 1, in which only `reason` tells a veto from insufficient evidence.
#[derive(Deserialize)]
pub(super) struct Version1Verdict {
    pub is_adopted: bool,
    reason: String,
    estimated_gain: Option<GainEstimate>,
    reward_scale: f64,
}

impl From<Version1Verdict> for Verdict {
    fn from(Version1Verdict { is_adopted, mut reason, estimated_gain, reward_scale }: Version1Verdict) -> Self {
        let is_losing = estimated_gain.is_some_and(|gain| gain.upper < 0.0);
        let unproven = if is_losing { VerdictKind::Vetoed } else { VerdictKind::InsufficientEvidence };
        let kind = match reason.as_str() {
            "the plant's trial measured a saving with these offsets" => {
                reason = "the offsets come from an earlier trial, and the log was not checked for them".into();
                unproven
            }
            _ if is_adopted => VerdictKind::Adopted,
            "the estimated gain is too small or too uncertain"
            | "neither this log nor similar plants' have usable variation in the setpoints" => unproven,
            _ => VerdictKind::Vetoed,
        };
        Self { kind, reason, estimated_gain, reward_scale }
    }
}
