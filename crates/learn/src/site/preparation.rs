//! What a site fits once per run, because it does not depend on the policy.

use pessimist_nn::Mlp;
use pessimist_task::Role;
use serde::{Deserialize, Serialize};

use super::Site;
use super::behavior::fit_behavior;
use super::dynamics::{Residuals, Trend};
use super::influence::{complete_roles, find_echoes};
use super::saturation::{Saturation, apply_saturations};
use super::transitions::{Columns, Transitions};
use crate::random::Generator;
use crate::scaling::{Coordinates, Scaling};
use crate::statistics::compute_quantile;
use crate::{Ablation, GlobalModel};

/// The most that a safe range loses at each end, as a share of the fleet's range.
const MAX_MARGIN: f32 = 0.1;
/// A safe range excludes at most this share of the site's rows at each end.
const RARE_SHARE: f32 = 0.005;
const QUANTILE_ROW_COUNT: usize = 4096;

/// The saved part. All networks work in `coordinates`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Preparation {
    pub coordinates: Coordinates,
    /// This site's measurement, which it uses until the fleet has agreed on one.
    pub influences: Vec<f32>,
    pub columns: Columns,
    pub behavior: Mlp,
    pub trend: Trend,
    is_calibrated: bool,
    roles: Vec<Role>,
    echoes: Vec<bool>,
}

/// The part that is computed again from the log after a restart.
pub struct Dataset {
    /// With effective actions.
    pub transitions: Transitions,
    pub saturations: Vec<Saturation>,
    pub residuals: Residuals,
}

impl Dataset {
    /// Narrows the fleet's `limits` at each end that this site rarely approaches, since operators avoid an end for a
    /// reason. A task without disturbances keeps them: it is usually a mechanism whose best motions are extreme.
    pub fn find_safe_ranges(&self, columns: &Columns, limits: &[[f32; 2]]) -> Vec<[f32; 2]> {
        let (mut ranges, stride) = (limits.to_vec(), self.transitions.count_rows().div_ceil(QUANTILE_ROW_COUNT));

        for &observation in columns.controlled.iter().filter(|_| !columns.disturbances.is_empty()) {
            let iterate_values = || self.transitions.inputs.iterate_rows().step_by(stride).map(|row| row[observation]);
            let [low, high] = limits[observation];
            let margin = MAX_MARGIN * (high - low);
            ranges[observation] = [
                compute_quantile(iterate_values(), RARE_SHARE).min(low + margin).max(low),
                compute_quantile(iterate_values(), 1.0 - RARE_SHARE).max(high - margin).min(high),
            ];
        }
        for saturation in &self.saturations {
            ranges[saturation.observation] = limits[saturation.observation];
        }
        ranges
    }
}

impl Preparation {
    pub fn new(site: &Site, model: &GlobalModel, influences: Vec<f32>, generator: &mut Generator) -> (Self, Dataset) {
        let (mut coordinates, is_calibrated) = (site.coordinates.clone(), model.header.is_calibrated);
        if is_calibrated {
            // Otherwise other sites' states would be far out of range in a column that barely varies here.
            widen_scaling(&mut coordinates.observation, &model.header.coordinates.observation);
            widen_scaling(&mut coordinates.action, &model.header.coordinates.action);
        }
        let (roles, echoes) = read_structure(model, &influences);
        let columns = Columns::new(&roles, site.log.action_count, &site.settings);
        let mut transitions = Transitions::new(&site.log, &coordinates, &columns);
        let behavior = fit_behavior(&transitions, &columns, &echoes, generator);
        let saturations = find_saturations(site, &coordinates, &mut transitions, &columns);
        let trend = Trend::fit_transitions(&transitions, &columns, &site.settings, generator);
        let dataset = Dataset { residuals: trend.compute_residuals(&transitions, &columns), transitions, saturations };
        (Self { coordinates, influences, columns, behavior, trend, is_calibrated, roles, echoes }, dataset)
    }

    pub fn build_dataset(&self, site: &Site) -> Dataset {
        let mut transitions = self.build_logged_transitions(site);
        let saturations = find_saturations(site, &self.coordinates, &mut transitions, &self.columns);
        Dataset { residuals: self.trend.compute_residuals(&transitions, &self.columns), transitions, saturations }
    }

    /// Returns the transitions with the logged actions instead of the effective ones.
    fn build_logged_transitions(&self, site: &Site) -> Transitions {
        Transitions::new(&site.log, &self.coordinates, &self.columns)
    }

    /// Returns false if the fleet has since agreed on coordinates, or on other roles than this site inferred.
    pub fn matches_model(&self, model: &GlobalModel) -> bool {
        self.is_calibrated == model.header.is_calibrated && self.roles == read_structure(model, &self.influences).0
    }

    /// Fits the behavior model again if the fleet has agreed on other echoes than this site inferred.
    pub fn update_behavior(&mut self, site: &Site, model: &GlobalModel, generator: &mut Generator) {
        let (_, echoes) = read_structure(model, &self.influences);
        if echoes != self.echoes {
            self.behavior = fit_behavior(&self.build_logged_transitions(site), &self.columns, &echoes, generator);
            self.echoes = echoes;
        }
    }
}

fn find_saturations(
    site: &Site,
    coordinates: &Coordinates,
    transitions: &mut Transitions,
    columns: &Columns,
) -> Vec<Saturation> {
    let limits = coordinates.observation.normalize_limits(&site.task.observations);
    if site.settings.is_ablated(Ablation::Saturation) {
        Vec::new()
    } else {
        apply_saturations(transitions, columns, &limits)
    }
}

fn widen_scaling(local: &mut Scaling, fleet: &Scaling) {
    local.deviation.iter_mut().zip(&fleet.deviation).for_each(|(local, &fleet)| *local = local.max(fleet));
}

/// Returns the roles and the echoes: the fleet's, or until it has agreed on them, those of `own_influences`.
fn read_structure(model: &GlobalModel, own_influences: &[f32]) -> (Vec<Role>, Vec<bool>) {
    let influences = model.header.influences.as_deref().unwrap_or(own_influences);
    let roles = complete_roles(&model.header.list_roles(), influences);
    let echoes = find_echoes(&roles, influences);
    (roles, echoes)
}
