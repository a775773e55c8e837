//! ONNX export and import of a [`SitePolicy`]. The graph mirrors [`SitePolicy::compute_actions`].

use pessimist_constraint::apply_formula;
use pessimist_nn::{Architecture, OnnxFile, OnnxGraph, Policy};
use pessimist_task::CompoundConstraint;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::verdict::Version1Verdict;
use super::{LimitTests, MAX_DEVIATIONS, Parameters, SitePolicy, Verdict, VerdictKind};
use crate::Error;
use crate::statistics::invert_scale;

const FORMAT_VERSION: i64 = 3;
const HEADER_KEY: &str = "pessimist.site_policy";

#[derive(Serialize, Deserialize)]
struct Header<V> {
    verdict: V,
    /// The architecture of the shared policy, and then of each baseline.
    architectures: Vec<Architecture>,
    parameters: Parameters,
}

fn parse_header<V: DeserializeOwned>(file: &OnnxFile) -> Result<Header<V>, Error> {
    serde_json::from_str(&file.header).map_err(|error| Error::Invalid(format!("{HEADER_KEY}: {error}")))
}

/// Returns a column that is 1 where `input`, which has `count` observations, violates `constraint`, and otherwise 0.
fn flag_violations(
    graph: &mut OnnxGraph,
    name: &str,
    constraint: &CompoundConstraint,
    input: &str,
    count: usize,
) -> String {
    let value = apply_formula(graph, name, &constraint.formula, input, count);
    let magnitude = graph.apply_operator("Abs", &[&value]);
    let is_finite = graph.apply_vector("Less", &magnitude, &format!("{name}.max_magnitude"), &[f32::MAX]);
    let mut flags = graph.apply_operator("Where", &[&is_finite, "zero", "one"]);
    for (operator, side, bound) in [("Less", "min", constraint.min), ("Greater", "max", constraint.max)] {
        let has_failed = graph.apply_vector(operator, &value, &format!("{name}.{side}"), &[bound]);
        flags = graph.apply_operator("Where", &[&has_failed, "one", &flags]);
    }
    flags
}

impl SitePolicy {
    /// Serializes the policy with input `observation` `[N, observations]`, and outputs `action` `[N, actions]` and
    /// `is_valid` `[N]`, all float32.
    pub fn to_onnx(&self) -> Vec<u8> {
        let architectures = self.iterate_policies().map(|policy| policy.get_network().get_architecture().clone());
        let header = Header {
            verdict: self.verdict.clone(),
            architectures: architectures.collect(),
            parameters: self.parameters.clone(),
        };
        let header = serde_json::to_string(&header).expect("plain data serializes");
        OnnxFile { graph: self.build_graph(), format_version: FORMAT_VERSION, metadata: self.metadata.clone(), header }
            .encode_model(HEADER_KEY)
    }

    /// Returns whether `bytes` claim to be a site policy of any version, as opposed to a shared policy.
    pub fn is_site_policy(bytes: &[u8]) -> bool {
        OnnxFile::decode_model(bytes, HEADER_KEY, i64::MAX).is_ok()
    }

    /// Parses untrusted bytes. Only the graphs that [`Self::to_onnx`] writes are accepted.
    pub fn from_onnx(bytes: &[u8]) -> Result<Self, Error> {
        let file = OnnxFile::decode_model(bytes, HEADER_KEY, FORMAT_VERSION)?;
        // Version 3 only added parameters, whose defaults give the graph of version 2.
        if file.format_version >= 2 {
            let header = parse_header(&file)?;
            return Self::from_file(file, header);
        }
        let Header::<Version1Verdict> { verdict, architectures, parameters } = parse_header(&file)?;
        // The graph is checked against the stored adoption, which the conversion may withdraw.
        let graph_kind = if verdict.is_adopted { VerdictKind::Adopted } else { VerdictKind::Vetoed };
        let verdict = Verdict::from(verdict);
        let header = Header { verdict: Verdict { kind: graph_kind, ..verdict.clone() }, architectures, parameters };
        let mut policy = Self { verdict, ..Self::from_file(file, header)? };
        if !policy.verdict.is_adopted() {
            policy.parameters.offset_bounds.iter_mut().for_each(|bounds| bounds.fill(0.0));
        }
        Ok(policy)
    }

