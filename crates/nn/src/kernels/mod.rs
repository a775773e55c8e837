//! SIMD kernels and their run-time selection.
//!
//! The kernels work on *panels*. A panel holds `panel_width` samples, transposed: one row per feature, one SIMD
//! lane per sample. A weight is then a broadcast scalar, which is read from the parameter vector at any stride, so
//! no `f32` product packs or transposes weights, and a layer of width 1 or 22 wastes no lanes. See
//! `journal/decisions/learner/network-kernels.md`.

mod activation;
mod elementwise;
mod portable;
mod product;
mod transpose;
mod vector;
mod weight_gradient;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::sync::OnceLock;

pub use elementwise::AdamStep;
pub use product::{Epilogue, Product};
use vector::Vector;
pub use weight_gradient::PanelRows;

use crate::Error;

/// A set of kernels. `f32` forward passes give the same bits on every x86 set except `Portable`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InstructionSet {
    Avx512Bf16,
    Avx512,
    Avx2,
    Portable,
}

impl InstructionSet {
    /// Fastest first.
    pub(crate) const ALL: [Self; 4] = [Self::Avx512Bf16, Self::Avx512, Self::Avx2, Self::Portable];

    /// Returns `None` if the CPU lacks the instructions. This is the only source of a [`Kernels`] value.
    pub(crate) fn find_kernels(self) -> Option<Kernels> {
        match self {
            Self::Portable => Some(Kernels::new::<portable::Portable, 2, 3>()),
            #[cfg(target_arch = "x86_64")]
            _ => x86::find_kernels(self),
            #[cfg(not(target_arch = "x86_64"))]
            _ => None,
        }
    }
}

static SELECTED_KERNELS: OnceLock<Kernels> = OnceLock::new();

/// Replaces the default, which is the fastest set that the CPU supports, for the whole process. A benchmark calls
/// this before any other function of the crate, to measure what an older CPU would run.
pub fn select_instruction_set(instruction_set: InstructionSet) -> Result<(), Error> {
    let create_error = |reason| Error::UnavailableInstructionSet { instruction_set, reason };
    let kernels = instruction_set.find_kernels().ok_or(create_error("the CPU does not support it"))?;
    SELECTED_KERNELS.set(kernels).map_err(|_| create_error("kernels were already selected"))
}

pub fn get_kernels() -> &'static Kernels {
    SELECTED_KERNELS.get_or_init(|| {
        // Training rounds differently with AVX-512. `PESSIMIST_NO_AVX512` gives a seed one result on every x86 CPU
        // with AVX2, and is off by default because it is slower: journal/decisions/learner/bf16-products.md.
        let candidates = match std::env::var_os("PESSIMIST_NO_AVX512") {
            Some(_) => &[InstructionSet::Avx2, InstructionSet::Portable][..],
            None => &InstructionSet::ALL,
        };
        candidates.iter().find_map(|set| set.find_kernels()).expect("portable kernels always exist")
    })
}

/// The kernels of one instruction set. Panel slices must be aligned to the vector size.
#[derive(Clone, Copy, Debug)]
pub struct Kernels {
    pub panel_width: usize,
    pub load_panel: fn(samples: &[f32], panel: &mut [f32]),
    pub store_panel: fn(panel: &[f32], samples: &mut [f32]),
    pub compute_product: fn(Product),
    pub add_weight_gradient: fn(deltas: PanelRows, inputs: PanelRows, sums: &mut [f32]),
    pub add_row_sums: fn(rows: PanelRows, sums: &mut [f32]),
    pub apply_tanh: fn(values: &mut [f32], derivatives: Option<&mut [f32]>),
    pub apply_silu: fn(values: &mut [f32], derivatives: Option<&mut [f32]>),
    pub apply_adam: fn(AdamStep),
    pub blend_values: fn(target: &mut [f32], source: &[f32], rate: f32),
    pub are_all_finite: fn(values: &[f32]) -> bool,
    pub bf16: Option<Bf16Kernels>,
    /// Returns `f32` kernels with half the panel width and the same results, for a batch that would half fill a panel.
    pub create_half_width: Option<fn() -> Self>,
}

/// Products whose operands are 32-bit words, typed as `f32`, that each hold two BF16 terms of the sum.
#[derive(Clone, Copy, Debug)]
pub struct Bf16Kernels {
    /// Rounds `low[i]` and `high[i]` into `packed[i]`. A `high` that is shorter than `low` is extended with zeros.
    pub pack_pairs: fn(low: &[f32], high: &[f32], packed: &mut [f32]),
    pub compute_product: fn(Product),
    /// The kernels for panels of 1 to 4 times [`BF16_LANE_COUNT`] lanes.
    pub panels_by_width: &'static [PanelKernels; 4],
}

/// The number of lanes in a vector of the BF16 kernels.
pub const BF16_LANE_COUNT: usize = 16;

/// The transposition and the BF16 product for panels of one width.
#[derive(Clone, Copy, Debug)]
pub struct PanelKernels {
    pub load_panel: fn(samples: &[f32], panel: &mut [f32]),
    pub compute_product: fn(Product),
}

impl Kernels {
    /// A panel row is `N` vectors, and a weight gradient tile has `GRADIENT_ROWS` rows. Both are the largest
    /// values at which a tile's accumulators stay in registers.
    fn new<V: Vector, const N: usize, const GRADIENT_ROWS: usize>() -> Self {
        Self {
            panel_width: N * V::LANE_COUNT,
            load_panel: transpose::load_panel::<V, N>,
            store_panel: transpose::store_panel::<V, N>,
            compute_product: product::compute_product::<V, N>,
            add_weight_gradient: weight_gradient::add_weight_gradient::<V, N, GRADIENT_ROWS>,
            add_row_sums: weight_gradient::add_row_sums::<V, N>,
            apply_tanh: activation::apply_activation::<V, true>,
            apply_silu: activation::apply_activation::<V, false>,
            apply_adam: elementwise::apply_adam::<V>,
            blend_values: elementwise::blend_values::<V>,
            are_all_finite: elementwise::are_all_finite::<V>,
            bf16: None,
            create_half_width: None,
        }
    }
}

/// Starts loading `values` into the cache without waiting for them. Stable Rust has this instruction only on x86.
#[inline]
pub fn prefetch_values(values: &[f32]) {
    const VALUES_PER_CACHE_LINE: usize = 16;
    for _value in values.iter().step_by(VALUES_PER_CACHE_LINE).chain(values.last()) {
        #[cfg(target_arch = "x86_64")]
        x86::prefetch_value(_value);
    }
}
