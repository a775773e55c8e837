//! Rounding of a setpoint to a tag's data type, without leaving the plant's limits.

/// A value to write, and the range that the written value must be in.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BoundedValue {
    pub value: f64,
    pub min: f64,
    pub max: f64,
}

/// Returns the error, in counts, of a bound that was computed in single precision, such as 0.69999999 for 0.7.
fn compute_tolerance(count: f64) -> f64 {
    (2.0 * f64::from(f32::EPSILON) * count.abs()).clamp(1e-4, 1e-2)
}

/// A server may offer a single-precision value as a double.
pub fn are_equal_as_f32(first: f64, second: f64) -> bool {
    (first - second).abs() <= f64::from(f32::EPSILON) * first.abs()
}

impl BoundedValue {
    pub fn from_exact(value: f64) -> Self {
        Self { value, min: value, max: value }
    }

    /// Returns the integer whose product with `scale` is nearest to the value within the bounds.
    pub fn round_to_count(self, scale: f64) -> Result<i64, String> {
        let (min, max) = (self.min / scale, self.max / scale);
        let (min_count, max_count) = ((min - compute_tolerance(min)).ceil(), (max + compute_tolerance(max)).floor());
        if !(self.value.is_finite() && min_count <= max_count) {
            return Err(format!("no multiple of {scale} near {} is in [{}, {}]", self.value, self.min, self.max));
        }
        // A ramp of less than one count per step would hold the setpoint at its current value, whatever the weather.
        if min_count == max_count && min < max {
            return Err(format!(
                "the limits and ramp_per_hour allow only {} to {}, so a tag with a resolution of {scale} cannot change",
                self.min as f32, self.max as f32
            ));
        }
        Ok((self.value / scale).round().clamp(min_count, max_count) as i64)
    }

    /// Returns the nearest `f32`, or its neighbor if only that is within the bounds.
    pub fn round_to_f32(self) -> f32 {
        let nearest = self.value as f32;
        let is_allowed = |candidate: &f32| (self.min..=self.max).contains(&f64::from(*candidate));
        [nearest, nearest.next_down(), nearest.next_up()].into_iter().find(is_allowed).unwrap_or(nearest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounding_stays_within_the_bounds() {
        let round_value = |value, min, max| BoundedValue { value, min, max }.round_to_count(0.1);
        assert_eq!(round_value(94.96, 70.0, 94.96), Ok(949));
        assert_eq!(round_value(-0.26, -0.26, 5.0), Ok(-2));
        assert_eq!(round_value(0.3, 0.3, 0.3), Ok(3));
        assert_eq!(round_value(80.06, f64::NEG_INFINITY, f64::INFINITY), Ok(801));
        assert_eq!(round_value(0.7_f32.into(), 0.5, 0.7_f32.into()), Ok(7));
        assert_eq!(round_value(80.1_f32.into(), 79.9_f32.into(), 80.1_f32.into()), Ok(801));
        assert!(round_value(80.08, 79.92, 80.08).unwrap_err().contains("cannot change"));
        assert!(round_value(0.35, 0.34, 0.36).is_err());
        assert!(round_value(f64::NAN, 0.0, 1.0).is_err());
        assert_eq!(BoundedValue { value: 0.1, min: 0.0, max: 0.1 }.round_to_f32(), 0.1_f32.next_down());
    }
}