    fn from_file(file: OnnxFile, header: Header<Verdict>) -> Result<Self, Error> {
        let Header { verdict, architectures, parameters } = header;
        let read_policy = |(index, architecture)| file.graph.read_policy(&format!("network{index}."), architecture);
        let mut policies = architectures.iter().enumerate().map(read_policy);
        let shared = policies.next().ok_or_else(|| Error::Invalid(format!("{HEADER_KEY} lists no network")))??;
        let baselines = policies.collect::<Result<_, _>>()?;
        let policy = Self { metadata: file.metadata, verdict, shared, baselines, parameters };
        if !policy.has_consistent_shapes() || policy.build_graph() != file.graph {
            return Err(Error::Invalid("the site policy was modified after export".into()));
        }
        Ok(policy)
    }

    fn iterate_policies(&self) -> impl Iterator<Item = &Policy> {
        [&self.shared].into_iter().chain(&self.baselines)
    }

    fn has_consistent_shapes(&self) -> bool {
        let Parameters {
            state_tests: tests,
            clusters,
            offset_bounds,
            gradients,
            action_space: space,
            is_disturbance,
            ..
        } = &self.parameters;
        let (count, action_count) = (self.get_observation_count(), self.get_action_count());
        let have_length = |length: usize, vectors: &[&Vec<f32>]| vectors.iter().all(|vector| vector.len() == length);
        let LimitTests { baseline_bounds, bases, absolute_bounds } = &self.parameters.limit_tests;
        baseline_bounds.iter().chain(absolute_bounds).all(|bounds| have_length(action_count, &[bounds, &bases.bias]))
            && have_length(count * action_count, &[&bases.weights])
            && have_length(count, &[&tests.means, &tests.scales])
            && have_length(2 * count, &[&tests.lower, &tests.upper, &tests.map.bias])
            && have_length(2 * count * count, &[&tests.map.weights])
            && have_length(count * clusters.bias.len(), &[&clusters.weights])
            && have_length(clusters.bias.len() * action_count, &[&offset_bounds[0], &offset_bounds[1], gradients])
            && have_length(action_count, &[&space.min, &space.max, &space.steps])
            && space.min.iter().zip(&space.max).all(|(min, max)| min <= max)
            && !clusters.bias.is_empty()
            && (self.get_critic().has_shape(count, action_count)
                || (self.parameters.open_sides.is_empty() && *self.get_critic() == Default::default()))
            && self.parameters.compound_constraints.iter().all(|constraint| constraint.formula.is_valid(count))
            && (is_disturbance.len(), self.baselines.len()) == (count, action_count)
            && self
                .baselines
                .iter()
                .all(|policy| (policy.get_observation_count(), policy.get_action_count()) == (count, 1))
    }

