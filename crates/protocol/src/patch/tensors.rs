//! The patch format that follows each tensor by its name.
//!
//! After [`MAGIC`] come the header's frame, a frame with the list of [`Part`]s in the postcard encoding, and the two
//! frames of the differences for each changed part. Where a block's values are small multiples of one power of two, its
//! words are those multiples. So their differences are as small as the change, whatever the values' exponents and signs.

use std::collections::BTreeMap;
use std::io;

use half::f16;
use half::slice::HalfFloatSliceExt;
use serde::{Deserialize, Serialize};

use super::{FrameReader, FrameWriter, MAX_FILE_BYTES, Word, create_malformed_error, split_file};

pub const MAGIC: &[u8] = b"PSMPATC2";
/// The number of values that share an exponent.
const BLOCK_LENGTH: usize = 64;

#[derive(Clone, Copy, Serialize, Deserialize)]
enum ValueType {
    F16,
    F32,
}

/// The next bytes of the file's data.
#[derive(Serialize, Deserialize)]
struct Part {
    size_bytes: usize,
    /// Where the base's data has as many bytes for this part. Without it, they are zeros.
    base_offset: Option<usize>,
    /// `None` if the bytes equal the base's. Otherwise each block has an exponent, or `None` for its own bits.
    change: Option<(ValueType, Vec<Option<i8>>)>,
}

/// An entry of a safetensors header. Only the metadata lacks these fields.
#[derive(Deserialize)]
struct TensorEntry {
    dtype: Option<ValueType>,
    data_offsets: Option<[usize; 2]>,
}

impl ValueType {
    fn get_size_bytes(self) -> usize {
        match self {
            Self::F16 => 2,
            Self::F32 => 4,
        }
    }

    /// Converts whole slices, here and in `append_values`, because only those use the processor's vector instructions.
    fn decode_values<'a>(self, block: &[u8], buffer: &'a mut [f32; BLOCK_LENGTH]) -> &'a [f32] {
        let values = &mut buffer[..block.len() / self.get_size_bytes()];
        match self {
            Self::F16 => {
                let halves = &mut [f16::ZERO; BLOCK_LENGTH][..values.len()];
                halves.iter_mut().zip(block.as_chunks().0).for_each(|(half, &bytes)| *half = f16::from_le_bytes(bytes));
                halves.convert_to_f32_slice(values);
            }
            Self::F32 => {
                values
                    .iter_mut()
                    .zip(block.as_chunks().0)
                    .for_each(|(value, &bytes)| *value = f32::from_le_bytes(bytes));
            }
        }
        values
    }

    fn append_values(self, bytes: &mut Vec<u8>, values: &[f32]) {
        match self {
            Self::F16 => {
                let halves = &mut [f16::ZERO; BLOCK_LENGTH][..values.len()];
                halves.convert_from_f32_slice(values);
                bytes.extend(halves.iter().flat_map(|half| half.to_le_bytes()));
            }
            Self::F32 => bytes.extend(values.iter().flat_map(|value| value.to_le_bytes())),
        }
    }

    /// Appends the words of `block`. It rounds values that are no multiples of `2^exponent`, as a base's may be.
    fn append_words(self, words: &mut Vec<Word>, block: &[u8], exponent: Option<i8>) {
        let Some(step) = exponent.map(compute_step) else { return words.extend_from_slice(block.as_chunks().0) };
        words.extend(self.decode_values(block, &mut [0.0; _]).iter().map(|value| round_to_word(value / step)));
    }

    /// Inverts [`Self::append_words`].
    fn append_block(self, bytes: &mut Vec<u8>, words: &[Word], exponent: Option<i8>) {
        let Some(step) = exponent.map(compute_step) else { return bytes.extend_from_slice(words.as_flattened()) };
        let values = &mut [0.0; BLOCK_LENGTH][..words.len()];
        values.iter_mut().zip(words).for_each(|(value, &word)| *value = f32::from(i16::from_le_bytes(word)) * step);
        self.append_values(bytes, values);
    }

    /// Returns, for each block, the largest exponent whose words restore it exactly, if there is one.
    fn find_exponents(self, bytes: &[u8]) -> Vec<Option<i8>> {
        let get_lowest_bit = |value: &f32| {
            (value.to_bits() >> 23 & 0xff) as i32 - 150 + (value.to_bits() | 1 << 23).trailing_zeros() as i32
        };
        let (mut values, mut words, mut restored) = ([0.0; _], Vec::new(), Vec::new());
        let find_exponent = |block| {
            let values = self.decode_values(block, &mut values).iter();
            let exponent = values.filter(|&&value| value != 0.0).map(get_lowest_bit).min();
            let exponent = i8::try_from(exponent.unwrap_or(0)).ok();
            words.clear();
            restored.clear();
            self.append_words(&mut words, block, exponent);
            self.append_block(&mut restored, &words, exponent);
            exponent.filter(|_| restored == block)
        };
        self.split_blocks(bytes).map(find_exponent).collect()
    }

    fn split_blocks(self, bytes: &[u8]) -> impl ExactSizeIterator<Item = &[u8]> {
        bytes.chunks(BLOCK_LENGTH * self.get_size_bytes())
    }

    fn convert_to_words(self, bytes: &[u8], exponents: &[Option<i8>]) -> Vec<Word> {
        let mut words = Vec::with_capacity(bytes.len() / 2);
        for (block, &exponent) in self.split_blocks(bytes).zip(exponents) {
            self.append_words(&mut words, block, exponent);
        }
        words
    }
}

