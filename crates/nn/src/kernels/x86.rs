//! AVX2, AVX-512 and AVX-512 BF16.

use std::arch::x86_64::*;
use std::ops::{Add, Div, Mul, Sub};

use bytemuck::{Pod, Zeroable, cast};

use super::vector::Vector;
use super::{Bf16Kernels, InstructionSet, Kernels, PanelKernels, product, transpose};

pub fn find_kernels(instruction_set: InstructionSet) -> Option<Kernels> {
    let has_avx2 = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma");
    let has_avx512 = has_avx2 && is_x86_feature_detected!("avx512f");
    let has_bf16 = has_avx512 && is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("avx512bf16");
    match instruction_set {
        InstructionSet::Avx2 if has_avx2 => Some(Kernels::new::<Avx2, 2, 3>()),
        InstructionSet::Avx512 if has_avx512 => Some(Kernels {
            create_half_width: Some(Kernels::new::<Avx512<false>, 2, 4>),
            ..Kernels::new::<Avx512<false>, 4, 4>()
        }),
        InstructionSet::Avx512Bf16 if has_bf16 => {
            let compute_product = BF16_PANEL_KERNELS[3].compute_product;
            let bf16 = Bf16Kernels { pack_pairs, compute_product, panels_by_width: &BF16_PANEL_KERNELS };
            Some(Kernels { bf16: Some(bf16), ..find_kernels(InstructionSet::Avx512)? })
        }
        _ => None,
    }
}

const BF16_PANEL_KERNELS: [PanelKernels; 4] = [
    create_panel_kernels::<1>(),
    create_panel_kernels::<2>(),
    create_panel_kernels::<3>(),
    create_panel_kernels::<4>(),
];

const fn create_panel_kernels<const N: usize>() -> PanelKernels {
    PanelKernels {
        load_panel: transpose::load_panel::<Avx512<false>, N>,
        compute_product: product::compute_product::<Avx512<true>, N>,
    }
}

#[inline]
pub fn prefetch_value(value: &f32) {
    // SAFETY: SSE is part of the x86-64 baseline, and a prefetch has no observable effect.
    unsafe { _mm_prefetch::<_MM_HINT_T1>(std::ptr::from_ref(value).cast()) }
}

/// Evaluates intrinsics that access no memory.
macro_rules! simd {
    ($expression:expr) => {
        // SAFETY: the types of this module are private, and `find_kernels` uses each after detecting its features.
        unsafe { $expression }
    };
}

macro_rules! implement_operators {
    ($($operator:ident $method:ident $avx2:ident $avx512:ident),*) => {$(
        impl $operator for Avx2 {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                Self(simd!($avx2(self.0, other.0)))
            }
        }

        impl<const BF16: bool> $operator for Avx512<BF16> {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                Self(simd!($avx512(self.0, other.0)))
            }
        }
    )*};
}

implement_operators!(
    Add add _mm256_add_ps _mm512_add_ps,
    Sub sub _mm256_sub_ps _mm512_sub_ps,
    Mul mul _mm256_mul_ps _mm512_mul_ps,
    Div div _mm256_div_ps _mm512_div_ps
);

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
struct Avx2(__m256);

/// With `BF16`, the factors of `add_product` are packed pairs.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
struct Avx512<const BF16: bool>(__m512);

#[target_feature(enable = "avx2,fma")]
fn run_with_avx2<Output>(kernel: impl FnOnce() -> Output) -> Output {
    kernel()
}

#[target_feature(enable = "avx512f")]
fn run_with_avx512<Output>(kernel: impl FnOnce() -> Output) -> Output {
    kernel()
}

#[target_feature(enable = "avx512f,avx512bw,avx512bf16")]
fn run_with_bf16<Output>(kernel: impl FnOnce() -> Output) -> Output {
    kernel()
}

/// The first four values of each row of a matrix.
struct RowPrefixes<'a, const ROW_COUNT: usize> {
    matrix: &'a [f32],
    stride: usize,
}

impl<'a, const ROW_COUNT: usize> RowPrefixes<'a, ROW_COUNT> {
    #[inline(always)]
    fn new(matrix: &'a [f32], stride: usize) -> Self {
        assert!((ROW_COUNT - 1) * stride + 4 <= matrix.len());
        Self { matrix, stride }
    }

