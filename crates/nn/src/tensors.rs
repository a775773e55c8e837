//! Named `f32` tensors in the safetensors format, stored as `F32` or `F16`.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;

use half::f16;
use half::slice::{HalfBitsSliceExt, HalfFloatSliceExt};
use half::vec::HalfFloatVecExt;
use safetensors::Dtype;
use safetensors::tensor::Metadata;
use serde_json::json;

use crate::kernels::get_kernels;
use crate::{Architecture, Error, Mlp, MlpView};

const _: () = assert!(cfg!(target_endian = "little"), "tensor bytes are reinterpreted as little-endian f32");

/// The largest accepted header. Parsing one allocates several times its size.
const MAX_HEADER_BYTES: u64 = 1 << 20;
const MAX_MESSAGE_CHARS: usize = 300;
const METADATA_KEY: &str = "__metadata__";

/// A row-major tensor whose values are owned or borrowed.
#[derive(Clone, Debug)]
pub struct Tensor<'a> {
    shape: Vec<usize>,
    storage: Storage<'a>,
}

#[derive(Clone, Debug)]
enum Storage<'a> {
    F32(Cow<'a, [f32]>),
    /// Decoded on first use, so that validating or streaming a large tensor allocates nothing.
    F16 {
        bits: Cow<'a, [u16]>,
        decoded: OnceLock<Vec<f32>>,
    },
}

impl Tensor<'_> {
    pub fn get_shape(&self) -> &[usize] {
        &self.shape
    }

    pub fn get_values(&self) -> &[f32] {
        match &self.storage {
            Storage::F32(values) => values,
            Storage::F16 { bits, decoded } => decoded.get_or_init(|| bits.reinterpret_cast::<f16>().to_f32_vec()),
        }
    }

    /// Returns a part of the values, which is decoded into `buffer` if necessary.
    pub(crate) fn read_range<'b>(&'b self, range: Range<usize>, buffer: &'b mut Vec<f32>) -> &'b [f32] {
        match &self.storage {
            Storage::F32(values) => &values[range],
            Storage::F16 { bits, .. } => {
                buffer.resize(range.len(), 0.0);
                bits[range].reinterpret_cast::<f16>().convert_to_f32_slice(buffer);
                buffer
            }
        }
    }

    fn is_finite(&self) -> bool {
        match &self.storage {
            Storage::F32(values) => are_all_finite(values),
            Storage::F16 { bits, .. } => {
                bits.iter().fold(0, |max, bits| max.max(bits & 0x7fff)) < f16::INFINITY.to_bits()
            }
        }
    }

    fn get_encoding(&self) -> (Dtype, &[u8]) {
        match &self.storage {
            Storage::F32(values) => (Dtype::F32, bytemuck::cast_slice(values)),
            Storage::F16 { bits, .. } => (Dtype::F16, bytemuck::cast_slice(bits)),
        }
    }
}

impl PartialEq for Tensor<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.shape == other.shape && self.get_encoding() == other.get_encoding()
    }
}

/// The contents of a safetensors file. `TensorMap<'static>` owns its values.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TensorMap<'a> {
    pub metadata: BTreeMap<String, String>,
    tensors: BTreeMap<String, Tensor<'a>>,
}

impl<'a> TensorMap<'a> {
    /// Adds or replaces a tensor. `values` is a `Vec<f32>` or a `&[f32]`.
    pub fn insert_tensor(&mut self, name: impl Into<String>, shape: &[usize], values: impl Into<Cow<'a, [f32]>>) {
        let (name, values) = (name.into(), values.into());
        assert_ne!(name, METADATA_KEY, "reserved tensor name");
        assert_eq!(values.len(), shape.iter().product::<usize>(), "value count of tensor {name:?}, shape {shape:?}");
        self.tensors.insert(name, Tensor { shape: shape.to_vec(), storage: Storage::F32(values) });
    }

    /// Adds or replaces a tensor of rank 1, such as a network's flat parameters.
    pub fn insert_vector(&mut self, name: impl Into<String>, values: impl Into<Cow<'a, [f32]>>) {
        let values = values.into();
        self.insert_tensor(name, &[values.len()], values);
    }

    /// Adds or replaces a tensor of rank 1 that is stored in half the bytes: see [`round_to_half_precision`].
    pub fn insert_half_precision_vector(&mut self, name: impl Into<String>, values: &[f32]) {
        let bits = Vec::<f16>::from_f32_slice(values).reinterpret_into().into();
        let storage = Storage::F16 { bits, decoded: OnceLock::new() };
        self.tensors.insert(name.into(), Tensor { shape: vec![values.len()], storage });
    }

