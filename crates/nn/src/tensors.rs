//! Named `f32` tensors in the safetensors format, stored as `F32` or `F16`.

use std::borrow::Cow;
use std::collections::BTreeMap;

use half::f16;
use half::slice::HalfFloatSliceExt;
use half::vec::HalfFloatVecExt;
use safetensors::Dtype;
use safetensors::tensor::Metadata;
use serde_json::json;

use crate::kernels::get_kernels;
use crate::{Architecture, Error, Mlp, MlpView};

const _: () = assert!(cfg!(target_endian = "little"), "tensor bytes are reinterpreted as little-endian f32");

/// Parsing a header allocates several times its size.
const MAX_HEADER_BYTES: u64 = 1 << 20;
const MAX_MESSAGE_CHARS: usize = 300;
const METADATA_KEY: &str = "__metadata__";

/// A row-major tensor whose values are owned or borrowed.
#[derive(Clone, Debug, PartialEq)]
pub struct Tensor<'a> {
    shape: Vec<usize>,
    values: Cow<'a, [f32]>,
    dtype: Dtype,
}

impl Tensor<'_> {
    pub fn get_shape(&self) -> &[usize] {
        &self.shape
    }

    pub fn get_values(&self) -> &[f32] {
        &self.values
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
        self.tensors.insert(name, Tensor { shape: shape.to_vec(), values, dtype: Dtype::F32 });
    }

    /// Adds or replaces a tensor of rank 1, such as a network's flat parameters.
    pub fn insert_vector(&mut self, name: impl Into<String>, values: impl Into<Cow<'a, [f32]>>) {
        let values = values.into();
        self.insert_tensor(name, &[values.len()], values);
    }

    /// Adds or replaces a tensor of rank 1 that is stored in half the bytes: see [`round_to_half_precision`].
    pub fn insert_half_precision_vector(&mut self, name: impl Into<String>, values: &[f32]) {
        let (shape, values) = (vec![values.len()], round_to_half_precision(values).into());
        self.tensors.insert(name.into(), Tensor { shape, values, dtype: Dtype::F16 });
    }

    /// The tensors, sorted by name.
    pub fn get_tensors(&self) -> &BTreeMap<String, Tensor<'a>> {
        &self.tensors
    }

    pub fn get_tensor(&self, name: &str) -> Result<&Tensor<'a>, Error> {
        self.tensors.get(name).ok_or_else(|| create_error(format!("tensor {name:?} is missing")))
    }

    /// Returns the values of tensor `name`, which must have `expected_shape`.
    pub fn get_values(&self, name: &str, expected_shape: &[usize]) -> Result<&[f32], Error> {
        let Tensor { shape, values, .. } = self.get_tensor(name)?;
        if shape != expected_shape {
            return Err(create_error(format!("tensor {name:?} has shape {shape:?}, expected {expected_shape:?}")));
        }
        Ok(values)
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
        self.tensors.iter().find(|(_, tensor)| !are_all_finite(&tensor.values)).map(|(name, _)| name.as_str())
    }

    pub fn into_owned(self) -> TensorMap<'static> {
        let tensors = self.tensors.into_iter();
        let tensors = tensors.map(|(name, Tensor { shape, values, dtype })| {
            (name, Tensor { shape, dtype, values: values.into_owned().into() })
        });
        TensorMap { metadata: self.metadata, tensors: tensors.collect() }
    }

    /// Serializes equal maps to equal bytes. `safetensors::serialize` does not, since it writes the metadata in
    /// `HashMap` order.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut header = BTreeMap::from([(METADATA_KEY, json!(self.metadata))]);
        let mut data_length = 0;
        for (name, tensor) in &self.tensors {
            let offsets = [data_length, data_length + tensor.values.len() * tensor.dtype.bitsize() / 8];
            header.insert(name, json!({"data_offsets": offsets, "dtype": tensor.dtype, "shape": tensor.shape}));
            data_length = offsets[1];
        }
        let mut header = json!(header).to_string().into_bytes();
        header.resize(header.len().next_multiple_of(8), b' ');
        let mut bytes = Vec::with_capacity(8 + header.len() + data_length);
        bytes.extend((header.len() as u64).to_le_bytes());
        bytes.extend(header);
        for tensor in self.tensors.values() {
            match tensor.dtype {
                Dtype::F16 => bytes.extend_from_slice(bytemuck::cast_slice(
                    Vec::<f16>::from_f32_slice(&tensor.values).reinterpret_cast(),
                )),
                _ => bytes.extend_from_slice(bytemuck::cast_slice(&tensor.values)),
            }
        }
        bytes
    }

    /// Parses untrusted bytes with a header of at most 1 MiB. Tensors that are 4-byte aligned in memory are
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
            let values = match info.dtype {
                Dtype::F32 => bytemuck::try_cast_slice(data).map_or_else(|_| decode_floats(data).into(), Cow::Borrowed),
                Dtype::F16 => decode_half_precision_floats(data).into(),
                dtype => return Err(create_error(format!("tensor {name:?} has dtype {dtype}, expected F32 or F16"))),
            };
            map.tensors.insert(name, Tensor { shape: info.shape.clone(), values, dtype: info.dtype });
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

fn decode_half_precision_floats(bytes: &[u8]) -> Vec<f32> {
    bytes.as_chunks().0.iter().map(|&bytes| f16::from_le_bytes(bytes)).collect::<Vec<_>>().to_f32_vec()
}

/// Rounds to 11 significant bits. Magnitudes above 65,504 become infinite.
pub fn round_to_half_precision(values: &[f32]) -> Vec<f32> {
    Vec::<f16>::from_f32_slice(values).to_f32_vec()
}
