//! ONNX export and import of a [`Policy`].

mod schema;

use std::collections::BTreeMap;

use prost::Message;

use crate::policy::compute_center_and_half_range;
use crate::tensors::decode_floats;
use crate::{Activation, Architecture, Error, Mlp, Policy};

/// Both are from ONNX 1.12, so that an older runtime at a plant can load the file.
const OPSET_VERSION: i64 = 17;
const IR_VERSION: i64 = 8;
/// The version of the graph's structure, stored as `model_version`.
const FORMAT_VERSION: i64 = 1;
const ARCHITECTURE_KEY: &str = "pessimist.architecture";
const INPUT_NAME: &str = "observation";
const OUTPUT_NAME: &str = "action";

/// A named graph initializer: its name, shape and values.
type Constant<'a> = (&'a str, &'a [usize], &'a [f32]);

impl Policy {
    /// Serializes the policy with input `observation` `[N, observations]` and output `action` `[N, actions]`.
    /// Equal policies give equal bytes.
    pub fn to_onnx(&self) -> Vec<u8> {
        let architecture = serde_json::json!(self.get_network().get_architecture()).to_string();
        // Protobuf has no end marker, so the required entry goes last: a truncated file then always lacks it.
        let metadata = self
            .metadata
            .clone()
            .into_iter()
            .filter(|(key, _)| key != ARCHITECTURE_KEY)
            .chain([(ARCHITECTURE_KEY.into(), architecture)]);
        schema::Model {
            ir_version: IR_VERSION,
            producer_name: "pessimist".into(),
            model_version: FORMAT_VERSION,
            graph: Some(build_graph(self)),
            opset_import: vec![schema::OperatorSet { domain: Some(String::new()), version: OPSET_VERSION }],
            metadata_props: metadata.map(|(key, value)| schema::MetadataEntry { key, value }).collect(),
        }
        .encode_to_vec()
    }

    /// Parses untrusted bytes. Only the graphs that [`Self::to_onnx`] writes are accepted.
    pub fn from_onnx(bytes: &[u8]) -> Result<Self, Error> {
        let model = schema::Model::decode(bytes).map_err(|error| Error::InvalidOnnx(error.to_string()))?;
        let mut metadata: BTreeMap<_, _> =
            model.metadata_props.into_iter().map(|entry| (entry.key, entry.value)).collect();
        let entry = metadata.remove(ARCHITECTURE_KEY);
        let entry = entry.ok_or_else(|| Error::InvalidOnnx(format!("metadata key {ARCHITECTURE_KEY:?} is missing")))?;
        if model.model_version != FORMAT_VERSION {
            return Err(Error::InvalidOnnx(format!(
                "model_version is {}, expected {FORMAT_VERSION}",
                model.model_version
            )));
        }
        let architecture: Architecture =
            serde_json::from_str(&entry).map_err(|error| Error::InvalidOnnx(format!("{ARCHITECTURE_KEY}: {error}")))?;
        let graph = model.graph.unwrap_or_default();
        let read_values = |prefix: &str| -> Vec<f32> {
            let tensors = graph.initializer.iter().filter(|tensor| tensor.name.starts_with(prefix));
            tensors.flat_map(|tensor| decode_floats(&tensor.raw_data)).collect()
        };
        let mut network = Mlp::from_parameters(architecture.clone(), read_values("layer"))?;
        for layer in architecture.iterate_layers() {
            let weights = &mut network.get_parameters_mut()[layer.get_weight_range()];
            weights.copy_from_slice(&transpose_matrix(weights, layer.input_width, layer.output_width));
        }
        let mut policy = Self::new(
            network,
            read_values("observation_offset"),
            read_values("observation_scale"),
            read_values("action_min"),
            read_values("action_max"),
        )?;
        if build_graph(&policy) != graph {
            return Err(Error::InvalidOnnx("the graph was modified after export".into()));
        }
        policy.metadata = metadata;
        Ok(policy)
    }
}

