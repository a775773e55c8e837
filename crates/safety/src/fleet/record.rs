//! Flat `f32` encoding of a structure whose shape the task determines.

use crate::Error;

/// Larger magnitudes are refused, so that products of two values stay finite.
const MAX_MAGNITUDE: f32 = 1e15;

pub type Visitor<'a> = &'a mut dyn FnMut(&mut f32);

pub trait Record: Clone {
    /// Calls `visit` on every value, in a fixed order.
    fn visit_values(&mut self, visit: Visitor);

    /// Returns `format_version` followed by the values, which [`validate_values`] accepts.
    fn encode_values(&self, format_version: f32) -> Vec<f32> {
        let (mut record, mut values) = (self.clone(), vec![format_version]);
        record.limit_values();
        record.visit_values(&mut |value| values.push(*value));
        values
    }

    fn limit_values(&mut self) {
        self.visit_values(&mut |value| *value = if value.abs() <= MAX_MAGNITUDE { *value } else { 0.0 });
    }

    /// Replaces the values by ones that [`validate_values`] accepted.
    fn decode_values(mut self, values: &[f32]) -> Self {
        let mut values = values[1..].iter();
        self.visit_values(&mut |value| *value = *values.next().expect("the count was validated"));
        self
    }
}

/// Checks the values of the untrusted tensor `name`.
pub fn validate_values(name: &str, values: &[f32], expected_count: usize, format_version: f32) -> Result<(), Error> {
    if values.len() != expected_count || values[0] != format_version {
        return Err(Error::Invalid(format!(
            "tensor {name:?} has {} values and format version {}, expected {expected_count} and {format_version}",
            values.len(),
            values.first().unwrap_or(&0.0)
        )));
    }
    match values.iter().find(|value| value.is_nan() || value.abs() > MAX_MAGNITUDE) {
        Some(value) => {
            Err(Error::Invalid(format!("tensor {name:?} holds {value}, expected at most {MAX_MAGNITUDE:e}")))
        }
        None => Ok(()),
    }
}

impl Record for f32 {
    fn visit_values(&mut self, visit: Visitor) {
        visit(self);
    }
}

impl Record for bool {
    fn visit_values(&mut self, visit: Visitor) {
        let mut value = f32::from(*self);
        visit(&mut value);
        *self = value != 0.0;
    }
}

impl Record for [f32; 2] {
    fn visit_values(&mut self, visit: Visitor) {
        self.iter_mut().for_each(visit);
    }
}

impl<T: Record> Record for Vec<T> {
    fn visit_values(&mut self, visit: Visitor) {
        self.iter_mut().for_each(|item| item.visit_values(visit));
    }
}

/// Implements [`Record`] for a struct. The pattern does not compile if a field is missing.
macro_rules! implement_record {
    ($name:ident: $($field:ident),+) => {
        impl $crate::fleet::record::Record for $name {
            fn visit_values(&mut self, visit: $crate::fleet::record::Visitor) {
                let Self { $($field),+ } = self;
                $($field.visit_values(visit);)+
            }
        }
    };
}
pub(crate) use implement_record;