    /// The tensors, sorted by name.
    pub fn get_tensors(&self) -> &BTreeMap<String, Tensor<'a>> {
        &self.tensors
    }

    pub fn get_tensor(&self, name: &str) -> Result<&Tensor<'a>, Error> {
        self.tensors.get(name).ok_or_else(|| create_error(format!("tensor {name:?} is missing")))
    }

    /// Returns tensor `name`, which must have `expected_shape`, without decoding it.
    pub fn get_shaped_tensor(&self, name: &str, expected_shape: &[usize]) -> Result<&Tensor<'a>, Error> {
        let tensor @ Tensor { shape, .. } = self.get_tensor(name)?;
        if shape != expected_shape {
            return Err(create_error(format!("tensor {name:?} has shape {shape:?}, expected {expected_shape:?}")));
        }
        Ok(tensor)
    }

    /// Returns the values of [`Self::get_shaped_tensor`].
    pub fn get_values(&self, name: &str, expected_shape: &[usize]) -> Result<&[f32], Error> {
        self.get_shaped_tensor(name, expected_shape).map(Tensor::get_values)
    }

    /// Borrows tensor `name` as the flat parameters of a network.
    pub fn get_network(&self, name: &str, architecture: &Architecture) -> Result<MlpView<'_>, Error> {
        architecture.validate_limits()?;
        Mlp::from_parameters(architecture.clone(), self.get_values(name, &[architecture.count_parameters()])?)
    }

    pub fn get_metadata(&self, key: &str) -> Result<&str, Error> {
        let value = self.metadata.get(key).map(String::as_str);
        value.ok_or_else(|| create_error(format!("metadata key {key:?} is missing")))
    }

    /// Returns the name of the first tensor that holds a NaN or an infinity.
    pub fn find_non_finite(&self) -> Option<&str> {
        self.tensors.iter().find(|(_, tensor)| !tensor.is_finite()).map(|(name, _)| name.as_str())
    }

    pub fn into_owned(self) -> TensorMap<'static> {
        let tensors = self.tensors.into_iter();
        let tensors = tensors.map(|(name, Tensor { shape, storage })| {
            let storage = match storage {
                Storage::F32(values) => Storage::F32(values.into_owned().into()),
                Storage::F16 { bits, decoded } => Storage::F16 { bits: bits.into_owned().into(), decoded },
            };
            (name, Tensor { shape, storage })
        });
        TensorMap { metadata: self.metadata, tensors: tensors.collect() }
    }

    /// Serializes equal maps to equal bytes. `safetensors::serialize` does not, since it writes the metadata in
    /// `HashMap` order.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut header = BTreeMap::from([(METADATA_KEY, json!(self.metadata))]);
        let mut data_length = 0;
        for (name, tensor) in &self.tensors {
            let (dtype, data) = tensor.get_encoding();
            let offsets = [data_length, data_length + data.len()];
            header.insert(name, json!({"data_offsets": offsets, "dtype": dtype, "shape": tensor.shape}));
            data_length = offsets[1];
        }
        let mut header = json!(header).to_string().into_bytes();
        header.resize(header.len().next_multiple_of(8), b' ');
        let mut bytes = Vec::with_capacity(8 + header.len() + data_length);
        bytes.extend((header.len() as u64).to_le_bytes());
        bytes.extend(header);
        for tensor in self.tensors.values() {
            bytes.extend_from_slice(tensor.get_encoding().1);
        }
        bytes
    }

    /// Parses untrusted bytes with a header of at most 1 MiB. Tensors that are aligned in memory are
    /// borrowed, and the others are copied. Values are not checked: see [`Self::find_non_finite`].
    pub fn from_bytes(bytes: &'a [u8]) -> Result<Self, Error> {
        let (length, rest) =
            bytes.split_first_chunk().ok_or_else(|| create_error("the file is shorter than 8 bytes"))?;
        let header_length = u64::from_le_bytes(*length);
        if header_length > MAX_HEADER_BYTES {
            return Err(create_error(format!(
                "header length {header_length} exceeds the limit of {MAX_HEADER_BYTES} bytes"
            )));
        }
        let (header, data) = rest
            .split_at_checked(header_length as usize)
            .ok_or_else(|| create_error(format!("header length {header_length} exceeds the file")))?;
        // Deserializing checks that the offsets are contiguous and match the shapes. `SafeTensors::read_metadata` is
        // avoided because its own length check can overflow.
        let header: Metadata =
            serde_json::from_slice(header).map_err(|error| create_error(format!("header: {error}")))?;
        if header.data_len() != data.len() {
            return Err(create_error(format!("{} data bytes, expected {}", data.len(), header.data_len())));
        }
        let mut map = Self { metadata: header.metadata().clone().into_iter().flatten().collect(), ..Self::default() };
        for (name, info) in header.tensors() {
            let data = &data[info.data_offsets.0..info.data_offsets.1];
            let storage = match info.dtype {
                Dtype::F32 => Storage::F32(cast_bytes(data)),
                Dtype::F16 => Storage::F16 { bits: cast_bytes(data), decoded: OnceLock::new() },
                dtype => return Err(create_error(format!("tensor {name:?} has dtype {dtype}, expected F32 or F16"))),
            };
            map.tensors.insert(name, Tensor { shape: info.shape.clone(), storage });
        }
        Ok(map)
    }
}

/// Truncates `message`, because it may quote an untrusted header and callers store it.
fn create_error(message: impl AsRef<str>) -> Error {
    Error::InvalidTensors(message.as_ref().chars().take(MAX_MESSAGE_CHARS).collect())
}

pub(crate) fn decode_floats(bytes: &[u8]) -> Vec<f32> {
    bytes.as_chunks().0.iter().map(|&bytes| f32::from_le_bytes(bytes)).collect()
}

pub fn are_all_finite(values: &[f32]) -> bool {
    (get_kernels().are_all_finite)(values)
}

fn cast_bytes<T: bytemuck::Pod>(bytes: &[u8]) -> Cow<'_, [T]> {
    let copy_values = |_| bytes.chunks_exact(size_of::<T>()).map(bytemuck::pod_read_unaligned).collect();
    bytemuck::try_cast_slice(bytes).map_or_else(copy_values, Cow::Borrowed)
}

/// Rounds to 11 significant bits. Magnitudes above 65,504 become infinite.
pub fn round_to_half_precision(values: &[f32]) -> Vec<f32> {
    Vec::<f16>::from_f32_slice(values).to_f32_vec()
}