fn build_graph(policy: &Policy) -> schema::Graph {
    let mut graph = schema::Graph {
        name: "policy".into(),
        input: vec![describe_batch(INPUT_NAME, policy.get_observation_count())],
        output: vec![describe_batch(OUTPUT_NAME, policy.get_action_count())],
        ..Default::default()
    };
    let shape = [policy.get_observation_count()];
    append_node(&mut graph, "Sub", &[("observation_offset", &shape, policy.get_observation_offset())]);
    append_node(&mut graph, "Mul", &[("observation_scale", &shape, policy.get_observation_scale())]);

    let parameters = policy.get_network().get_parameters();
    for (index, layer) in policy.get_network().get_architecture().iterate_layers().enumerate() {
        let [weight, bias] = ["weight", "bias"].map(|name| format!("layer{index}.{name}"));
        let shape = [layer.output_width];
        // `[input, output]` is the layout that `Gemm` takes without attributes.
        let weights = transpose_matrix(&parameters[layer.get_weight_range()], layer.output_width, layer.input_width);
        let weights: Constant = (&weight, &[layer.input_width, layer.output_width], &weights);
        append_node(&mut graph, "Gemm", &[weights, (&bias, &shape, &parameters[layer.get_bias_range()])]);
        match layer.activation {
            Activation::Identity => {}
            Activation::Relu => append_node(&mut graph, "Relu", &[]),
            Activation::Tanh => append_node(&mut graph, "Tanh", &[]),
            Activation::Silu => {
                let input = get_last_output(&graph);
                append_node(&mut graph, "Sigmoid", &[]);
                append_node(&mut graph, "Mul", &[]);
                graph.node.last_mut().expect("a node was appended").input.push(input);
            }
        }
    }

    let limits = policy.get_action_min().iter().zip(policy.get_action_max());
    let (centers, half_ranges): (Vec<_>, Vec<_>) =
        limits.map(|(&min, &max)| compute_center_and_half_range(min, max)).unzip();
    let shape = [policy.get_action_count()];
    append_node(&mut graph, "Mul", &[("action_half_range", &shape, &half_ranges)]);
    append_node(&mut graph, "Add", &[("action_center", &shape, &centers)]);
    // `Clip` takes only scalar limits.
    append_node(&mut graph, "Max", &[("action_min", &shape, policy.get_action_min())]);
    append_node(&mut graph, "Min", &[("action_max", &shape, policy.get_action_max())]);
    graph.node.last_mut().expect("nodes were appended").output = vec![OUTPUT_NAME.into()];
    graph
}

fn transpose_matrix(values: &[f32], row_count: usize, column_count: usize) -> Vec<f32> {
    (0..column_count).flat_map(|column| (0..row_count).map(move |row| values[row * column_count + column])).collect()
}

fn get_last_output(graph: &schema::Graph) -> String {
    graph.node.last().map_or(INPUT_NAME, |node| &node.output[0]).to_owned()
}

/// Appends a node whose inputs are the previous node's output and `constants`.
fn append_node(graph: &mut schema::Graph, operator: &str, constants: &[Constant]) {
    let mut input = vec![get_last_output(graph)];
    for &(name, shape, values) in constants {
        input.push(name.into());
        graph.initializer.push(schema::Tensor {
            dims: shape.iter().map(|&length| length as i64).collect(),
            data_type: schema::DATA_TYPE_FLOAT,
            name: name.into(),
            raw_data: bytemuck::cast_slice(values).to_vec(),
        });
    }
    graph.node.push(schema::Node {
        input,
        output: vec![format!("value{}", graph.node.len())],
        op_type: operator.into(),
    });
}

fn describe_batch(name: &str, width: usize) -> schema::ValueInfo {
    let dim = vec![
        schema::Dimension { dim_value: None, dim_param: Some("N".into()) },
        schema::Dimension { dim_value: Some(width as i64), dim_param: None },
    ];
    let tensor_type = schema::TensorType { elem_type: schema::DATA_TYPE_FLOAT, shape: Some(schema::Shape { dim }) };
    schema::ValueInfo { name: name.into(), value_type: Some(schema::ValueType { tensor_type: Some(tensor_type) }) }
}