/// Returns the nearest `i16`, and 0 for a NaN. Unlike `round` and a cast, this compiles to vector instructions.
fn round_to_word(value: f32) -> Word {
    // The sum's last bit has the weight 1, and its last 16 bits are those of the integer.
    const OFFSET: f32 = (3 << 22) as f32;
    let value = if value.is_nan() { 0.0 } else { value.clamp(i16::MIN.into(), i16::MAX.into()) };
    ((value + OFFSET).to_bits() as u16).to_le_bytes()
}

/// Returns `2^exponent`, which `powi` need not give exactly on every platform.
fn compute_step(exponent: i8) -> f32 {
    f32::from_bits(((i32::from(exponent) + 127).max(1) as u32) << 23)
}

/// Returns each tensor's type and the range of its bytes in the data, by name.
fn list_tensors(header: &[u8]) -> Option<BTreeMap<String, (ValueType, [usize; 2])>> {
    let entries: BTreeMap<String, TensorEntry> = serde_json::from_slice(header.get(8..)?).ok()?;
    Some(entries.into_iter().filter_map(|(name, entry)| Some((name, entry.dtype.zip(entry.data_offsets)?))).collect())
}

/// Returns `None` unless F16 and F32 tensors cover the data of `file`.
fn list_parts(base: &[u8], file: &[u8]) -> Option<Vec<Part>> {
    let ((base_header, base_data), (header, data)) = (split_file(base), split_file(file));
    let (base_tensors, mut tensors) =
        (list_tensors(base_header).unwrap_or_default(), Vec::from_iter(list_tensors(header)?));
    tensors.sort_by_key(|(_, (_, offsets))| *offsets);
    let (mut parts, mut offset) = (Vec::<Part>::new(), 0);
    for (name, (value_type, [start, end])) in tensors {
        let bytes =
            data.get(start..end).filter(|bytes| start == offset && bytes.len() % value_type.get_size_bytes() == 0)?;
        let base_tensor =
            base_tensors.get(&name).and_then(|&(_, [start, end])| Some((start, base_data.get(start..end)?)));
        let (base_offset, base_bytes) = base_tensor.filter(|(_, base_bytes)| base_bytes.len() == bytes.len()).unzip();
        let change = (base_bytes != Some(bytes)).then(|| (value_type, value_type.find_exponents(bytes)));
        match parts.last_mut() {
            Some(Part { size_bytes, base_offset: Some(previous_offset), change: None })
                if change.is_none() && base_offset == Some(*previous_offset + *size_bytes) =>
            {
                *size_bytes += bytes.len();
            }
            _ => parts.push(Part { size_bytes: bytes.len(), base_offset, change }),
        }
        offset = end;
    }
    (offset == data.len()).then_some(parts)
}

