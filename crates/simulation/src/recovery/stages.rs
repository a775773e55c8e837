//! An exhaustive model of the stages of an exclusion, without votes and logs.
//!
//! The parent module cannot explore four partners with two old disks. Here one bit stands for a node's log: whether it
//! covers the last decision of a quorum that included the minority.

use pessimist_consensus::rules::ExclusionStage::{Blocking, Ending, Inactive, Stored};
use pessimist_consensus::rules::{self, ExclusionStage};
use stateright::{Model, Property};

use super::state::MAX_PARTNERS;

const VOTER_COUNT: usize = MAX_PARTNERS + 1;

/// A weakened rule. Each one must lead to a violation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StageFlaw {
    /// A restarted node accepts a barrier with one release too few.
    EarlyBarrier,
    /// A node readmits the minority with one release too few.
    EarlyReadmission,
}

/// Four voters exclude and readmit the fifth.
#[derive(Debug, Clone, Copy)]
pub struct StageModel {
    pub flaw: Option<StageFlaw>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Partner {
    stage: ExclusionStage,
    /// One bit for each partner whose report lets this node leave its stage, or end its recovery.
    confirmations: u8,
    is_recovering: bool,
    has_old_disk: bool,
    lacks_decision: bool,
}

type State = [Partner; MAX_PARTNERS];

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    SetStage { node: usize, stage: ExclusionStage },
    DecideWithMinority { nodes: [usize; 2] },
    LosePower { node: usize },
    RollBack { node: usize, stage: ExclusionStage },
    Recover { node: usize },
}

fn is_stored_everywhere(state: &State) -> bool {
    rules::may_omit_minority(state.iter().map(|partner| partner.stage))
}

impl Model for StageModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let old_disk_count = state.iter().filter(|partner| partner.has_old_disk).count();
        let admits_minority = |node: &usize| state[*node].stage == Inactive && !state[*node].is_recovering;
        for (node, own) in state.iter().enumerate() {
            let count = own.confirmations.count_ones() as usize;
            let count_releases = |flaw| count + usize::from(self.flaw == Some(flaw));
            let next_stages: &[_] = match (own.is_recovering, own.stage) {
                (false, Inactive) => &[Blocking],
                (false, Blocking) if count + 1 == MAX_PARTNERS => &[Stored, Ending],
                (false, Blocking | Stored) => &[Ending],
                (false, Ending) if rules::may_readmit(VOTER_COUNT, count_releases(StageFlaw::EarlyReadmission)) => {
                    &[Inactive]
                }
                (true, Stored) => &[Inactive],
                _ => &[],
            };
            steps.extend(next_stages.iter().map(|&stage| Step::SetStage { node, stage }));
            // The minority releases every node. A fence from the reports of all voters needs more releases than a barrier.
            let accepts_barrier = rules::may_accept_barrier(VOTER_COUNT, count_releases(StageFlaw::EarlyBarrier) + 1);
            if own.is_recovering && (is_stored_everywhere(state) || own.stage == Inactive && accepts_barrier) {
                steps.push(Step::Recover { node });
            }
            steps.push(Step::LosePower { node });
            if own.has_old_disk || old_disk_count < VOTER_COUNT / 2 {
                steps.extend([Inactive, Stored].map(|stage| Step::RollBack { node, stage }));
            }
            if admits_minority(&node) {
                steps.extend(
                    (0..node).filter(admits_minority).map(|other| Step::DecideWithMinority { nodes: [other, node] }),
                );
            }
        }
    }

    fn next_state(&self, previous: &State, step: Step) -> Option<State> {
        let mut state = *previous;
        match step {
            Step::SetStage { node, stage } => (state[node].stage, state[node].confirmations) = (stage, 0),
            Step::DecideWithMinority { nodes } => {
                (0..MAX_PARTNERS).for_each(|node| state[node].lacks_decision = !nodes.contains(&node))
            }
            Step::LosePower { node } => {
                let stage = if state[node].stage == Stored { Stored } else { Inactive };
                state[node] = Partner { stage, confirmations: 0, is_recovering: true, ..state[node] };
            }
            Step::RollBack { node, stage } => {
                state[node] =
                    Partner { stage, confirmations: 0, is_recovering: true, has_old_disk: true, lacks_decision: true }
            }
            Step::Recover { node } => state[node] = Partner { stage: state[node].stage, ..Partner::default() },
        }
        // Reading each report as early as possible allows more than any later read.
        let reports = state;
        for (node, own) in state.iter_mut().enumerate() {
            for (peer, report) in reports.iter().enumerate().filter(|(peer, _)| *peer != node) {
                let confirms_node = match own.stage {
                    Blocking => report.stage.binds_partners() && !report.is_recovering,
                    Stored => false,
                    stage => (stage == Ending || own.is_recovering) && !report.stage.binds_partners(),
                };
                if confirms_node && own.confirmations & 1 << peer == 0 {
                    own.confirmations |= 1 << peer;
                    own.lacks_decision &= own.stage != Blocking || report.lacks_decision;
                }
            }
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("a fence that omits the minority covers its decisions", |_, state: &State| {
            !is_stored_everywhere(state) || state.iter().any(|partner| !partner.lacks_decision)
        })]
    }
}
