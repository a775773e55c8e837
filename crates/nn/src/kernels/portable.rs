//! Four lanes in plain Rust, which the compiler maps to NEON or SSE2.

use std::array::from_fn;
use std::ops::{Add, Div, Mul, Sub};

use bytemuck::{Pod, Zeroable};

use super::vector::Vector;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(16))]
pub struct Portable([f32; 4]);

impl Portable {
    #[inline(always)]
    fn combine_lanes(self, other: Self, operation: impl Fn(f32, f32) -> f32) -> Self {
        Self(from_fn(|lane| operation(self.0[lane], other.0[lane])))
    }
}

macro_rules! implement_operators {
    ($($operator:ident $method:ident),*) => {$(
        impl $operator for Portable {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                self.combine_lanes(other, f32::$method)
            }
        }
    )*};
}

implement_operators!(Add add, Sub sub, Mul mul, Div div);

impl Vector for Portable {
    #[inline(always)]
    fn run_with_features<Output>(kernel: impl FnOnce() -> Output) -> Output {
        kernel()
    }

    #[inline(always)]
    fn broadcast_value(value: f32) -> Self {
        Self([value; 4])
    }

    #[inline(always)]
    fn add_product(self, left: Self, right: Self) -> Self {
        // `mul_add` is a library call on targets whose baseline has no fused instruction.
        if cfg!(target_arch = "aarch64") {
            Self(from_fn(|lane| left.0[lane].mul_add(right.0[lane], self.0[lane])))
        } else {
            self + left * right
        }
    }

    #[inline(always)]
    fn shift_into_exponent(self) -> Self {
        Self(self.0.map(|value| f32::from_bits(value.to_bits() << 23)))
    }

    #[inline(always)]
    fn clamp_below(self, limit: Self) -> Self {
        self.combine_lanes(limit, |value, limit| if value < limit { limit } else { value })
    }

    #[inline(always)]
    fn clamp_above(self, limit: Self) -> Self {
        self.combine_lanes(limit, |value, limit| if value > limit { limit } else { value })
    }

    #[inline(always)]
    fn keep_where_positive(self, condition: Self) -> Self {
        self.combine_lanes(condition, |value, condition| if condition > 0.0 { value } else { 0.0 })
    }

    #[inline(always)]
    fn sum_lanes(vectors: [Self; 4]) -> [f32; 4] {
        vectors.map(|Self([a, b, c, d])| (a + b) + (c + d))
    }

    #[inline(always)]
    fn transpose_blocks(rows: [Self; 4]) -> [Self; 4] {
        Self::load_columns(bytemuck::cast_slice(&rows), 4)
    }

    #[inline(always)]
    fn load_columns(matrix: &[f32], stride: usize) -> [Self; 4] {
        from_fn(|column| Self(from_fn(|row| matrix[row * stride + column])))
    }
}
