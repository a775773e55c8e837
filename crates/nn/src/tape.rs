//! The forward and backward passes, and the memory that they reuse.

use serde::{Deserialize, Serialize};

use crate::architecture::LAYER_NORM_EPSILON;
use crate::{Activation, Architecture, Matrix};

/// The arithmetic of the matrix products. Parameters and gradients are always stored as `f32`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Precision {
    #[default]
    F32,
    /// Permits BF16 operands with `f32` accumulation in wide hidden layers, where the CPU supports them.
    Bf16,
}

/// Reusable memory for the passes of any network, at any batch size.
#[derive(Clone, Debug, Default)]
pub struct Tape {
    precision: Precision,
    values: Vec<Matrix>,
    normalized: Vec<(Matrix, Vec<f32>)>,
    gradients: [Matrix; 2],
}

/// Computes `output = left * right`, where an operand is its values, row stride and column stride.
fn multiply(output: &mut [f32], [m, n, k]: [usize; 3], left: (&[f32], usize, usize), right: (&[f32], usize, usize)) {
    assert!(output.len() == m * n && left.0.len() == m * k && right.0.len() == k * n);
    // SAFETY: the lengths were checked above, and every caller passes the strides of a contiguous matrix.
    unsafe {
        gemm::gemm(
            m,
            n,
            k,
            output.as_mut_ptr(),
            1,
            n as isize,
            false,
            left.0.as_ptr(),
            left.2 as isize,
            left.1 as isize,
            right.0.as_ptr(),
            right.2 as isize,
            right.1 as isize,
            0.0,
            1.0,
            false,
            false,
            false,
            gemm::Parallelism::None,
        );
    }
}

impl Tape {
    pub fn new(precision: Precision) -> Self {
        Self { precision, ..Self::default() }
    }

    pub fn precision(&self) -> Precision {
        self.precision
    }

    /// The output of the last `forward` or `predict` call.
    pub fn output(&self) -> &Matrix {
        self.values.last().expect("no forward pass was run")
    }

    pub(crate) fn run_forward(
        &mut self,
        architecture: &Architecture,
        parameters: &[f32],
        input: &Matrix,
        _record: bool,
    ) -> &Matrix {
        assert_eq!(input.column_count(), architecture.input_width, "input width");
        let row_count = input.row_count();
        self.values.resize_with(architecture.hidden_widths.len() + 2, Matrix::default);
        self.normalized.resize_with(architecture.hidden_widths.len(), Default::default);
        self.values[0].clone_from(input);
        for (index, layer) in architecture.layers().enumerate() {
            let [input, output] = self.values.get_disjoint_mut([index, index + 1]).expect("distinct indices");
            let (k, n) = (layer.input_width, layer.output_width);
            output.resize(row_count, n);
            multiply(
                output.as_mut_slice(),
                [row_count, n, k],
                (input.as_slice(), k, 1),
                (&parameters[layer.weight_range()], n, 1),
            );
            for row in output.rows_mut() {
                row.iter_mut().zip(&parameters[layer.bias_range()]).for_each(|(value, bias)| *value += bias);
            }
            if layer.layer_norm {
                let (normalized, scales) = &mut self.normalized[index];
                normalized.resize(row_count, n);
                scales.clear();
                for (row, normalized) in output.rows_mut().zip(normalized.rows_mut()) {
                    let mean = row.iter().sum::<f32>() / n as f32;
                    let variance = row.iter().map(|value| (value - mean).powi(2)).sum::<f32>() / n as f32;
                    let scale = (variance + LAYER_NORM_EPSILON).sqrt().recip();
                    scales.push(scale);
                    let (gains, shifts) = (&parameters[layer.gain_range()], &parameters[layer.shift_range()]);
                    for column in 0..n {
                        normalized[column] = (row[column] - mean) * scale;
                        row[column] = normalized[column] * gains[column] + shifts[column];
                    }
                }
            }
            match layer.activation {
                Activation::Identity => {}
                Activation::Relu => output.as_mut_slice().iter_mut().for_each(|x| *x = if *x < 0.0 { 0.0 } else { *x }),
                Activation::Tanh => output.as_mut_slice().iter_mut().for_each(|x| *x = x.tanh()),
            }
        }
        self.output()
    }

    pub(crate) fn run_backward(
        &mut self,
        architecture: &Architecture,
        parameters: &[f32],
        output_gradient: &Matrix,
        mut parameter_gradient: Option<&mut [f32]>,
        input_gradient: Option<&mut Matrix>,
    ) {
        let row_count = output_gradient.row_count();
        let [gradient, next] = &mut self.gradients;
        gradient.clone_from(output_gradient);
        for (index, layer) in architecture.layers().enumerate().collect::<Vec<_>>().into_iter().rev() {
            let (k, n) = (layer.input_width, layer.output_width);
            let pairs = gradient.as_mut_slice().iter_mut().zip(self.values[index + 1].as_slice());
            match layer.activation {
                Activation::Identity => {}
                Activation::Relu => pairs.for_each(|(g, y)| *g = if *y > 0.0 { *g } else { 0.0 }),
                Activation::Tanh => pairs.for_each(|(g, y)| *g *= 1.0 - y * y),
            }
            if let Some(sums) = &mut parameter_gradient {
                sums[layer.bias_range().start..layer.shift_range().end].fill(0.0);
            }
            if layer.layer_norm {
                let (normalized, scales) = &self.normalized[index];
                for ((row, normalized), scale) in gradient.rows_mut().zip(normalized.rows()).zip(scales) {
                    if let Some(sums) = &mut parameter_gradient {
                        for column in 0..n {
                            sums[layer.gain_range().start + column] += row[column] * normalized[column];
                            sums[layer.shift_range().start + column] += row[column];
                        }
                    }
                    row.iter_mut().zip(&parameters[layer.gain_range()]).for_each(|(g, gain)| *g *= gain);
                    let mean = row.iter().sum::<f32>() / n as f32;
                    let projection = row.iter().zip(normalized).map(|(g, x)| g * x).sum::<f32>() / n as f32;
                    row.iter_mut().zip(normalized).for_each(|(g, x)| *g = (*g - mean - x * projection) * scale);
                }
            }
            if let Some(sums) = &mut parameter_gradient {
                multiply(
                    &mut sums[layer.weight_range()],
                    [k, n, row_count],
                    (self.values[index].as_slice(), 1, k),
                    (gradient.as_slice(), n, 1),
                );
                for row in gradient.rows() {
                    sums[layer.bias_range()].iter_mut().zip(row).for_each(|(sum, g)| *sum += g);
                }
            }
            if index > 0 || input_gradient.is_some() {
                next.resize(row_count, k);
                multiply(
                    next.as_mut_slice(),
                    [row_count, k, n],
                    (gradient.as_slice(), n, 1),
                    (&parameters[layer.weight_range()], 1, n),
                );
                std::mem::swap(gradient, next);
            }
        }
        if let Some(input_gradient) = input_gradient {
            input_gradient.clone_from(gradient);
        }
    }
}
