//! The uploads and training times of a real agent.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use pessimist_ledger::UploadHeader;
use pessimist_round::UploadFile;

const METADATA_KEY: &str = "__metadata__";

pub struct Trace {
    /// From the arrival of the model to the complete upload. The first includes the import and the pretraining.
    training_times: Vec<Duration>,
    uploads: Vec<RecordedUpload>,
}

struct RecordedUpload {
    metadata: BTreeMap<String, String>,
    /// The rest of the safetensors header, as a JSON object.
    layout: String,
    tensors: Vec<u8>,
}

impl Trace {
    pub fn read_directories(directory: &Path) -> Result<Vec<Self>> {
        let mut paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        paths.sort();
        paths.iter().map(|path| Self::read_directory(path)).collect()
    }

    fn read_directory(directory: &Path) -> Result<Self> {
        let seconds: Vec<f64> = serde_json::from_slice(&fs::read(directory.join("training-seconds.json"))?)?;
        let read_upload = |index| {
            let upload = fs::read(directory.join(format!("{index}.safetensors")))?;
            let (length, rest) = upload.split_first_chunk().context("the upload is empty")?;
            let (header, tensors) = rest.split_at(u64::from_le_bytes(*length) as usize);
            let mut header: BTreeMap<String, serde_json::Value> = serde_json::from_slice(header)?;
            let metadata = serde_json::from_value(header.remove(METADATA_KEY).context("the upload has no metadata")?)?;
            Ok(RecordedUpload { metadata, layout: serde_json::to_string(&header)?, tensors: tensors.to_vec() })
        };
        let uploads = (0..seconds.len()).map(read_upload).collect::<Result<_>>()?;
        Ok(Self { training_times: seconds.into_iter().map(Duration::from_secs_f64).collect(), uploads })
    }

    pub fn get_training_time(&self, cycle_index: usize) -> Duration {
        self.training_times[cycle_index.min(self.training_times.len() - 1)]
    }

    /// Returns the upload of the round with `index_in_run`, under `header`. The tensors keep their encoding.
    pub fn create_upload(&self, index_in_run: usize, header: &UploadHeader) -> Bytes {
        let RecordedUpload { metadata, layout, tensors } = &self.uploads[index_in_run.min(self.uploads.len() - 1)];
        let mut metadata = metadata.clone();
        metadata.extend(UploadFile::encode_header(header));
        let metadata = serde_json::to_string(&metadata).expect("the keys are strings");
        let mut text = format!(r#"{{"{METADATA_KEY}":{metadata},{}"#, &layout[1..]);
        // An agent aligns the tensors too.
        text.push_str(&" ".repeat(text.len().next_multiple_of(8) - text.len()));
        [&(text.len() as u64).to_le_bytes()[..], text.as_bytes(), tensors].concat().into()
    }
}
