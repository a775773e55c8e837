//! Joins two networks into one, so that a site's policy is a plain network in every file and rollout.

use pessimist_nn::{Architecture, Mlp};

/// Returns a network that computes the sum of `left` and `right`. Both have SiLU layers, and equal inputs and outputs.
pub fn add_networks(left: &Mlp, right: &Mlp) -> Mlp {
    let depth = [left, right].map(|network| network.get_architecture().hidden_widths.len()).into_iter().max();
    let depth = depth.expect("there are two networks");
    let terms = [left, right].map(|network| extend_depth(network.clone(), depth));
    let [first, second] = terms.each_ref().map(Mlp::get_architecture);
    let hidden_widths =
        first.hidden_widths.iter().zip(&second.hidden_widths).map(|(left, right)| left + right).collect();
    let architecture = Architecture { hidden_widths, ..first.clone() };
    let mut parameters = vec![0.0; architecture.count_parameters()];
    for (index, layer) in architecture.iterate_layers().enumerate() {
        // The terms share the first layer's inputs and the last layer's outputs, and are otherwise side by side.
        let (mut first_input, mut first_output) = (0, 0);
        for term in &terms {
            let part = term.get_architecture().iterate_layers().nth(index).expect("the depths are equal");
            let rows = term.get_parameters()[part.get_weight_range()].chunks_exact(part.input_width);
            for (output, (row, bias)) in (first_output..).zip(rows.zip(&term.get_parameters()[part.get_bias_range()])) {
                let weights = &mut parameters[layer.get_weight_range()][output * layer.input_width + first_input..];
                weights.iter_mut().zip(row).for_each(|(sum, weight)| *sum += weight);
                parameters[layer.get_bias_range()][output] += bias;
            }
            first_input = if index > 0 { part.input_width } else { 0 };
            first_output = if index < depth { part.output_width } else { 0 };
        }
    }
    Mlp::from_parameters(architecture, parameters).expect("the shapes match")
}

/// Appends layers that pass each output on as `silu(x) - silu(-x)`, which equals `x`.
fn extend_depth(mut network: Mlp, depth: usize) -> Mlp {
    while network.get_architecture().hidden_widths.len() < depth {
        let (mut architecture, source) = (network.get_architecture().clone(), network.get_parameters());
        let (layer, width) =
            (architecture.iterate_layers().last().expect("a network has a layer"), architecture.output_width);
        let mut parameters = source[..layer.get_weight_range().start].to_vec();
        for values in [&source[layer.get_weight_range()], &source[layer.get_bias_range()]] {
            parameters.extend(values.iter().copied().chain(values.iter().map(|value| -value)));
        }
        for output in 0..width {
            parameters
                .extend((0..2 * width).map(|input| f32::from(input == output) - f32::from(input == width + output)));
        }
        parameters.resize(parameters.len() + width, 0.0);
        architecture.hidden_widths.push(2 * width);
        network = Mlp::from_parameters(architecture, parameters).expect("the shapes match");
    }
    network
}

#[cfg(test)]
mod tests {
    use pessimist_nn::Matrix;
    use rand::RngExt;

    use super::*;
    use crate::random::create_generator;
    use crate::training::create_architecture;

    #[test]
    fn the_sum_of_networks_of_any_depths_gives_the_sum_of_their_outputs() {
        let generator = &mut create_generator(0, "test", 0);
        let inputs = Matrix::from_slice(2, 3, &[0.5, -2.0, 1.0, 3.0, 0.0, -1.0]);
        for widths in [&[5][..], &[4, 7], &[3, 6, 2, 5]] {
            let [left, right] = [widths, &[6, 4]].map(|widths| {
                let mut network = Mlp::new(create_architecture(3, widths, 2), generator).unwrap();
                network.get_parameters_mut().fill_with(|| generator.random_range(-1.0..1.0));
                network
            });
            let [sum, left, right] =
                [&add_networks(&left, &right), &left, &right].map(|network| network.predict_rows(&inputs));
            for (index, actual) in sum.as_slice().iter().enumerate() {
                let expected = left.as_slice()[index] + right.as_slice()[index];
                assert!((actual - expected).abs() < 1e-4, "output {actual}, expected {expected} for widths {widths:?}");
            }
        }
    }
}
