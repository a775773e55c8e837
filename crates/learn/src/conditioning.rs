//! Conditions a Gaussian mixture on some of its columns.
//!
//! A replica does this for every upload, so all components share each matrix product, and a state allocates nothing.

use nalgebra::{DMatrix, DVector};
use pessimist_nn::{Architecture, Matrix, Mlp};

use crate::mixture::{Component, MIXTURE_BANDWIDTH, Mixture, factorize_covariance};
use crate::normalization::MAX_INPUT;

/// A mixture as a function of its known columns.
pub struct ConditionalMixture {
    known_columns: Vec<usize>,
    hidden_columns: Vec<usize>,
    /// For each component, the logarithm of its weighted density at its mean, plus a constant.
    log_weights: Vec<f32>,
    /// Maps the known columns to their standardized offsets from each component, and then to the hidden columns'
    /// conditional means. The components' outputs for one column are adjacent. It is `None` without a component.
    network: Option<Mlp>,
}

impl ConditionalMixture {
    pub fn new(mixture: &Mixture, known_columns: Vec<usize>, width: usize) -> Self {
        let hidden_columns: Vec<usize> = (0..width).filter(|column| !known_columns.contains(column)).collect();
        let (order, known_count) = ([&known_columns[..], &hidden_columns].concat(), known_columns.len());
        let condition = |component| condition_component(component, &order, known_count);
        let conditionals: Vec<_> = mixture.components.iter().filter_map(condition).collect();
        let output_count = width * conditionals.len();
        let mut parameters = vec![0.0; output_count * (known_count + 1)];
        let (weights, biases) = parameters.split_at_mut(output_count * known_count);
        for (component, conditional) in conditionals.iter().enumerate() {
            for column in 0..width {
                let output = column * conditionals.len() + component;
                let row = weights[output * known_count..][..known_count].iter_mut().enumerate();
                row.for_each(|(input, weight)| *weight = conditional.weights[(column, input)] as f32);
                biases[output] = conditional.biases[column] as f32;
            }
        }
        Self {
            known_columns,
            hidden_columns,
            log_weights: conditionals.iter().map(|conditional| conditional.log_weight).collect(),
            network: Mlp::from_parameters(Architecture::new(known_count, &[], output_count), parameters).ok(),
        }
    }

    /// Replaces the hidden columns of `states` by their conditional means. Returns [`Mixture::measure_distances`] for the
    /// known columns.
    pub fn complete_states(&self, states: &mut Matrix) -> Vec<f32> {
        let (state_count, known_count) = (states.get_row_count(), self.known_columns.len());
        let Some(network) = &self.network else {
            states
                .iterate_rows_mut()
                .for_each(|state| self.hidden_columns.iter().for_each(|&column| state[column] = 0.0));
            return vec![f32::MAX; state_count];
        };
        let inputs = Matrix::from_fn(state_count, known_count, |row, index| states[(row, self.known_columns[index])]);
        let (outputs, component_count) = (network.predict_rows(&inputs), self.log_weights.len());
        let mut weights = vec![0.0_f32; component_count];
        let complete_state = |(state, outputs): (&mut [f32], &[f32])| {
            let (offsets, means) = outputs.split_at(known_count * component_count);
            weights.fill(0.0);
            for offsets in offsets.chunks_exact(component_count) {
                weights.iter_mut().zip(offsets).for_each(|(distance, offset)| *distance += offset * offset);
            }
            let distance = weights.iter().copied().fold(f32::MAX, f32::min);
            for (weight, log_weight) in weights.iter_mut().zip(&self.log_weights) {
                *weight = log_weight - 0.5 * weight.min(f32::MAX);
            }
            let max_logit = weights.iter().copied().fold(f32::MIN, f32::max);
            weights.iter_mut().for_each(|logit| *logit = (*logit - max_logit).exp());
            let total_weight: f32 = weights.iter().sum();
            for (&column, means) in self.hidden_columns.iter().zip(means.chunks_exact(component_count)) {
                let sum: f32 = means.iter().zip(&weights).map(|(mean, weight)| mean * weight).sum();
                state[column] = (sum / total_weight).clamp(-MAX_INPUT, MAX_INPUT);
            }
            distance / known_count.max(1) as f32
        };
        states.iterate_rows_mut().zip(outputs.iterate_rows()).map(complete_state).collect()
    }
}

/// One component's part of a [`ConditionalMixture`].
struct ConditionalGaussian {
    weights: DMatrix<f64>,
    biases: DVector<f64>,
    log_weight: f32,
}

/// `order` lists all columns, the `known_count` known ones first.
fn condition_component(component: &Component, order: &[usize], known_count: usize) -> Option<ConditionalGaussian> {
    let (width, hidden_count) = (order.len(), order.len() - known_count);
    let mut weights =
        DMatrix::from_fn(width, known_count, |row, column| component.compute_covariance(order[row], order[column]));
    let factor = factorize_covariance(weights.rows(0, known_count).into(), f64::from(MIXTURE_BANDWIDTH))?;
    let whitening = factor.solve_lower_triangular(&DMatrix::identity(known_count, known_count))?;
    let regression = weights.rows(known_count, hidden_count) * whitening.tr_mul(&whitening);
    weights.rows_mut(0, known_count).copy_from(&whitening);
    weights.rows_mut(known_count, hidden_count).copy_from(&regression);
    let mut biases = DVector::from_fn(width, |row, _| f64::from(component.mean[order[row]]));
    let products = &weights * biases.rows(0, known_count);
    biases.rows_mut(0, known_count).fill(0.0);
    let log_weight = component.weight.ln() - factor.diagonal().iter().map(|value| value.ln() as f32).sum::<f32>();
    Some(ConditionalGaussian { weights, biases: biases - products, log_weight })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::{create_generator, sample_normal};

    #[test]
    fn a_hidden_column_follows_the_components_near_the_known_one() {
        let generator = &mut create_generator(0, "test", 0);
        let values = (0..3000).map(|_| 2.0 * sample_normal(generator)).flat_map(|value| [value.abs(), value]);
        let states = Matrix::from_vec(3000, 2, values.collect());
        let mixture = ConditionalMixture::new(&Mixture::fit_states(&states, 2, generator), vec![1], 2);
        let mut states = Matrix::from_slice(3, 2, &[f32::NAN, -2.0, f32::NAN, 3.0, f32::NAN, 30.0]);
        let distances = mixture.complete_states(&mut states);
        assert!((states[(0, 0)] - 2.0).abs() < 0.2 && (states[(1, 0)] - 3.0).abs() < 0.2, "{states:?}");
        assert!(distances[0] < 2.0 && distances[2] > 100.0, "{distances:?}");
    }
}