impl Part {
    fn read_base(&self, base_data: &[u8]) -> io::Result<Vec<u8>> {
        let Some(offset) = self.base_offset else { return Ok(vec![0; self.size_bytes]) };
        let bytes = base_data.get(offset..).and_then(|rest| rest.get(..self.size_bytes));
        bytes.map(<[u8]>::to_vec).ok_or_else(create_malformed_error)
    }
}

/// Falls back to [`super::create_patch`] if `file` is not a safetensors file of F16 and F32 tensors.
pub fn create_tensor_patch(base: &[u8], file: &[u8]) -> io::Result<Vec<u8>> {
    let Some(parts) = list_parts(base, file) else { return super::create_patch(base, file) };
    let ((base_header, base_data), (header, mut data)) = (split_file(base), split_file(file));
    let mut writer = FrameWriter::new(MAGIC);
    writer.write_frame(header, base_header)?;
    writer.write_frame(&postcard::to_stdvec(&parts).map_err(io::Error::other)?, &[])?;
    for part in &parts {
        let bytes = data.split_off(..part.size_bytes).expect("the parts cover the data");
        if let Some((value_type, exponents)) = &part.change {
            let base_words = value_type.convert_to_words(&part.read_base(base_data)?, exponents);
            writer.write_differences(&value_type.convert_to_words(bytes, exponents), &base_words)?;
        }
    }
    Ok(writer.patch)
}

