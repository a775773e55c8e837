//! `pessimist init`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pessimist_import::{DraftFile, DraftOptions, copy_site_config, draft_files, strip_log_extensions};
use pessimist_source::{SourceConfig, SourceOptions, draft_source, fetch_history, is_source_url};
use pessimist_task::{Task, read_text_file};

use super::write_estimated_constants;
use crate::output::print_text;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Template {
    /// Supply temperature and pump pressure, with the avoidable cost as the reward
    DistrictHeating,
    /// A radiator circuit's supply temperature, with a comfort constraint
    Buildings,
}

impl Template {
    fn get_text(self) -> &'static str {
        match self {
            Self::DistrictHeating => include_str!("../../../../examples/district-heating/task.toml"),
            Self::Buildings => pessimist_heating_sim::buildings::TASK_TEXT,
        }
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    /// A historian's export: files, or directories of them. Or its postgresql:// or opc.tcp:// URL
    #[arg(value_name = "EXPORT", required_unless_present = "template")]
    exports: Vec<PathBuf>,
    /// The alliance's task; only the site's config is drafted
    #[arg(long, value_name = "TASK.toml", conflicts_with = "template")]
    task: Option<PathBuf>,
    /// Write this task instead of drafting one from the export
    #[arg(long)]
    template: Option<Template>,
    /// Copy this answered config for each EXPORT, which is then one site's log, to ID.toml beside it
    #[arg(long, value_name = "SITE.toml", requires = "task", conflicts_with_all = ["output", "time_zone", "encoding"])]
    like: Option<PathBuf>,
    /// Where to write task.toml and site.toml. The config for DIR/sites/ID.csv is DIR/sites/ID.toml, as `local` expects
    #[arg(long, value_name = "DIR", default_value = ".")]
    output: PathBuf,
    /// The IANA zone of the plant's clock, such as Europe/Copenhagen
    #[arg(long, value_name = "ZONE")]
    time_zone: Option<String>,
    /// The encoding of text without a byte-order mark, such as windows-1252 [default: utf-8]
    #[arg(long)]
    encoding: Option<String>,
    /// For a PostgreSQL URL, selects the rows from the time $1 until $2 [default: those of the only table]
    #[arg(long, value_name = "SQL")]
    query: Option<String>,
    /// A file that holds the password for a URL
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
}

/// Fetches the history at `url`. Returns the directory of its rows, and the text of the `[source]` table.
fn fetch_from_url(arguments: &Arguments, url: &str) -> anyhow::Result<(PathBuf, String)> {
    let (base_directory, data_directory) = (arguments.output.clone(), arguments.output.join("data"));
    fs::create_dir_all(&base_directory).with_context(|| format!("cannot create {}", base_directory.display()))?;
    let (query, password_file) = (arguments.query.clone(), arguments.password_file.clone());
    let options = SourceOptions { url: url.into(), query, password_file, base_directory, data_directory };
    let (table, notes) = draft_source(&options)?;
    notes.iter().for_each(|note| eprintln!("{note}"));
    let mut source: SourceConfig = table.clone().try_into()?;
    source.base_directory = options.base_directory;
    let summary = fetch_history(&source, &options.data_directory)?;
    ensure!(summary.received_row_count > 0, "the source returns no rows");
    let text = toml::to_string(&toml::Table::from_iter([("source".into(), table.into())]))?;
    Ok((source.get_row_directory(&options.data_directory), text))
}

fn select_config_path(arguments: &Arguments) -> anyhow::Result<PathBuf> {
    let sites_directory = arguments.output.join("sites");
    if let [export] = &arguments.exports[..]
        && std::path::absolute(export)?.parent() == Some(&std::path::absolute(&sites_directory)?)
    {
        let name = export.file_name().unwrap_or_default().to_string_lossy();
        return Ok(sites_directory.join(format!("{}.toml", strip_log_extensions(&name).unwrap_or(&name))));
    }
    Ok(arguments.output.join("site.toml"))
}

/// A config's relative paths start at its own directory.
fn format_log_path(export: &Path, config_path: &Path) -> anyhow::Result<String> {
    let (export, config_path) = (std::path::absolute(export)?, std::path::absolute(config_path)?);
    let path = config_path.parent().and_then(|directory| export.strip_prefix(directory).ok()).unwrap_or(&export);
    let path = path.to_str().with_context(|| format!("the path {} is not valid UTF-8", path.display()))?;
    Ok(if path.is_empty() { "." } else { path }.into())
}

