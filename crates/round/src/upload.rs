//! The format of an upload. Agents write it and the coordinator reads it, both through [`UploadFile`].

use std::collections::BTreeMap;
use std::str::FromStr;

use pessimist_learn::{Error, LEARNER_VERSION, OPTIONAL_TENSOR_NAME, Settings, list_learner_shapes};
use pessimist_ledger::UploadHeader;
use pessimist_nn::TensorMap;
use pessimist_site_policy::GainModel;
use pessimist_task::Task;

const FORMAT_VERSION: &str = "1";
const LEARNER_VERSION_KEY: &str = "learner_version";
/// The size that is allowed for the safetensors header, including its metadata.
const MAX_HEADER_BYTE_COUNT: usize = 1 << 16;
/// The longest quotation of a tensor's name in a rejection. A site chooses the name, and the Raft log stores the text.
const MAX_QUOTED_CHAR_COUNT: usize = 100;

/// What a site sends in one round: a safetensors file with three parts.
///
/// | Part | Stored as | Used by |
/// |---|---|---|
/// | The [`UploadHeader`], the format version and the learner version | Metadata | The ledger |
/// | The result of [`pessimist_learn::SiteLearner::train_round`] | The tensors of [`list_learner_shapes`] | The merge |
/// | The site's [`GainModel`] | The tensors `evaluator.*` | The [`crate::FleetCheck`] |
#[derive(Clone)]
pub struct UploadFile<'a> {
    pub tensors: TensorMap<'a>,
}

impl<'a> UploadFile<'a> {
    /// Returns an upload without metadata. A cluster accepts it only after [`Self::with_header`].
    pub fn new(mut learner_tensors: TensorMap<'a>, gain_model: &GainModel) -> Self {
        gain_model.insert_tensors(&mut learner_tensors);
        Self { tensors: learner_tensors }
    }

    /// Adds `header` and this build's format and learner versions.
    pub fn with_header(mut self, header: &UploadHeader) -> Self {
        self.tensors.metadata.extend(Self::encode_header(header));
        self.tensors.metadata.insert(LEARNER_VERSION_KEY.into(), LEARNER_VERSION.to_string());
        self
    }

    /// Returns the metadata that every upload must have. The learner version is optional.
    pub fn encode_header(header: &UploadHeader) -> BTreeMap<String, String> {
        [
            ("format_version", FORMAT_VERSION.to_owned()),
            ("site", header.site.to_string()),
            ("round", header.round.to_string()),
            ("base_version", header.base_version.to_string()),
            ("base_hash", header.base_hash.to_string()),
            ("task_hash", header.task_hash.to_string()),
        ]
        .map(|(key, value)| (key.to_owned(), value))
        .into()
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.tensors.to_bytes()
    }

    /// Parses untrusted bytes. [`Self::validate_tensors`] checks the shapes and the values.
    pub fn from_bytes(bytes: &'a [u8]) -> Result<Self, pessimist_nn::Error> {
        Ok(Self { tensors: TensorMap::from_bytes(bytes)? })
    }

    /// The inverse of [`Self::encode_header`]. The error names the key that is missing or invalid.
    pub fn decode_header(&self) -> Result<UploadHeader, String> {
        if self.parse_metadata::<String>("format_version")? != FORMAT_VERSION {
            return Err(format!("the metadata's format_version is not {FORMAT_VERSION}"));
        }
        Ok(UploadHeader {
            site: self.parse_metadata("site")?,
            round: self.parse_metadata("round")?,
            base_version: self.parse_metadata("base_version")?,
            base_hash: self.parse_metadata("base_hash")?,
            task_hash: self.parse_metadata("task_hash")?,
        })
    }

    fn parse_metadata<T: FromStr>(&self, key: &str) -> Result<T, String> {
        let text = self.tensors.metadata.get(key).ok_or_else(|| format!("the metadata has no {key}"))?;
        text.parse().map_err(|_| format!("the metadata has an invalid {key}"))
    }

    /// Returns the learner version as the site wrote it, which need not be a number.
    pub fn get_learner_version(&self) -> Option<&str> {
        self.tensors.metadata.get(LEARNER_VERSION_KEY).map(String::as_str)
    }

    /// Returns `None` if a tensor of the gain model is missing or has a wrong shape.
    pub(crate) fn decode_gain_model(&self, task: &Task) -> Option<GainModel> {
        GainModel::from_tensors(&self.tensors, task).ok()
    }

    /// Checks that the upload has the tensors of `layout` and no others, and that all values are finite.
    pub fn validate_tensors(&self, layout: &UploadLayout) -> Result<(), Error> {
        let tensors = self.tensors.get_tensors();
        for (name, shape) in &layout.shapes {
            if name != OPTIONAL_TENSOR_NAME || tensors.contains_key(name) {
                self.tensors.get_shaped_tensor(name, shape)?;
            }
        }
        if let Some(name) = tensors.keys().find(|name| !layout.shapes.contains_key(*name)) {
            let name: String = name.chars().take(MAX_QUOTED_CHAR_COUNT).collect();
            return Err(Error::Malformed(format!("tensor {name:?} is not part of the upload layout")));
        }
        self.tensors.find_non_finite().map_or(Ok(()), |name| Err(Error::NonFinite(format!("tensor {name:?}"))))
    }
}

/// The tensors of every [`UploadFile`] of one run.
pub struct UploadLayout {
    /// The shape of each tensor, by name.
    pub shapes: BTreeMap<String, Vec<usize>>,
}

impl UploadLayout {
    pub fn new(task: &Task, settings: &Settings) -> Self {
        Self { shapes: list_learner_shapes(task, settings).into_iter().chain(GainModel::list_shapes(task)).collect() }
    }

    /// Returns the size above which an upload can be refused unread.
    pub fn get_max_byte_count(&self) -> usize {
        let value_count: usize = self.shapes.values().map(|shape| shape.iter().product::<usize>()).sum();
        MAX_HEADER_BYTE_COUNT + value_count * size_of::<f32>()
    }
}
