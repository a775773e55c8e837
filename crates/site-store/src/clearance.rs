//! What the merges' judgements of this site permit under one task.

use std::cell::LazyCell;

use pessimist_site_policy::{Verdict, VerdictKind};
use pessimist_task::{Task, Variable};
use pessimist_types::{Hash, Judgement};

/// The policy file's metadata has this key if the plant's own statement replaced a clearance.
pub const METER_VERIFIED_KEY: &str = "meter_verified";

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Clearance {
    /// Such as `wrong_unit`.
    pub finding: Option<String>,
    /// Whether a merge under the task has used the site.
    is_judged: bool,
    effect_signs: Option<Vec<i8>>,
    is_meter_verified: bool,
}

/// Ends each flag that a later merge has disproved: it has cleared the site under a task with the same signals, or more.
///
/// `judgements` are oldest first. `list_tasks` is called only if there is a flag before a clearance.
pub(crate) fn end_disproved_flags(judgements: &mut [Judgement], list_tasks: impl FnOnce() -> Vec<Task>) {
    let tasks = LazyCell::new(list_tasks);
    // The hash omits `[columns]`, so it can stand for several tasks.
    let find_tasks = |hash: Hash| Vec::from_iter(tasks.iter().filter(|task| task.compute_hash() == hash.to_string()));
    for index in 0..judgements.len() {
        let (flagged, later) = judgements[index..].split_first_mut().expect("index is in the slice");
        let disproves_flag = |later: &&mut Judgement| {
            let (flagged_tasks, later_tasks) = (find_tasks(flagged.task_hash), find_tasks(later.task_hash));
            let is_covered = |task: &&Task| later_tasks.iter().all(|later| has_signals_of(later, task));
            !flagged_tasks.is_empty() && !later_tasks.is_empty() && flagged_tasks.iter().all(is_covered)
        };
        let is_flagged = flagged.effect_signs.is_none() && flagged.finding.is_some();
        let mut clearances = later.iter_mut().filter(|later| is_flagged && later.effect_signs.is_some());
        if let Some(clearance) = clearances.rfind(disproves_flag) {
            *flagged = Judgement { task_hash: flagged.task_hash, ..clearance.clone() };
        }
    }
}

/// Tells whether a merge under `task` examines every value that one under `other` does, with the actions in their order.
fn has_signals_of(task: &Task, other: &Task) -> bool {
    let list_signals = |variables: &[Variable]| {
        let signals = variables.iter().cloned();
        Vec::from_iter(signals.map(|variable| Variable { description: None, min: 0.0, max: 0.0, ..variable }))
    };
    let signals = [list_signals(&task.inputs), list_signals(&task.observations)];
    let other_signals = [list_signals(&other.inputs), list_signals(&other.observations)];
    (task.step_seconds, &task.columns, &task.reward) == (other.step_seconds, &other.columns, &other.reward)
        && list_signals(&task.actions) == list_signals(&other.actions)
        && signals.iter().zip(other_signals).all(|(own, other)| other.iter().all(|signal| own.contains(signal)))
}

fn apply_finding(verdict: &mut Verdict, finding: Option<&str>) {
    verdict.apply_diagnosis(finding);
    if finding == Some(Judgement::LOST_FINDING) {
        (verdict.kind, verdict.estimated_gain) = (VerdictKind::Vetoed, None);
        verdict.reason = "a recovery has lost whether the last run flagged this plant; the next run decides".into();
    }
}

fn create_adopted_verdict() -> Verdict {
    Verdict { kind: VerdictKind::Adopted, reason: String::new(), estimated_gain: None, reward_scale: 1.0 }
}

impl Clearance {
    /// `judgements` are oldest first. Those of later tasks count too, since tasks may share a faulty column.
    pub fn new(judgements: &[Judgement], task_hash: Option<Hash>, is_meter_verified: bool) -> Self {
        let index = judgements.iter().position(|judgement| Some(judgement.task_hash) == task_hash);
        let findings = judgements[index.unwrap_or(0)..].iter().filter_map(|judgement| judgement.finding.as_deref());
        let rank_finding = |finding: &&str| {
            let mut verdict = create_adopted_verdict();
            apply_finding(&mut verdict, Some(finding));
            verdict.kind
        };
        let findings = findings.filter(|finding| !(is_meter_verified && *finding == Verdict::OPPOSITE_EFFECT));
        Self {
            finding: findings.max_by_key(rank_finding).map(Into::into),
            is_judged: index.is_some(),
            effect_signs: index.and_then(|index| judgements[index].effect_signs.clone()),
            is_meter_verified,
        }
    }

    /// For a policy that was adopted on the plant's statement alone, which the plant has retracted.
    pub(crate) fn retract_verification(self) -> Self {
        Self { is_judged: true, ..self }
    }

    /// Applies what holds for any log. `verdict` may be from an earlier derivation.
    pub(crate) fn restrict_verdict(&self, verdict: &mut Verdict) {
        if self.is_judged && self.effect_signs.is_none() && !self.is_meter_verified {
            verdict.apply_clearance(None, &[]);
        }
        apply_finding(verdict, self.finding.as_deref());
    }