    #[inline(always)]
    fn load_row(&self, row: usize) -> __m128 {
        assert!(row < ROW_COUNT);
        // SAFETY: `new` checked the bounds of the last row.
        unsafe { _mm_loadu_ps(self.matrix.as_ptr().add(row * self.stride)) }
    }
}

/// Transposes the 4 x 4 block that four vectors form in each 128-bit lane.
macro_rules! transpose_blocks {
    ($rows:expr, $unpack_low:ident, $unpack_high:ident, $shuffle:ident) => {{
        let [a, b, c, d] = $rows;
        let (ab_low, ab_high) = (simd!($unpack_low(a.0, b.0)), simd!($unpack_high(a.0, b.0)));
        let (cd_low, cd_high) = (simd!($unpack_low(c.0, d.0)), simd!($unpack_high(c.0, d.0)));
        [
            Self(simd!($shuffle::<0x44>(ab_low, cd_low))),
            Self(simd!($shuffle::<0xee>(ab_low, cd_low))),
            Self(simd!($shuffle::<0x44>(ab_high, cd_high))),
            Self(simd!($shuffle::<0xee>(ab_high, cd_high))),
        ]
    }};
}

impl Avx2 {
    #[inline(always)]
    fn add_halves(self) -> [f32; 4] {
        cast(simd!(_mm_add_ps(_mm256_castps256_ps128(self.0), _mm256_extractf128_ps::<1>(self.0))))
    }
}

impl Vector for Avx2 {
    #[inline(always)]
    fn run_with_features<Output>(kernel: impl FnOnce() -> Output) -> Output {
        simd!(run_with_avx2(kernel))
    }

    #[inline(always)]
    fn broadcast_value(value: f32) -> Self {
        Self(simd!(_mm256_set1_ps(value)))
    }

    #[inline(always)]
    fn add_product(self, left: Self, right: Self) -> Self {
        Self(simd!(_mm256_fmadd_ps(left.0, right.0, self.0)))
    }

    #[inline(always)]
    fn shift_into_exponent(self) -> Self {
        cast(simd!(_mm256_slli_epi32::<23>(cast(self))))
    }

    // `maxps` and `minps` return their second operand if either is NaN.
    #[inline(always)]
    fn clamp_below(self, limit: Self) -> Self {
        Self(simd!(_mm256_max_ps(limit.0, self.0)))
    }

    #[inline(always)]
    fn clamp_above(self, limit: Self) -> Self {
        Self(simd!(_mm256_min_ps(limit.0, self.0)))
    }

    #[inline(always)]
    fn keep_where_positive(self, condition: Self) -> Self {
        Self(simd!(_mm256_and_ps(self.0, _mm256_cmp_ps::<_CMP_GT_OQ>(condition.0, _mm256_setzero_ps()))))
    }

    #[inline(always)]
    fn sum_lanes(vectors: [Self; 4]) -> [f32; 4] {
        let [a, b, c, d] = Self::transpose_blocks(vectors);
        ((a + b) + (c + d)).add_halves()
    }

    #[inline(always)]
    fn transpose_blocks(rows: [Self; 4]) -> [Self; 4] {
        transpose_blocks!(rows, _mm256_unpacklo_ps, _mm256_unpackhi_ps, _mm256_shuffle_ps)
    }

    #[inline(always)]
    fn load_columns(matrix: &[f32], stride: usize) -> [Self; 4] {
        let prefixes = RowPrefixes::<8>::new(matrix, stride);
        let mut rows = [Self::zeroed(); 4];
        for (index, row) in rows.iter_mut().enumerate() {
            row.0 = simd!(_mm256_set_m128(prefixes.load_row(index + 4), prefixes.load_row(index)));
        }
        Self::transpose_blocks(rows)
    }
}

impl<const BF16: bool> Vector for Avx512<BF16> {
    #[inline(always)]
    fn run_with_features<Output>(kernel: impl FnOnce() -> Output) -> Output {
        if BF16 { simd!(run_with_bf16(kernel)) } else { simd!(run_with_avx512(kernel)) }
    }

    #[inline(always)]
    fn broadcast_value(value: f32) -> Self {
        Self(simd!(_mm512_set1_ps(value)))
    }

    #[inline(always)]
    fn add_product(self, left: Self, right: Self) -> Self {
        if BF16 {
            Self(simd!(_mm512_dpbf16_ps(self.0, cast(left), cast(right))))
        } else {
            Self(simd!(_mm512_fmadd_ps(left.0, right.0, self.0)))
        }
    }

