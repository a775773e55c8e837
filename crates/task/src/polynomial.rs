//! Bounds the degree and the rounding error of an expression. Rounding turns a polynomial into a step function:
//! `x + 1.5 * 2^52 - 1.5 * 2^52` is `round(x)`. So does the clamping to a column's range.

use std::str::FromStr;

use exmex::{BinOp, MakeOperators, Operator};

use crate::expression::Operators;
use crate::schema::{Field, Slot};

/// The highest degree of a polynomial that is not selective.
const MAX_DEGREE: u32 = 3;
/// The largest rounding error of such a polynomial, as a fraction of its smallest coefficient.
const MAX_ROUNDING_ERROR: f64 = 1.0 / 16.0;
/// The largest change by clamping, as a multiple of the smallest coefficient.
const MAX_CLAMPING_ERROR: f64 = 16.0;
/// A smaller coefficient could underflow.
const MIN_COEFFICIENT: f64 = 1e-20;

/// Bounds on a polynomial of logged values. Its coefficients do not cancel, since rounding errors do not.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Polynomial {
    degree: u32,
    min_coefficient: f64,
    coefficient_sum: f64,
    /// The lowest and the highest value within the ranges of the columns. They are equal if the degree is 0.
    min: f64,
    max: f64,
}

impl Polynomial {
    /// Stands for any expression that is no polynomial of a low degree with a small error.
    pub const SELECTIVE: Self =
        Self { degree: u32::MAX, min_coefficient: 0.0, coefficient_sum: 0.0, min: 0.0, max: 0.0 };

    pub fn from_variable(coefficient: f64, min: f64, max: f64) -> Self {
        Self { degree: 1, min, max, ..Self::from_constant(coefficient) }
    }

    fn from_constant(value: f64) -> Self {
        let min_coefficient = if value == 0.0 { f64::INFINITY } else { value.abs() };
        Self { degree: 0, min_coefficient, coefficient_sum: value.abs(), min: value, max: value }
    }

    pub fn is_selective(self) -> bool {
        self.degree > MAX_DEGREE
    }

    /// A factor can be 0 in nearly every row of a log, as the change of a setpoint or a rounding error can.
    pub fn is_nonlinear(self) -> bool {
        self.degree > 1
    }

    pub fn get_min_coefficient(self) -> Option<f64> {
        (!self.is_selective()).then_some(self.min_coefficient)
    }

    /// An `error` that is NaN exceeds the limit.
    fn limit_error(self, error: f64, max_error: f64) -> Self {
        let is_accurate = error <= max_error * self.min_coefficient && self.min_coefficient >= MIN_COEFFICIENT;
        if is_accurate && !self.is_selective() { self } else { Self::SELECTIVE }
    }

    fn round_result(self) -> Self {
        if self.degree == 0 {
            return Self::from_constant(self.min);
        }
        self.limit_error((self.min.abs() + self.max.abs()) * f64::EPSILON, MAX_ROUNDING_ERROR)
    }

    /// Accounts for the range of `field`, and for the single precision of an observation or an action.
    pub fn store_in_field(self, field: &Field) -> Self {
        let is_single_precision = matches!(field.slot, Slot::Observation(_) | Slot::Action(_));
        let rounding_error = f64::from(is_single_precision) * self.coefficient_sum * f64::from(f32::EPSILON);
        // A product without a sum, such as a unit conversion, nears a bound only if its operands are as large. The
        // change is then a small share of the reading in any unit.
        let (is_product, width) = (self.coefficient_sum == self.min_coefficient, field.max - field.min);
        let measure_error = |excess: f64, bound: f64| {
            if is_product && width <= 2.0 * bound.abs() { 0.0 } else { excess.min(field.get_max_clamping()) }
        };
        let clamping_error =
            measure_error(field.min - self.min, field.min).max(measure_error(self.max - field.max, field.max));
        let tolerance = field.get_range_tolerance();
        let stored =
            Self { min: self.min.max(field.min - tolerance), max: self.max.min(field.max + tolerance), ..self };
        stored.limit_error(rounding_error, MAX_ROUNDING_ERROR).limit_error(clamping_error, MAX_CLAMPING_ERROR)
    }

    fn negate_value(self) -> Self {
        Self { min: -self.max, max: -self.min, ..self }
    }

    fn compute_sum(self, other: Self) -> Self {
        let sum = Self {
            degree: self.degree.max(other.degree),
            min_coefficient: self.min_coefficient.min(other.min_coefficient),
            coefficient_sum: self.coefficient_sum + other.coefficient_sum,
            min: self.min + other.min,
            max: self.max + other.max,
        };
        sum.round_result()
    }

    fn compute_product(self, other: Self) -> Self {
        let extremes = [self.min * other.min, self.min * other.max, self.max * other.min, self.max * other.max];
        let product = Self {
            degree: self.degree.saturating_add(other.degree),
            min_coefficient: self.min_coefficient * other.min_coefficient,
            coefficient_sum: self.coefficient_sum * other.coefficient_sum,
            min: extremes.into_iter().fold(f64::NAN, f64::min),
            max: extremes.into_iter().fold(f64::NAN, f64::max),
        };
        product.round_result()
    }

    fn compute_quotient(self, divisor: Self) -> Self {
        match (self.degree, divisor.degree) {
            (0, 0) => Self::from_constant(self.min / divisor.min),
            (_, 0) => self.compute_product(Self::from_constant(divisor.min.recip())),
            _ => Self::SELECTIVE,
        }
    }

    fn compute_power(self, exponent: Self) -> Self {
        match (self.degree, exponent.degree, (1..=MAX_DEGREE).find(|&count| f64::from(count) == exponent.min)) {
            (0, 0, _) => Self::from_constant(self.min.powf(exponent.min)),
            (_, 0, Some(factor_count)) => (1..factor_count).fold(self, |product, _| product.compute_product(self)),
            _ => Self::SELECTIVE,
        }
    }
}

impl FromStr for Polynomial {
    type Err = std::num::ParseFloatError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self::from_constant)
    }
}

/// [`Operators`] on the bounds of their operands.
#[derive(Clone, Debug)]
pub(crate) struct PolynomialOperators;

impl MakeOperators<Polynomial> for PolynomialOperators {
    fn make<'a>() -> Vec<Operator<'a, Polynomial>> {
        let convert_operator = |operator: Operator<'a, f64>| {
            let symbol = operator.repr();
            let apply: fn(Polynomial, Polynomial) -> Polynomial = match symbol {
                "+" => Polynomial::compute_sum,
                "-" => |left, right| left.compute_sum(right.negate_value()),
                "*" | "~" => Polynomial::compute_product,
                "/" => Polynomial::compute_quotient,
                "^" => Polynomial::compute_power,
                _ => |_, _| Polynomial::SELECTIVE,
            };
            let binary = operator.bin().map(|BinOp { prio, is_commutative, .. }| BinOp { apply, prio, is_commutative });
            match (binary, operator.constant()) {
                (Ok(binary), _) if symbol == "-" => Operator::make_bin_unary(symbol, binary, Polynomial::negate_value),
                (Ok(binary), _) => Operator::make_bin(symbol, binary),
                (_, Some(constant)) => Operator::make_constant(symbol, Polynomial::from_constant(constant)),
                _ => Operator::make_unary(symbol, |_| Polynomial::SELECTIVE),
            }
        };
        Operators::make().into_iter().map(convert_operator).collect()
    }
}