/// An export that does not fit gets no config, and does not stop the others.
fn copy_configuration(task: &Task, source_path: &Path, exports: &[PathBuf]) -> anyhow::Result<()> {
    let source_text = read_text_file(source_path).with_context(|| format!("cannot read {}", source_path.display()))?;
    let (mut written_count, mut errors) = (0, Vec::new());
    for export in exports.iter().filter(|path| path.extension().is_none_or(|extension| extension != "toml")) {
        let name = export.file_name().unwrap_or_default().to_string_lossy();
        let config_path = export.with_file_name(format!("{}.toml", strip_log_extensions(&name).unwrap_or(&name)));
        if config_path.exists() {
            continue;
        }
        match copy_site_config(task, &source_text, export, &name) {
            Ok(text) => {
                fs::write(&config_path, text).with_context(|| format!("cannot write {}", config_path.display()))?;
                if has_estimates(task) {
                    write_estimated_constants(task, &config_path, &[])?;
                }
                written_count += 1;
            }
            Err(cause) => errors.push(format!("{}: {cause}", export.display())),
        }
    }
    print_text(&format!(
        "Wrote {written_count} configs with the format of {}. Replace each \"?\" in them, and add each plant's own limits.",
        source_path.display()
    ))?;
    ensure!(errors.is_empty(), "these exports need their own `pessimist init`:\n  {}", errors.join("\n  "));
    Ok(())
}

fn has_estimates(task: &Task) -> bool {
    task.inputs.iter().any(|input| input.estimate.is_some())
}

pub fn draft_configuration(arguments: &Arguments) -> anyhow::Result<()> {
    let url = arguments.exports.iter().filter_map(|export| export.to_str()).find(|text| is_source_url(text));
    match url {
        Some(_) => {
            ensure!(arguments.exports.len() == 1 && arguments.like.is_none(), "a URL excludes other exports and --like")
        }
        None => ensure!(
            arguments.query.is_none() && arguments.password_file.is_none(),
            "--query and --password-file need a URL"
        ),
    }
    if let Some((source_path, task_path)) = arguments.like.as_ref().zip(arguments.task.as_ref()) {
        return copy_configuration(&Task::load_file(task_path)?, source_path, &arguments.exports);
    }
    let task_path = arguments.task.clone().unwrap_or(arguments.output.join("task.toml"));
    let config_path = select_config_path(arguments)?;
    ensure!(
        arguments.task.is_some() || !task_path.exists(),
        "{0} exists; pass --task {0} to draft only a site's config, or another --output",
        task_path.display()
    );
    let mut task_file =
        arguments.template.map(|template| DraftFile { text: template.get_text().into(), questions: Vec::new() });
    let template = task_file.as_ref().map(|file| Task::parse_toml(&file.text));
    let task = arguments.task.as_ref().map(Task::load_file).or(template).transpose()?;
    let mut site_file = None;
    if !arguments.exports.is_empty() {
        ensure!(!config_path.exists(), "{} exists; remove it, or pass another --output", config_path.display());
        let (time_zone, encoding) = (arguments.time_zone.clone(), arguments.encoding.clone());
        let mut options = DraftOptions { exports: arguments.exports.clone(), logs: Vec::new(), time_zone, encoding };
        let source = url.map(|url| fetch_from_url(arguments, url)).transpose()?;
        if let Some((directory, _)) = &source {
            options.exports = vec![directory.clone()];
        } else {
            let logs = arguments.exports.iter().map(|path| format_log_path(path, &config_path));
            options.logs = logs.collect::<Result<_, _>>()?;
        }
        let mut draft = draft_files(task.as_ref(), &options)?;
        draft.site.text.extend(source.map(|(_, text)| format!("\n{text}")));
        draft.skipped_files.iter().for_each(|message| eprintln!("warning: {message}"));
        (task_file, site_file) = (task_file.or(draft.task), Some(draft.site));
    }

    fs::create_dir_all(&arguments.output).with_context(|| format!("cannot create {}", arguments.output.display()))?;
    let mut lines = Vec::new();
    for (path, file) in [(&task_path, &task_file), (&config_path, &site_file)] {
        let Some(DraftFile { text, questions }) = file else { continue };
        fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))?;
        let request = if questions.is_empty() { "" } else { " Answer its questions:" };
        lines.push(format!("Wrote {}.{request}", path.display()));
        lines.extend(questions.iter().map(|question| format!("- {question}")));
    }
    // The log cannot be read while a question about its tags, units or times is open.
    let lacks_estimates = match task.filter(has_estimates) {
        Some(task) if site_file.is_some() => !write_estimated_constants(&task, &config_path, &[])?,
        _ => false,
    };
    lines.push(match site_file {
        Some(_) => format!(
            "\nReview it, then run: pessimist check-log {} --config {}{}",
            task_path.display(),
            config_path.display(),
            if lacks_estimates { " --write-constants" } else { "" }
        ),
        None => format!("\nAt each plant, run: pessimist init EXPORT --task {}", task_path.display()),
    });
    print_text(&lines.join("\n"))
}
