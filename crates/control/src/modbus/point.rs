//! Modbus addresses and the encoding of their values, which the protocol leaves to each device.

use std::ops::Range;

use serde::Deserialize;

use crate::number::BoundedValue;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Table {
    Coil,
    DiscreteInput,
    InputRegister,
    HoldingRegister,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum DataType {
    I16,
    U16,
    I32,
    U32,
    F32,
    F64,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum WordOrder {
    HighFirst,
    LowFirst,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PointEntry {
    coil: Option<u16>,
    discrete_input: Option<u16>,
    input: Option<u16>,
    holding: Option<u16>,
    #[serde(rename = "type")]
    data_type: Option<DataType>,
    scale: Option<f64>,
    word_order: Option<WordOrder>,
    unit_id: Option<u8>,
}

/// A bit is treated as one `u16` word of 0 or 1.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "PointEntry")]
pub struct Point {
    pub unit_id: Option<u8>,
    pub table: Table,
    /// The zero-based address that is sent in requests.
    pub address: u16,
    data_type: DataType,
    scale: f64,
    word_order: Option<WordOrder>,
}

impl TryFrom<PointEntry> for Point {
    type Error = String;

    fn try_from(entry: PointEntry) -> Result<Self, String> {
        let (table, address) = match (entry.coil, entry.discrete_input, entry.input, entry.holding) {
            (Some(address), None, None, None) => (Table::Coil, address),
            (None, Some(address), None, None) => (Table::DiscreteInput, address),
            (None, None, Some(address), None) => (Table::InputRegister, address),
            (None, None, None, Some(address)) => (Table::HoldingRegister, address),
            _ => return Err("give exactly one of coil, discrete_input, input and holding".into()),
        };
        // The type and the word order have no default, because a wrong one yields plausible values.
        let data_type = match (table, entry.data_type, entry.scale) {
            (Table::Coil | Table::DiscreteInput, None, None) => DataType::U16,
            (Table::Coil | Table::DiscreteInput, ..) => return Err("a bit has no type or scale".into()),
            (_, data_type, _) => data_type.ok_or("a register needs a type: i16, u16, i32, u32, f32 or f64")?,
        };
        let PointEntry { unit_id, scale, word_order, .. } = entry;
        let point = Self { unit_id, table, address, data_type, scale: scale.unwrap_or(1.0), word_order };
        if point.count_words() > 1 && point.word_order.is_none() {
            return Err("a value of several registers needs word_order = \"high_first\" or \"low_first\"".into());
        }
        if !(point.scale.is_finite() && point.scale > 0.0) {
            return Err(format!("scale must be positive, not {}", point.scale));
        }
        if point.get_addresses().end > 1 << 16 {
            return Err(format!("the value at address {address} extends beyond address 65535"));
        }
        Ok(point)
    }
}

impl Point {
    pub fn count_words(&self) -> u16 {
        match self.data_type {
            DataType::I16 | DataType::U16 => 1,
            DataType::I32 | DataType::U32 | DataType::F32 => 2,
            DataType::F64 => 4,
        }
    }

    pub fn get_addresses(&self) -> Range<u32> {
        u32::from(self.address)..u32::from(self.address) + u32::from(self.count_words())
    }

    /// Converts between the device's word order and high-first order, in either direction.
    fn reorder_words(&self, mut words: Vec<u16>) -> Vec<u16> {
        if self.word_order == Some(WordOrder::LowFirst) {
            words.reverse();
        }
        words
    }

    pub fn decode_value(&self, words: Vec<u16>) -> f64 {
        let bits = self.reorder_words(words).into_iter().fold(0, |bits, word| bits << 16 | u64::from(word));
        let count = match self.data_type {
            DataType::I16 => f64::from(bits as i16),
            DataType::I32 => f64::from(bits as i32),
            DataType::U16 | DataType::U32 => bits as f64,
            DataType::F32 => f64::from(f32::from_bits(bits as u32)),
            DataType::F64 => f64::from_bits(bits),
        };
        // Unlike a multiplication by 0.1, a division by 10 gives the nearest decimal.
        count / self.scale.recip()
    }

    pub fn encode_value(&self, bounded: BoundedValue) -> Result<Vec<u16>, String> {
        let encode_integer = |min_count: i64, max_count: i64| match bounded.round_to_count(self.scale)? {
            count if (min_count..=max_count).contains(&count) => Ok(count as u64),
            _ => Err(format!("{} does not fit {:?} with scale {}", bounded.value, self.data_type, self.scale)),
        };
        let [value, min, max] = [bounded.value, bounded.min, bounded.max].map(|value| value / self.scale);
        let bits = match self.data_type {
            DataType::U16 if self.table == Table::Coil => encode_integer(0, 1)?,
            DataType::U16 => encode_integer(0, u16::MAX.into())?,
            DataType::U32 => encode_integer(0, u32::MAX.into())?,
            DataType::I16 => encode_integer(i16::MIN.into(), i16::MAX.into())?,
            DataType::I32 => encode_integer(i32::MIN.into(), i32::MAX.into())?,
            DataType::F32 => BoundedValue { value, min, max }.round_to_f32().to_bits().into(),
            DataType::F64 => value.to_bits(),
        };
        Ok(self.reorder_words((0..self.count_words()).rev().map(|index| (bits >> (16 * index)) as u16).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_point(text: &str) -> Result<Point, String> {
        toml::from_str(&text.replace(", ", "\n")).map_err(|error| error.to_string())
    }

    #[test]
    fn values_have_their_known_encodings() {
        for (text, value, words) in [
            ("holding = 0, type = 'i16', scale = 0.1", -0.1, vec![0xffff]),
            ("holding = 0, type = 'u16', scale = 0.1", 6553.5, vec![0xffff]),
            ("holding = 0, type = 'f32', word_order = 'high_first'", 85.5, vec![0x42ab, 0]),
            ("holding = 0, type = 'f32', word_order = 'low_first'", 85.5, vec![0, 0x42ab]),
            ("holding = 0, type = 'i32', word_order = 'low_first'", -2.0, vec![0xfffe, 0xffff]),
            ("holding = 0, type = 'u32', word_order = 'high_first'", 65538.0, vec![1, 2]),
            ("holding = 0, type = 'f64', word_order = 'high_first'", 1.0, vec![0x3ff0, 0, 0, 0]),
            ("coil = 0", 1.0, vec![1]),
        ] {
            let point = parse_point(text).unwrap();
            assert_eq!(point.encode_value(BoundedValue::from_exact(value)).unwrap(), words, "{text}");
            assert_eq!(point.decode_value(words), value, "{text}");
        }
    }

    #[test]
    fn a_value_outside_the_type_is_rejected() {
        for (text, value) in
            [("holding = 0, type = 'u16'", -1.0), ("holding = 0, type = 'i16'", 4e4), ("coil = 0", 2.0)]
        {
            let error = parse_point(text).unwrap().encode_value(BoundedValue::from_exact(value)).unwrap_err();
            assert!(error.contains("does not fit"), "{error}");
        }
    }

    #[test]
    fn an_ambiguous_point_is_refused() {
        for (text, expected) in [
            ("holding = 0", "needs a type"),
            ("input = 0, type = 'f32'", "needs word_order"),
            ("coil = 0, holding = 1", "exactly one"),
            ("holding = 0, type = 'i16', scale = 0", "scale must be positive"),
            ("holding = 65535, type = 'u32', word_order = 'low_first'", "beyond address"),
        ] {
            assert!(parse_point(text).unwrap_err().contains(expected), "{text}");
        }
    }
}
