//! The uploads and training times of a real agent.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use pessimist_ledger::UploadHeader;
use pessimist_round::UploadFile;

pub struct Trace {
    /// From the arrival of the model to the complete upload. The first includes the import and the pretraining.
    training_times: Vec<Duration>,
    /// The safetensors header and the tensors.
    uploads: Vec<(serde_json::Value, Bytes)>,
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
            Ok((serde_json::from_slice(header)?, Bytes::copy_from_slice(tensors)))
        };
        let uploads = (0..seconds.len()).map(read_upload).collect::<Result<_>>()?;
        Ok(Self { training_times: seconds.into_iter().map(Duration::from_secs_f64).collect(), uploads })
    }

    pub fn get_training_time(&self, cycle_index: usize) -> Duration {
        self.training_times[cycle_index.min(self.training_times.len() - 1)]
    }

    /// Returns the upload of the round with `index_in_run`, under `header`. The tensors keep their encoding.
    pub fn create_upload(&self, index_in_run: usize, header: &UploadHeader) -> Bytes {
        let (json, tensors) = &self.uploads[index_in_run.min(self.uploads.len() - 1)];
        let mut json = json.clone();
        for (key, value) in UploadFile::encode_header(header) {
            json["__metadata__"][key] = value.into();
        }
        let text = json.to_string();
        [&(text.len() as u64).to_le_bytes()[..], text.as_bytes(), tensors].concat().into()
    }
}
