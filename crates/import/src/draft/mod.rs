//! Drafts a task file and a site's config from a historian's export.
//!
//! A draft states what the export shows. What it leaves open becomes a question, whose key gets a value that import
//! refuses until the plant has answered.

mod copy;
mod header;
pub(crate) mod matching;
mod profile;
mod site_file;
mod survey;
mod task_file;

use std::collections::BTreeMap;
use std::path::PathBuf;

pub use copy::copy_site_config;
use profile::ExportProfile;
use survey::Survey;

use crate::read::text::TextEncoding;
use crate::settings::{UNANSWERED, find_time_zone};
use crate::{ImportError, ImportErrorKind, Signals, Task};

#[derive(Clone, Debug, Default)]
pub struct DraftOptions {
    /// Files or directories.
    pub exports: Vec<PathBuf>,
    /// The value of `logs` in the site's config.
    pub logs: Vec<String>,
    pub time_zone: Option<String>,
    pub encoding: Option<String>,
}

/// The text of a TOML file, and the questions in it.
#[derive(Clone, Debug, Default)]
pub struct DraftFile {
    pub text: String,
    pub questions: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct Draft {
    /// `None` if a task was given.
    pub task: Option<DraftFile>,
    pub site: DraftFile,
    /// The name of each file that was not read, with the cause.
    pub skipped_files: Vec<String>,
}

/// Drafts the config with which a site reads its exports for `task`. Without a task, it drafts that too.
pub fn draft_files(task: Option<&Task>, options: &DraftOptions) -> Result<Draft, ImportError> {
    let create_error = |cause| ImportError::new(ImportErrorKind::InvalidSettings, cause);
    let encoding = TextEncoding::from_label(options.encoding.as_deref().unwrap_or("utf-8")).map_err(create_error)?;
    let time_zone = options.time_zone.as_deref().map(find_time_zone).transpose().map_err(create_error)?;
    let survey = Survey::from_files(&options.exports, encoding)?;
    let export = ExportProfile::from_survey(&survey, time_zone, task.map(|task| task.step_seconds))?;
    let (task_file, columns) = match task {
        Some(task) => (None, matching::match_columns(task, &export).map_err(create_error)?),
        None => {
            let (file, columns) = task_file::draft_task(&export);
            (Some(file), columns)
        }
    };
    let site = site_file::draft_site(task, &columns, &export, options);
    Ok(Draft { task: task_file, site, skipped_files: survey.skipped_files.clone() })
}

/// Returns the text of a site's config with `constants` set under `[constants]`. Comments and other keys are kept.
pub fn insert_constants(config_text: &str, constants: &BTreeMap<String, f64>) -> Result<String, toml_edit::TomlError> {
    let mut document: toml_edit::DocumentMut = config_text.parse()?;
    for (name, &value) in constants {
        let table = document["constants"].or_insert(toml_edit::table());
        let comment = if table.is_table() { "  # estimated from the log" } else { "" };
        table[name] = toml_edit::Item::Value(toml_edit::Value::from(value).decorated(" ", comment));
    }
    Ok(document.to_string())
}

/// Returns the text of a site's config with `signals` as its `[signals]`. Other tables and their comments are kept.
pub fn insert_signals(config_text: &str, signals: &Signals) -> Result<String, toml_edit::TomlError> {
    let mut document: toml_edit::DocumentMut = config_text.parse()?;
    document.remove("signals");
    Ok(format!("{}\n\n{}", document.to_string().trim_end(), signals.format_table()))
}

impl DraftFile {
    fn push_line(&mut self, line: impl AsRef<str>) {
        self.text.extend([line.as_ref(), "\n"]);
    }

    /// Splits `comment` at every space and control character, so that text from an export cannot leave the comment.
    fn push_comment(&mut self, comment: &str) {
        /// The length at which a draft's lines are wrapped.
        const MAX_LINE_LENGTH: usize = 118;
        let mut line = String::from("#");
        for word in comment.split(|character: char| character == ' ' || character.is_control()) {
            if line.len() > 1 && line.len() + word.len() > MAX_LINE_LENGTH {
                self.push_line(std::mem::replace(&mut line, "#".into()));
            }
            line.extend([" ", word]);
        }
        self.push_line(line);
    }

    fn push_question(&mut self, question: String) {
        self.push_comment(&format!("QUESTION: {question}"));
        self.questions.push(question);
    }

    fn push_unanswered_key(&mut self, key: &str, question: &str) {
        self.push_question(format!("{key}: {question}"));
        self.push_text_key(key, UNANSWERED);
    }

    fn push_text_key(&mut self, key: &str, value: &str) {
        self.push_line(format!("{} = {}", quote_key(key), quote_text(value)));
    }
}

/// Returns a TOML string on one line. JSON's escapes are a subset of TOML's, which also forbids a raw DEL.
fn quote_text(text: &str) -> String {
    serde_json::Value::from(text).to_string().replace('\u{7f}', "\\u007f")
}

fn quote_key(key: &str) -> String {
    if key.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') { key.into() } else { quote_text(key) }
}

fn quote_list(texts: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    format!("[{}]", texts.into_iter().map(|text| quote_text(text.as_ref())).collect::<Vec<_>>().join(", "))
}
