//! ONNX export and import of a [`Policy`], alone or as part of a larger graph.

mod graph;
mod schema;

pub use self::graph::{OnnxFile, OnnxGraph};
use crate::policy::{ActionSpace, MAX_INPUT_MAGNITUDE, compute_center_and_half_range};
use crate::{Activation, Architecture, Error, Mlp, Policy};

/// Version 1 has no rounding, and leaves the result for a non-finite observation to the runtime. Version 2 returns
/// NaN for one, and has no output `is_valid`.
const FORMAT_VERSION: i64 = 3;
const ARCHITECTURE_KEY: &str = "pessimist.architecture";

impl Policy {
    /// Serializes the policy with input `observation` `[N, observations]`, and outputs `action` `[N, actions]`, which is
    /// always finite, and `is_valid` `[N]`. Equal policies give equal bytes.
    pub fn to_onnx(&self) -> Vec<u8> {
        OnnxFile {
            graph: self.build_graph(FORMAT_VERSION),
            format_version: FORMAT_VERSION,
            metadata: self.metadata.clone(),
            header: serde_json::json!(self.get_network().get_architecture()).to_string(),
        }
        .encode_model(ARCHITECTURE_KEY)
    }

    /// Parses untrusted bytes. Only the graphs that [`Self::to_onnx`] writes, or once wrote, are accepted.
    pub fn from_onnx(bytes: &[u8]) -> Result<Self, Error> {
        let file = OnnxFile::decode_model(bytes, ARCHITECTURE_KEY, FORMAT_VERSION)?;
        let architecture = serde_json::from_str(&file.header)
            .map_err(|error| Error::InvalidOnnx(format!("{ARCHITECTURE_KEY}: {error}")))?;
        let mut policy = file.graph.read_policy("", &architecture)?;
        if file.format_version >= 3 {
            policy = policy.with_valid_range(["valid_min", "valid_max"].map(|name| file.graph.read_constants(name)))?;
        }
        if policy.build_graph(file.format_version) != file.graph {
            return Err(Error::InvalidOnnx("the graph was modified after export".into()));
        }
        policy.metadata = file.metadata;
        Ok(policy)
    }

    fn build_graph(&self, format_version: i64) -> OnnxGraph {
        let (observation_count, action_count) = (self.get_observation_count(), self.get_action_count());
        let mut graph = OnnxGraph::new(observation_count);
        if format_version >= 3 {
            self.add_outputs(&mut graph);
            return graph;
        }
        let action = graph.apply_policy("", self, OnnxGraph::INPUT_NAME);
        if format_version == 2 {
            // Activations, `Min` and `Max` drop a NaN in some runtimes. A product with 0 is NaN for any non-finite value.
            let zeros = vec![0.0; observation_count * action_count];
            let marker = graph.apply_affine_map(OnnxGraph::INPUT_NAME, "non_finite", &zeros, &zeros[..action_count]);
            graph.apply_operator("Add", &[&action, &marker]);
        }
        graph.declare_output("action", Some(action_count));
        graph
    }

    fn add_outputs(&self, graph: &mut OnnxGraph) {
        // Only a comparison, which is false for NaN, decides on the raw input. Runtimes differ on NaN in other operators.
        let centered = graph.apply_vector("Sub", OnnxGraph::INPUT_NAME, "input_offset", self.get_observation_offset());
        let scaled = graph.apply_vector("Mul", &centered, "input_scale", self.get_observation_scale());
        let magnitude = graph.apply_operator("Abs", &[&scaled]);
        let is_finite = graph.apply_vector("Less", &magnitude, "max_magnitude", &[MAX_INPUT_MAGNITUDE]);
        let input = graph.apply_operator("Where", &[&is_finite, OnnxGraph::INPUT_NAME, "input_offset"]);
        graph.apply_policy("", self, &input);
        graph.declare_output("action", Some(self.get_action_count()));

        let [zero, one] = [("zero", 0.0), ("one", 1.0)].map(|(name, value)| graph.add_constant(name, &[1], &[value]));
        let mut failures = graph.apply_operator("Where", &[&is_finite, &zero, &one]);
        let [min, max] = self.get_valid_range();
        for (operator, name, bounds) in [("Less", "valid_min", min), ("Greater", "valid_max", max)] {
            let is_outside = graph.apply_vector(operator, &input, name, bounds);
            failures = graph.apply_operator("Where", &[&is_outside, &one, &failures]);
        }
        // A product with a vector removes the last axis.
        let failure_count = graph.apply_vector("MatMul", &failures, "failure_weight", &vec![1.0; min.len()]);
        let is_valid = graph.apply_operator("Less", &[&failure_count, &one]);
        graph.apply_operator("Where", &[&is_valid, &one, &zero]);
        graph.declare_output("is_valid", None);
    }
}

