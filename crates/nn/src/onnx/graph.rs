//! Building, encoding and decoding of ONNX graphs with one batched input.

use std::collections::BTreeMap;

use prost::Message;

use super::schema;
use crate::Error;
use crate::tensors::decode_floats;

/// The operator set and [`IR_VERSION`] are from ONNX 1.12, so that an older runtime at a plant can load the file.
const OPSET_VERSION: i64 = 17;
const IR_VERSION: i64 = 8;

/// A graph under construction. Each method that adds a value returns its name.
#[derive(PartialEq)]
pub struct OnnxGraph(schema::Graph);

impl OnnxGraph {
    pub const INPUT_NAME: &str = "observation";

    /// Starts a graph whose input is float32 `[N, observation_count]`.
    pub fn new(observation_count: usize) -> Self {
        let input = vec![describe_batch(Self::INPUT_NAME, Some(observation_count))];
        Self(schema::Graph { name: "policy".into(), input, ..Default::default() })
    }

    pub fn add_constant(&mut self, name: &str, shape: &[usize], values: &[f32]) -> String {
        self.0.initializer.push(schema::Tensor {
            dims: shape.iter().map(|&length| length as i64).collect(),
            data_type: schema::DATA_TYPE_FLOAT,
            name: name.into(),
            raw_data: bytemuck::cast_slice(values).to_vec(),
        });
        name.into()
    }

    pub fn apply_operator(&mut self, operator: &str, inputs: &[&str]) -> String {
        let output = format!("value{}", self.0.node.len());
        self.0.node.push(schema::Node {
            input: inputs.iter().map(|&name| name.into()).collect(),
            output: vec![output.clone()],
            op_type: operator.into(),
            attribute: Vec::new(),
        });
        output
    }

    /// Applies a binary operator to each row of `input` and a new constant vector.
    pub fn apply_vector(&mut self, operator: &str, input: &str, name: &str, values: &[f32]) -> String {
        let constant = self.add_constant(name, &[values.len()], values);
        self.apply_operator(operator, &[input, &constant])
    }

    /// Computes `input * weights + bias`, where `weights` is row-major `[inputs, bias.len()]`.
    pub fn apply_affine_map(&mut self, input: &str, name: &str, weights: &[f32], bias: &[f32]) -> String {
        let weights = self.add_constant(&format!("{name}.weight"), &[weights.len() / bias.len(), bias.len()], weights);
        let bias = self.add_constant(&format!("{name}.bias"), &[bias.len()], bias);
        self.apply_operator("Gemm", &[input, &weights, &bias])
    }

    pub fn concatenate_columns(&mut self, inputs: &[String]) -> String {
        let output = self.apply_operator("Concat", &inputs.iter().map(String::as_str).collect::<Vec<_>>());
        let axis = schema::Attribute { name: "axis".into(), i: 1, attribute_type: schema::ATTRIBUTE_TYPE_INT };
        self.get_last_node().attribute.push(axis);
        output
    }

    /// Renames the last operator's result to the output `name`, of shape `[N, width]`, or `[N]` without a `width`.
    pub fn declare_output(&mut self, name: &str, width: Option<usize>) -> String {
        self.get_last_node().output = vec![name.into()];
        self.0.output.push(describe_batch(name, width));
        name.into()
    }

    /// Concatenates the values of all constants whose name starts with `prefix`.
    pub fn read_constants(&self, prefix: &str) -> Vec<f32> {
        let tensors = self.0.initializer.iter().filter(|tensor| tensor.name.starts_with(prefix));
        tensors.flat_map(|tensor| decode_floats(&tensor.raw_data)).collect()
    }

    fn get_last_node(&mut self) -> &mut schema::Node {
        self.0.node.last_mut().expect("an operator was applied")
    }
}

/// The contents of an ONNX file.
pub struct OnnxFile {
    pub graph: OnnxGraph,
    /// The version of the graph's structure, stored as `model_version`.
    pub format_version: i64,
    pub metadata: BTreeMap<String, String>,
    /// The metadata value that is needed to interpret the graph. Its key identifies the kind of file.
    pub header: String,
}

impl OnnxFile {
    pub fn encode_model(mut self, header_key: &str) -> Vec<u8> {
        self.metadata.remove(header_key);
        // Protobuf has no end marker, so the required entry goes last: a truncated file then always lacks it.
        let metadata = self.metadata.into_iter().chain([(header_key.into(), self.header)]);
        schema::Model {
            ir_version: IR_VERSION,
            producer_name: "pessimist".into(),
            model_version: self.format_version,
            graph: Some(self.graph.0),
            opset_import: vec![schema::OperatorSet { domain: Some(String::new()), version: OPSET_VERSION }],
            metadata_props: metadata.map(|(key, value)| schema::MetadataEntry { key, value }).collect(),
        }
        .encode_to_vec()
    }

    /// Parses untrusted bytes, and refuses a `model_version` that is not between 1 and `max_version`.
    pub fn decode_model(bytes: &[u8], header_key: &str, max_version: i64) -> Result<Self, Error> {
        let model = schema::Model::decode(bytes).map_err(|error| Error::InvalidOnnx(error.to_string()))?;
        let mut metadata: BTreeMap<_, _> =
            model.metadata_props.into_iter().map(|entry| (entry.key, entry.value)).collect();
        let header = metadata.remove(header_key);
        let header = header.ok_or_else(|| Error::InvalidOnnx(format!("metadata key {header_key:?} is missing")))?;
        let format_version = model.model_version;
        if !(1..=max_version).contains(&format_version) {
            return Err(Error::InvalidOnnx(format!("model_version is {format_version}, expected 1 to {max_version}")));
        }
        Ok(Self { graph: OnnxGraph(model.graph.unwrap_or_default()), format_version, metadata, header })
    }
}

fn describe_batch(name: &str, width: Option<usize>) -> schema::ValueInfo {
    let mut dim = vec![schema::Dimension { dim_value: None, dim_param: Some("N".into()) }];
    dim.extend(width.map(|width| schema::Dimension { dim_value: Some(width as i64), dim_param: None }));
    let tensor_type = schema::TensorType { elem_type: schema::DATA_TYPE_FLOAT, shape: Some(schema::Shape { dim }) };
    schema::ValueInfo { name: name.into(), value_type: Some(schema::ValueType { tensor_type: Some(tensor_type) }) }
}