    /// Returns the most permissive verdict that [`Self::restrict_verdict`] leaves, unless that is an adoption.
    pub(crate) fn find_restriction(&self) -> Option<Verdict> {
        let mut verdict = create_adopted_verdict();
        self.restrict_verdict(&mut verdict);
        (!verdict.is_adopted()).then_some(verdict)
    }

    /// Applies the clearance to the verdict on a log whose setpoints have `mean_effects`.
    pub fn judge_verdict(&self, verdict: &mut Verdict, mean_effects: &[f32]) {
        if !self.is_meter_verified {
            verdict.apply_clearance(self.effect_signs.as_deref(), mean_effects);
        }
        apply_finding(verdict, self.finding.as_deref());
    }
}

#[cfg(test)]
mod tests {
    use VerdictKind::{Adopted, Uncleared, Vetoed};

    use super::*;

    fn create_judgement(task: u8, finding: Option<&str>, effect_signs: Option<i8>) -> Judgement {
        let (finding, effect_signs) = (finding.map(Into::into), effect_signs.map(|sign| vec![sign]));
        Judgement { task_hash: Hash([task; 32]), finding, effect_signs, ..Judgement::default() }
    }

    fn judge_effect(judgements: &[Judgement], task: u8, effect: f32, is_meter_verified: bool) -> VerdictKind {
        let mut verdict = create_adopted_verdict();
        Clearance::new(judgements, Some(Hash([task; 32])), is_meter_verified).judge_verdict(&mut verdict, &[effect]);
        verdict.kind
    }

    #[test]
    fn offsets_need_a_clearance_for_the_task_and_the_present_effects_or_a_verified_meter() {
        let opposite = Some(Verdict::OPPOSITE_EFFECT);
        for (judgement, effect, expected, expected_if_verified) in [
            (create_judgement(1, None, Some(-1)), -2.0, Adopted, Adopted),
            (create_judgement(1, None, Some(-1)), 2.0, Uncleared, Adopted),
            (create_judgement(1, None, None), -2.0, Uncleared, Adopted),
            (create_judgement(2, None, Some(-1)), -2.0, Uncleared, Adopted),
            (create_judgement(1, opposite, None), 2.0, Uncleared, Adopted),
            (create_judgement(1, Some("wrong_unit"), None), -2.0, Vetoed, Vetoed),
        ] {
            let judgements = [judgement];
            let actual = [false, true].map(|is_verified| judge_effect(&judgements, 1, effect, is_verified));
            assert_eq!(actual, [expected, expected_if_verified], "{judgements:?} {effect}");
        }
        assert_eq!(judge_effect(&[], 1, -2.0, false), Uncleared);
    }

    #[test]
    fn clearance_ends_the_flag_of_another_task_only_if_its_task_has_the_same_signals() {
        let text = "name = 'a'\nstep_seconds = 300\ndiscount = 0.9\n[[actions]]\nname = 'inflow'\nmin = 0\nmax = 9\n\
                    [[observations]]\nname = 'level'\nmin = 0\nmax = 5\n";
        for (later_text, effect_signs, expected) in [
            (text.replace("max = 9", "max = 8"), Some(1), Adopted),
            (format!("{text}[[observations]]\nname = 'outflow'\nmin = 0\nmax = 5"), Some(1), Adopted),
            (text.replace("max = 9", "max = 8"), None, Vetoed),
            (text.replace("level", "outflow"), Some(1), Vetoed),
            (format!("{text}[reward]\nexpression = 'level'"), Some(1), Vetoed),
        ] {
            let tasks = [text, &later_text].map(|text| Task::parse_toml(text).unwrap());
            let hashes = tasks.each_ref().map(|task| task.compute_hash().parse().unwrap());
            let mut judgements = [
                Judgement { task_hash: hashes[0], ..create_judgement(0, Some("wrong_unit"), None) },
                Judgement { task_hash: hashes[1], round: 1, ..create_judgement(0, None, effect_signs) },
            ];
            end_disproved_flags(&mut judgements, || tasks.into());
            let mut verdict = create_adopted_verdict();
            Clearance::new(&judgements, Some(hashes[0]), false).judge_verdict(&mut verdict, &[1.0]);
            assert_eq!(verdict.kind, expected, "{later_text}");
        }
    }

    #[test]
    fn flag_applies_to_its_task_and_to_those_that_were_judged_before() {
        let judgements = [
            create_judgement(1, None, Some(1)),
            create_judgement(2, Some("wrong_unit"), None),
            create_judgement(3, Some(Verdict::OPPOSITE_EFFECT), None),
            create_judgement(4, Some("low_variation"), Some(1)),
        ];
        let actual = [1, 2, 3, 4, 5].map(|task| judge_effect(&judgements, task, 1.0, false));
        assert_eq!(actual, [Vetoed, Vetoed, Uncleared, Adopted, Vetoed]);
    }
}
