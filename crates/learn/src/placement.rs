//! Expresses the evaluation states, and the parent's actions there, in one site's coordinates.

use pessimist_nn::Matrix;

use crate::conditioning::ConditionalMixture;
use crate::context::Origin;
use crate::normalization::MAX_INPUT;
use crate::states::count_diagnosis_rows;
use crate::statistics::MAX_MAGNITUDE;
use crate::upload::{Summary, Upload};
use crate::{Error, EvaluationStates};

/// The state distance that is added for each observation that only one of the state and the site has.
const ABSENCE_DISTANCE: f32 = 1.0;

/// One row for each selected evaluation state.
pub struct Placement {
    /// The inputs of the site's networks.
    pub inputs: Matrix,
    pub actions: Matrix,
    /// The change of each of the parent's outputs that changes the site's action by 1.
    pub action_scales: Vec<f32>,
    /// The distances from the site's logged states.
    pub distances: Vec<f32>,
}

impl Placement {
    /// Returns the placements of the diagnosis states and of those at `indices`. Under a relative parent, the former get
    /// their hidden columns from the site's logged states, and the latter from the states that its policy visits.
    pub fn create_pair<Critic>(
        upload: &Upload<Critic>,
        states: &EvaluationStates,
        indices: &[usize],
    ) -> Result<[Self; 2], Error> {
        let summary = &upload.summary;
        let diagnosis_indices: Vec<usize> = (0..count_diagnosis_rows(states.count_states())).collect();
        let mut placements = match &upload.origin {
            _ if !states.parent.is_relative() => {
                [&diagnosis_indices, indices].map(|indices| Self::from_absolute_states(summary, states, indices))
            }
            Some(origin) => {
                let width = states.parent.count_observations();
                let [logged, visited] = [&summary.logged_states, &summary.visited_states].map(|mixture| {
                    ConditionalMixture::new(
                        mixture,
                        (0..width).filter(|&column| origin.is_visible(column)).collect(),
                        width,
                    )
                });
                [(None, &diagnosis_indices[..]), (Some(&visited), indices)]
                    .map(|(visited, indices)| Self::from_relative_states(origin, &logged, visited, states, indices))
            }
            None => return Err(Error::Malformed("tensor \"origin\" is missing".into())),
        };
        let distances = placements.iter_mut().flat_map(|placement| &mut placement.distances);
        distances.for_each(|distance| *distance = distance.min(MAX_MAGNITUDE));
        Ok(placements)
    }

    fn from_relative_states(
        origin: &Origin,
        logged: &ConditionalMixture,
        visited: Option<&ConditionalMixture>,
        states: &EvaluationStates,
        indices: &[usize],
    ) -> Self {
        let mut inputs = origin.locate_states(&states.observations, indices);
        let distances = logged.complete_states(&mut inputs);
        if let Some(visited) = visited {
            visited.complete_states(&mut inputs);
        }
        let units = origin.get_relative_coordinates(&states.parent.header.action_units).action.scale;
        let mut actions = origin.network.predict_rows(&inputs);
        for (actions, &state) in actions.iterate_rows_mut().zip(indices) {
            let offsets = states.actions.get_row(state).iter().zip(&units);
            actions.iter_mut().zip(offsets).for_each(|(action, (offset, unit))| *action += offset * unit);
        }
        Self { inputs, actions, action_scales: units.iter().map(|unit| unit.recip()).collect(), distances }
    }

    fn from_absolute_states(summary: &Summary, states: &EvaluationStates, indices: &[usize]) -> Self {
        let (statistics, site_constants) = (&summary.statistics, states.parent.get_site_constants());
        let (fleet, site) =
            (states.parent.get_site_normalizations(&statistics.profile), statistics.moments.replace_zero_scales());
        let (to_site, action_to_site) =
            (fleet.observation.get_conversion(&site.observation), fleet.action.get_conversion(&site.action));
        let width = to_site.mean.len();

        // Where either the state or the site lacks an observation, it gets the site's mean. So does a site constant,
        // which the merge compares by itself.
        let is_ignored = |column: usize| {
            statistics.profile.is_absent(column)
                || statistics.get_constant(column).is_some() && site_constants.contains(&column)
        };
        let select_observations = |observations: &Matrix| {
            Matrix::from_fn(indices.len(), width, |row, column| {
                let value = observations[(indices[row], column)];
                if value.is_nan() || is_ignored(column) { to_site.mean[column] } else { value }
            })
        };
        let observations = select_observations(&states.observations);
        // The networks have learned nothing about an observation that is constant at the site.
        let get_input = |row, column| match statistics.moments.observation.scale[column] > 0.0 {
            true => to_site.normalize_value(column, observations[(row, column)]).clamp(-MAX_INPUT, MAX_INPUT),
            false => 0.0,
        };
        let get_action =
            |row: usize, action| action_to_site.normalize_value(action, states.actions[(indices[row], action)]);

        let logged_states =
            summary.logged_states.clone().normalize_states(&site.observation.get_conversion(&fleet.observation));
        let mut distances = logged_states.measure_distances(&select_observations(&states.distance_observations));
        for (distance, &index) in distances.iter_mut().zip(indices) {
            let values = states.observations.get_row(index).iter().enumerate();
            let mismatches = values.filter(|(column, value)| value.is_nan() != statistics.profile.is_absent(*column));
            *distance *= width as f32 / width.saturating_sub(site_constants.len()).max(1) as f32;
            *distance += ABSENCE_DISTANCE * mismatches.count() as f32;
        }
        Self {
            inputs: Matrix::from_fn(indices.len(), width, get_input),
            actions: Matrix::from_fn(indices.len(), action_to_site.scale.len(), get_action),
            action_scales: action_to_site.scale,
            distances,
        }
    }
}