/// `frames` is the patch after its [`MAGIC`].
pub(super) fn apply_tensor_patch(base: &[u8], frames: &[u8]) -> io::Result<Vec<u8>> {
    let ((base_header, base_data), mut reader) = (split_file(base), FrameReader::new(frames));
    let mut file = reader.read_frame(base_header)?;
    let parts: Vec<Part> = postcard::from_bytes(&reader.read_frame(&[])?).map_err(|_| create_malformed_error())?;
    let data_bytes = parts.iter().fold(0, |sum, part| part.size_bytes.saturating_add(sum));
    if data_bytes > MAX_FILE_BYTES {
        return Err(create_malformed_error());
    }
    file.reserve_exact(data_bytes);
    for part in &parts {
        let base_bytes = part.read_base(base_data)?;
        let Some((value_type, exponents)) = &part.change else {
            file.extend(base_bytes);
            continue;
        };
        let base_words = value_type.convert_to_words(&base_bytes, exponents);
        let words = reader.read_differences(|word_count| (word_count == base_words.len()).then_some(base_words))?;
        let mut rest = &words[..];
        for (block, &exponent) in value_type.split_blocks(&base_bytes).zip(exponents) {
            let word_count = block.len() / exponent.map_or(2, |_| value_type.get_size_bytes());
            value_type.append_block(&mut file, rest.split_off(..word_count).expect("the base has as many"), exponent);
        }
    }
    Ok(file)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::super::{apply_patch, create_patch};
    use super::*;

    fn create_file(tensors: &[(&str, ValueType, &[f32])]) -> Vec<u8> {
        let (mut header, mut data) = (serde_json::json!({"__metadata__": {"site": "a"}}), Vec::new());
        for (name, value_type, values) in tensors {
            let start = data.len();
            match value_type {
                ValueType::F16 => data.extend(values.iter().flat_map(|&value| f16::from_f32(value).to_le_bytes())),
                ValueType::F32 => data.extend(values.iter().flat_map(|value| value.to_le_bytes())),
            }
            header[name] = serde_json::json!({"dtype": value_type, "data_offsets": [start, data.len()]});
        }
        let header = header.to_string();
        [&(header.len() as u64).to_le_bytes(), header.as_bytes(), &data].concat()
    }

    /// Draws multiples of `step`, up to `max_multiple` in magnitude.
    fn draw_values(seed: u64, count: usize, max_multiple: i32, step: f32) -> Vec<f32> {
        let mut random = StdRng::seed_from_u64(seed);
        (0..count).map(|_| random.random_range(-max_multiple..=max_multiple) as f32 * step).collect()
    }

    #[test]
    fn any_file_is_restored_from_any_base() {
        let special = [0.0, -0.0, f32::NAN, f32::INFINITY, f32::MAX, f32::MIN_POSITIVE, 1e-45, 6e-8, 32768.0, -32768.0];
        let mut value_lists = vec![Vec::new(), special.to_vec()];
        value_lists.extend(special.map(|value| vec![value; 130]));
        value_lists.extend([(99, 0.25), (99, 0.013), (40_000, 1.0)].map(|(max, step)| draw_values(0, 130, max, step)));
        let mut files = vec![Vec::new(), vec![0xff; 101], vec![0; 9]];
        for values in &value_lists {
            let (a, b) = (("a", ValueType::F16, &values[..]), ("b", ValueType::F32, &values[..]));
            files.extend([&[a, b][..], &[b, a], &[b], &[("a", ValueType::F32, values)]].map(create_file));
            files.extend([1, 2].map(|count| [create_file(&[a]), vec![7; count]].concat()));
        }
        for (base, file) in files.iter().flat_map(|base| files.iter().map(move |file| (base, file))) {
            assert_eq!(apply_patch(base, &create_tensor_patch(base, file).unwrap()).unwrap(), *file);
        }
    }

    #[test]
    fn word_is_the_nearest_integer_within_its_range() {
        let special = [f32::NAN, -f32::NAN, f32::INFINITY, f32::NEG_INFINITY, -0.0, 1e-45, 1e9];
        for value in (-140_000..140_000).map(|quarters| quarters as f32 / 4.0).chain(special) {
            assert_eq!(round_to_word(value), (value.round_ties_even() as i16).to_le_bytes(), "{value}");
        }
    }

    #[test]
    fn patch_costs_only_the_changes_also_beside_a_removed_tensor() {
        let (constant, values) = (draw_values(0, 4000, 1 << 20, 0.013), draw_values(1, 4000, 100, 1.0 / 256.0));
        let changes = draw_values(2, 4000, 3, 1.0 / 256.0);
        let changed = Vec::from_iter(values.iter().zip(changes).map(|(value, change)| value + change));
        let constant_tensor = ("a", ValueType::F32, &constant[..]);
        let base = create_file(&[constant_tensor, ("b", ValueType::F16, &values), ("c", ValueType::F16, &values)]);
        let file = create_file(&[constant_tensor, ("b", ValueType::F16, &changed)]);
        // 7 equally likely changes need 2.8 bits each.
        assert!(create_tensor_patch(&base, &file).unwrap().len() < 4000 * 3 / 8 + 200);
        assert!(create_patch(&base, &file).unwrap().len() > 10_000);
    }

    #[test]
    fn damaged_or_oversized_patch_never_panics() {
        let [base, file] = [0, 1].map(|seed| {
            let values = draw_values(seed, 70, 9, 0.5);
            create_file(&[
                ("a", ValueType::F16, &values),
                ("b", ValueType::F32, &[0.1; 3]),
                ("c", ValueType::F32, &values),
            ])
        });
        let patch = create_tensor_patch(&base, &file).unwrap();
        for index in 0..patch.len() {
            apply_patch(&base, &patch[..index]).unwrap_err();
            for bit in 0..8 {
                let mut damaged = patch.clone();
                damaged[index] ^= 1 << bit;
                assert!(apply_patch(&base, &damaged).map_or(0, |file| file.len()) <= 2 * MAX_FILE_BYTES);
            }
        }
        apply_patch(&[], &patch).unwrap_err();
        let large_file = create_file(&[("a", ValueType::F32, &vec![0.0; MAX_FILE_BYTES])]);
        apply_patch(&large_file, &create_tensor_patch(&large_file, &large_file).unwrap()).unwrap_err();
    }
}