    #[inline(always)]
    fn shift_into_exponent(self) -> Self {
        cast(simd!(_mm512_slli_epi32::<23>(cast(self))))
    }

    #[inline(always)]
    fn clamp_below(self, limit: Self) -> Self {
        Self(simd!(_mm512_max_ps(limit.0, self.0)))
    }

    #[inline(always)]
    fn clamp_above(self, limit: Self) -> Self {
        Self(simd!(_mm512_min_ps(limit.0, self.0)))
    }

    #[inline(always)]
    fn keep_where_positive(self, condition: Self) -> Self {
        Self(simd!(_mm512_maskz_mov_ps(_mm512_cmp_ps_mask::<_CMP_GT_OQ>(condition.0, _mm512_setzero_ps()), self.0)))
    }

    #[inline(always)]
    fn sum_lanes(vectors: [Self; 4]) -> [f32; 4] {
        let [a, b, c, d] = Self::transpose_blocks(vectors);
        let [low, high]: [Avx2; 2] = cast((a + b) + (c + d));
        (low + high).add_halves()
    }

    #[inline(always)]
    fn transpose_blocks(rows: [Self; 4]) -> [Self; 4] {
        transpose_blocks!(rows, _mm512_unpacklo_ps, _mm512_unpackhi_ps, _mm512_shuffle_ps)
    }

    #[inline(always)]
    fn load_columns(matrix: &[f32], stride: usize) -> [Self; 4] {
        let prefixes = RowPrefixes::<16>::new(matrix, stride);
        let mut rows = [Self::zeroed(); 4];
        for (index, row) in rows.iter_mut().enumerate() {
            row.0 = simd!(_mm512_broadcast_f32x4(prefixes.load_row(index)));
            row.0 = simd!(_mm512_insertf32x4::<1>(row.0, prefixes.load_row(index + 4)));
            row.0 = simd!(_mm512_insertf32x4::<2>(row.0, prefixes.load_row(index + 8)));
            row.0 = simd!(_mm512_insertf32x4::<3>(row.0, prefixes.load_row(index + 12)));
        }
        Self::transpose_blocks(rows)
    }
}

/// The permutation of 16-bit words that interleaves the two halves of a vector.
const INTERLEAVE_HALVES: [u16; 32] = {
    let (mut indices, mut index) = ([0; 32], 0);
    while index < 32 {
        indices[index] = (index / 2 + index % 2 * 16) as u16;
        index += 1;
    }
    indices
};

#[inline(always)]
fn pack_vectors(low: __m512, high: __m512) -> __m512 {
    let halves = simd!(_mm512_cvtne2ps_pbh(high, low));
    cast(simd!(_mm512_permutexvar_epi16(cast(INTERLEAVE_HALVES), cast(halves))))
}

/// Loads `values[start..start + 16]`, with zeros past the end of `values`.
#[inline(always)]
fn load_padded(values: &[f32], start: usize) -> __m512 {
    let values = &values[start.min(values.len())..];
    let mask = ((1_u32 << values.len().min(16)) - 1) as u16;
    // SAFETY: the mask selects only lanes inside `values`, and the other lanes are not accessed.
    unsafe { _mm512_maskz_loadu_ps(mask, values.as_ptr()) }
}

fn pack_pairs(low: &[f32], high: &[f32], packed: &mut [f32]) {
    assert!(packed.len() == low.len() && high.len() <= low.len());
    Avx512::<true>::run_with_features(
        #[inline(always)]
        || {
            let chunks = low.as_chunks::<16>().0.iter().zip(high.as_chunks::<16>().0);
            for (packed, (&low, &high)) in packed.as_chunks_mut::<16>().0.iter_mut().zip(chunks) {
                *packed = cast(pack_vectors(cast(low), cast(high)));
            }
            for start in (high.len() / 16 * 16..low.len()).step_by(16) {
                let vector = pack_vectors(load_padded(low, start), load_padded(high, start));
                let mask = ((1_u32 << (low.len() - start).min(16)) - 1) as u16;
                // SAFETY: the mask selects only lanes inside `packed`, which is as long as `low`.
                unsafe { _mm512_mask_storeu_ps(packed.as_mut_ptr().add(start), mask, vector) };
            }
        },
    );
}