    fn build_graph(&self) -> OnnxGraph {
        let Parameters { state_tests: tests, clusters, offset_bounds, action_space, .. } = &self.parameters;
        let (count, action_count) = (self.get_observation_count(), self.get_action_count());
        let mut graph = OnnxGraph::new(count);
        let [zero, one] = [("zero", 0.0), ("one", 1.0)].map(|(name, value)| graph.add_constant(name, &[1], &[value]));

        // Only a comparison, which is false for NaN, sees the raw input. Runtimes differ on NaN in other operators.
        let centered = graph.apply_vector("Sub", OnnxGraph::INPUT_NAME, "mean", &tests.means);
        let distance = graph.apply_operator("Abs", &[&centered]);
        let max_distances: Vec<f32> = tests.scales.iter().map(|scale| MAX_DEVIATIONS * scale).collect();
        let is_usable = graph.apply_vector("Less", &distance, "max_distance", &max_distances);
        let input = graph.apply_operator("Where", &[&is_usable, OnnxGraph::INPUT_NAME, "mean"]);
        let centered = graph.apply_operator("Sub", &[&input, "mean"]);
        let inverse_scales: Vec<f32> = tests.scales.iter().copied().map(invert_scale).collect();
        let state = graph.apply_vector("Mul", &centered, "inverse_scale", &inverse_scales);

        let apply_policy = |(index, policy)| graph.apply_policy(&format!("network{index}."), policy, &input);
        let outputs: Vec<String> = self.iterate_policies().enumerate().map(apply_policy).collect();
        let baseline = graph.concatenate_columns(&outputs[1..]);
        let logits = graph.apply_affine_map(&state, "clusters", &clusters.weights, &clusters.bias);
        let memberships = graph.apply_operator("Softmax", &[&logits]);
        let mut action = outputs[0].clone();
        for ((operator, name), table) in [("Max", "lowest_offset"), ("Min", "highest_offset")].iter().zip(offset_bounds)
        {
            let offset = graph.apply_affine_map(&memberships, name, table, &vec![0.0; action_count]);
            let bound = graph.apply_operator("Add", &[&offset, &baseline]);
            action = graph.apply_operator(operator, &[&action, &bound]);
        }
        if !self.parameters.open_sides.is_empty() {
            let [min, max] = self.get_critic().apply_to_graph(&mut graph, "critic.", &input, count);
            action = graph.apply_operator("Min", &[&action, &max]);
            action = graph.apply_operator("Max", &[&action, &min]);
        }

        // The veto, each unusable observation that the site has, and each failed test add 1 to the failure count.
        let is_present: Vec<f32> = tests.scales.iter().map(|&scale| f32::from(scale > 0.0)).collect();
        let flags = graph.apply_operator("Where", &[&is_usable, &zero, &one]);
        let mut failure_count =
            graph.apply_affine_map(&flags, "veto", &is_present, &[f32::from(!self.may_act_alone())]);
        let values = graph.apply_affine_map(&state, "tests", &tests.map.weights, &tests.map.bias);
        let LimitTests { baseline_bounds, bases, absolute_bounds } = &self.parameters.limit_tests;
        let action = graph.limit_actions("bounded.", action_space, &action);
        let base = graph.apply_affine_map(&state, "base", &bases.weights, &bases.bias);
        let absolute = graph.apply_operator("Add", &[&base, &action]);
        for (name, values, bounds) in [
            ("test", &values, [&tests.lower, &tests.upper]),
            ("baseline", &baseline, baseline_bounds.each_ref()),
            ("absolute", &absolute, absolute_bounds.each_ref()),
        ] {
            for ((operator, side), bounds) in [("Less", "min"), ("Greater", "max")].into_iter().zip(bounds) {
                let has_failed = graph.apply_vector(operator, values, &format!("{name}_{side}"), bounds);
                let flags = graph.apply_operator("Where", &[&has_failed, &one, &zero]);
                let sum =
                    graph.apply_affine_map(&flags, &format!("{name}_{side}_sum"), &vec![1.0; bounds.len()], &[0.0]);
                failure_count = graph.apply_operator("Add", &[&failure_count, &sum]);
            }
        }
        for (index, constraint) in self.parameters.compound_constraints.iter().enumerate() {
            let flags = flag_violations(&mut graph, &format!("constraint{index}"), constraint, &input, count);
            failure_count = graph.apply_operator("Add", &[&failure_count, &flags]);
        }
        let is_valid = graph.apply_vector("Less", &failure_count, "max_failure_count", &[0.5]);

        let action = graph.apply_operator("Where", &[&is_valid, &action, &baseline]);
        graph.limit_actions("site.", action_space, &action);
        graph.declare_output("action", Some(action_count));
        let column = graph.apply_operator("Where", &[&is_valid, &one, &zero]);
        // A product with a vector removes the last axis.
        graph.apply_operator("MatMul", &[&column, &one]);
        graph.declare_output("is_valid", None);
        graph
    }
}