impl OnnxGraph {
    /// Computes the actions of `policy`. The names of its constants start with `prefix`.
    pub fn apply_policy(&mut self, prefix: &str, policy: &Policy, observation: &str) -> String {
        let qualify_name = |name: &str| format!("{prefix}{name}");
        let offset = policy.get_observation_offset();
        let mut value = self.apply_vector("Sub", observation, &qualify_name("observation_offset"), offset);
        value = self.apply_vector("Mul", &value, &qualify_name("observation_scale"), policy.get_observation_scale());

        let parameters = policy.get_network().get_parameters();
        for (index, layer) in policy.get_network().get_architecture().iterate_layers().enumerate() {
            let weights = &parameters[layer.get_weight_range()];
            let weights = transpose_matrix(weights, layer.output_width, layer.input_width);
            let name = format!("{prefix}layer{index}");
            value = self.apply_affine_map(&value, &name, &weights, &parameters[layer.get_bias_range()]);
            value = match layer.activation {
                Activation::Identity => value,
                Activation::Relu => self.apply_operator("Relu", &[&value]),
                Activation::Tanh => self.apply_operator("Tanh", &[&value]),
                Activation::Silu => {
                    let gate = self.apply_operator("Sigmoid", &[&value]);
                    self.apply_operator("Mul", &[&gate, &value])
                }
            };
        }

        let limits = policy.get_action_min().iter().zip(policy.get_action_max());
        let (centers, half_ranges): (Vec<_>, Vec<_>) =
            limits.map(|(&min, &max)| compute_center_and_half_range(min, max)).unzip();
        value = self.apply_vector("Mul", &value, &qualify_name("action_half_range"), &half_ranges);
        value = self.apply_vector("Add", &value, &qualify_name("action_center"), &centers);
        self.limit_actions(prefix, policy.get_action_space(), &value)
    }

    /// Computes [`ActionSpace::limit_actions`]. The names of its constants start with `prefix`.
    pub fn limit_actions(&mut self, prefix: &str, space: &ActionSpace, action: &str) -> String {
        let qualify_name = |name: &str| format!("{prefix}{name}");
        // `Clip` takes only scalar limits.
        let action = self.apply_vector("Max", action, &qualify_name("action_min"), &space.min);
        let action = self.apply_vector("Min", &action, &qualify_name("action_max"), &space.max);
        let grids: Vec<_> = (0..space.steps.len()).map(|index| space.get_grid(index)).collect();
        if grids.iter().all(Option::is_none) {
            return action;
        }
        let (inverse_steps, max_indices): (Vec<_>, Vec<_>) = grids.iter().map(|grid| grid.unwrap_or_default()).unzip();
        let mut index = self.apply_operator("Sub", &[&action, &qualify_name("action_min")]);
        index = self.apply_vector("Mul", &index, &qualify_name("inverse_step"), &inverse_steps);
        index = self.apply_vector("Add", &index, &qualify_name("half"), &vec![0.5; grids.len()]);
        index = self.apply_operator("Floor", &[&index]);
        index = self.apply_vector("Min", &index, &qualify_name("max_step_index"), &max_indices);
        let offset = self.apply_vector("Mul", &index, &qualify_name("action_step"), &space.steps);
        // A stepped action starts from its minimum, and a continuous one from itself.
        let select_bound = |index: usize| if grids[index].is_some() { space.min[index] } else { space.max[index] };
        let bounds: Vec<f32> = (0..grids.len()).map(select_bound).collect();
        let origin = self.apply_vector("Min", &action, &qualify_name("step_origin"), &bounds);
        let rounded = self.apply_operator("Add", &[&origin, &offset]);
        self.apply_operator("Min", &[&rounded, &qualify_name("action_max")])
    }

    /// Reads the constants that [`Self::apply_policy`] added with `prefix`.
    pub fn read_policy(&self, prefix: &str, architecture: &Architecture) -> Result<Policy, Error> {
        let read_values = |name: &str| self.read_constants(&format!("{prefix}{name}"));
        let mut network = Mlp::from_parameters(architecture.clone(), read_values("layer"))?;
        for layer in architecture.iterate_layers() {
            let weights = &mut network.get_parameters_mut()[layer.get_weight_range()];
            weights.copy_from_slice(&transpose_matrix(weights, layer.input_width, layer.output_width));
        }
        let [offset, scale, min, max, steps] =
            ["observation_offset", "observation_scale", "action_min", "action_max", "action_step"].map(read_values);
        let policy = Policy::new(network, offset, scale, min, max)?;
        if steps.is_empty() { Ok(policy) } else { policy.with_action_steps(steps) }
    }
}

fn transpose_matrix(values: &[f32], row_count: usize, column_count: usize) -> Vec<f32> {
    (0..column_count).flat_map(|column| (0..row_count).map(move |row| values[row * column_count + column])).collect()
}
