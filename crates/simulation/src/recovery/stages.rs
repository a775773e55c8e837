//! An exhaustive model of the stages of an exclusion, without votes and logs.
//!
//! The parent module cannot explore four partners with two old disks. Here one bit stands for a node's log: whether it
//! covers the last decision of a quorum that included the minority.

use pessimist_consensus::rules::ExclusionStage::{Blocking, Ending, Inactive, Stored};
use pessimist_consensus::rules::{self, ExclusionStage};
use stateright::{Model, Property};

const MAX_PARTNERS: usize = 5;

/// A weakened rule. Each one must lead to a violation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum StageFlaw {
    /// A restarted node accepts a barrier with one release too few.
    EarlyBarrier,
    /// A node readmits the minority with one release too few.
    EarlyReadmission,
    /// A node stores the exclusion after one report of each partner. This and the next flaw need two excluded voters.
    SinglePoll,
    /// A restarted node counts every release as that of an inactive voter.
    ActiveRelease,
}

/// `partner_count` voters exclude and readmit the others, which with two partners form a quorum.
#[derive(Debug, Clone, Copy, clap::Args)]
pub struct StageModel {
    #[arg(long = "partners", value_parser = clap::value_parser!(u8).range(4..=MAX_PARTNERS as i64))]
    pub partner_count: u8,
    #[arg(long)]
    pub flaw: Option<StageFlaw>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Partner {
    stage: ExclusionStage,
    is_recovering: bool,
    has_old_disk: bool,
    lacks_decision: bool,
    /// During its recovery, this node has read the report of a partner that had caught up and was inactive.
    has_inactive_release: bool,
    /// One bit for each partner whose report lets this node leave its stage, or end its recovery.
    confirmations: u8,
    /// One bit for each partner that was still binding after all had confirmed.
    second_confirmations: u8,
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

fn is_stored_everywhere(partners: &[Partner]) -> bool {
    rules::may_omit_minority(partners.iter().map(|partner| partner.stage))
}

/// Numbers the partners by their states, so that their identities distinguish fewer states.
fn sort_partners(partners: &mut [Partner]) {
    let get_key = |index: &usize| {
        let own = partners[*index];
        let count_readers = |get_bits: fn(&Partner) -> u8| {
            let readers = partners.iter().filter(|reader| get_bits(reader) & 1 << index != 0);
            readers.map(|reader| 1 << (3 * reader.stage as u32)).sum::<u32>()
        };
        let [confirmations, second_confirmations] =
            [own.confirmations, own.second_confirmations].map(|bits| bits.count_ones() as u8);
        let reader_counts =
            [count_readers(|reader| reader.confirmations), count_readers(|reader| reader.second_confirmations)];
        (Partner { confirmations, second_confirmations, ..own }, reader_counts)
    };
    let mut order = Vec::from_iter(0..partners.len());
    order.sort_by_cached_key(get_key);
    let renumber_bits = |bits: u8| order.iter().enumerate().map(|(new, old)| (bits >> old & 1) << new).sum();
    let previous = partners.to_vec();
    for (partner, own) in partners.iter_mut().zip(order.iter().map(|&index| previous[index])) {
        let [confirmations, second_confirmations] = [own.confirmations, own.second_confirmations].map(renumber_bits);
        *partner = Partner { confirmations, second_confirmations, ..own };
    }
}

impl StageModel {
    fn get_excluded_count(&self) -> usize {
        usize::from(self.partner_count) - 3
    }

    fn get_voter_count(&self) -> usize {
        usize::from(self.partner_count) + self.get_excluded_count()
    }

    fn has_flaw(&self, flaw: StageFlaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// The minority releases every node, and is inactive. A fence from the reports of all voters needs more releases.
    fn may_accept_barrier(&self, own: &Partner) -> bool {
        let count = own.confirmations.count_ones() as usize + usize::from(self.has_flaw(StageFlaw::EarlyBarrier));
        let inactive_count = usize::from(own.has_inactive_release || self.has_flaw(StageFlaw::ActiveRelease));
        let excluded_count = self.get_excluded_count();
        rules::may_accept_barrier(self.get_voter_count(), count + excluded_count, inactive_count + excluded_count)
    }

    fn may_readmit(&self, own: &Partner) -> bool {
        let count = own.confirmations.count_ones() as usize + usize::from(self.has_flaw(StageFlaw::EarlyReadmission));
        rules::may_readmit(self.get_voter_count(), count)
    }

    /// Reading each report as early as possible allows more than any later read.
    fn read_reports(&self, partners: &mut [Partner]) {
        let reports = partners.to_vec();
        for (node, own) in partners.iter_mut().enumerate() {
            let all_peers = ((1 << reports.len()) - 1) ^ (1 << node);
            let iterate_peers = || reports.iter().enumerate().filter(|(peer, _)| *peer != node);
            for (peer, report) in iterate_peers() {
                let confirms_node = match own.stage {
                    Blocking => report.stage.binds_partners() && !report.is_recovering,
                    Stored => false,
                    stage => (stage == Ending || own.is_recovering) && !report.stage.binds_partners(),
                };
                if confirms_node && own.confirmations & 1 << peer == 0 {
                    own.confirmations |= 1 << peer;
                    own.lacks_decision &= own.stage != Blocking || report.lacks_decision;
                }
                own.has_inactive_release |=
                    confirms_node && own.is_recovering && report.stage == Inactive && !report.is_recovering;
            }
            if own.stage == Blocking && own.confirmations == all_peers {
                // `forget_reports` stands for the comparison of the incarnations.
                let is_binding = |(_, report): &(usize, &Partner)| {
                    rules::is_still_binding(0, 0, report.stage) || self.has_flaw(StageFlaw::SinglePoll)
                };
                iterate_peers().filter(is_binding).for_each(|(peer, _)| own.second_confirmations |= 1 << peer);
            }
            // Further reports change nothing, so these states are equivalent.
            if own.stage == Ending && self.may_readmit(own) {
                own.confirmations = all_peers;
            } else if own.is_recovering && own.stage == Inactive && self.may_accept_barrier(own) {
                (own.confirmations, own.has_inactive_release) = (all_peers, true);
            }
        }
    }

    /// A partner that lacks the second report of the restarted `node` needs two reports of its new incarnation.
    fn forget_reports(&self, partners: &mut [Partner], node: usize) {
        for own in partners.iter_mut().filter(|_| !self.has_flaw(StageFlaw::SinglePoll)) {
            if own.stage == Blocking && own.second_confirmations & 1 << node == 0 {
                (own.confirmations, own.second_confirmations) = (own.confirmations & !(1 << node), 0);
            }
        }
    }
}

impl Model for StageModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let partners = &state[..self.partner_count.into()];
        let old_disk_count = partners.iter().filter(|partner| partner.has_old_disk).count();
        let admits_minority = |node: &usize| partners[*node].stage == Inactive && !partners[*node].is_recovering;
        for (node, own) in partners.iter().enumerate() {
            let next_stages: &[_] = match (own.is_recovering, own.stage) {
                (false, Inactive) => &[Blocking],
                (false, Blocking) if own.second_confirmations.count_ones() as usize + 1 == partners.len() => {
                    &[Stored, Ending]
                }
                (false, Blocking | Stored) => &[Ending],
                (false, Ending) if self.may_readmit(own) => &[Inactive],
                (true, Stored) => &[Inactive],
                _ => &[],
            };
            steps.extend(next_stages.iter().map(|&stage| Step::SetStage { node, stage }));
            if own.is_recovering
                && (is_stored_everywhere(partners) || own.stage == Inactive && self.may_accept_barrier(own))
            {
                steps.push(Step::Recover { node });
            }
            steps.push(Step::LosePower { node });
            if own.has_old_disk || old_disk_count < self.get_voter_count() / 2 {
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
        let partners = &mut state[..self.partner_count.into()];
        let change_stage = |own: Partner, stage| Partner {
            stage,
            has_inactive_release: false,
            confirmations: 0,
            second_confirmations: 0,
            ..own
        };
        match step {
            Step::SetStage { node, stage } => partners[node] = change_stage(partners[node], stage),
            Step::DecideWithMinority { nodes } => {
                partners.iter_mut().enumerate().for_each(|(node, own)| own.lacks_decision = !nodes.contains(&node))
            }
            Step::LosePower { node } => {
                let stage = if partners[node].stage == Stored { Stored } else { Inactive };
                partners[node] = Partner { is_recovering: true, ..change_stage(partners[node], stage) };
                self.forget_reports(partners, node);
            }
            Step::RollBack { node, stage } => {
                partners[node] = Partner {
                    stage,
                    is_recovering: true,
                    has_old_disk: true,
                    lacks_decision: true,
                    ..Partner::default()
                };
                self.forget_reports(partners, node);
            }
            Step::Recover { node } => partners[node] = Partner { stage: partners[node].stage, ..Partner::default() },
        }
        self.read_reports(partners);
        sort_partners(partners);
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("a fence that omits the minority covers its decisions", |model: &Self, state: &State| {
            let partners = &state[..model.partner_count.into()];
            !is_stored_everywhere(partners) || partners.iter().any(|partner| !partner.lacks_decision)
        })]
    }
}
