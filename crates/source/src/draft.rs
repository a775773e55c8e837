//! Drafts `[source]` from a URL.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use pessimist_files::{PRIVATE_MODE, PUBLIC_MODE, read_if_present, write_atomically};
use pessimist_opc_ua::{OpenSession, fetch_server_certificate};
use toml::Table;

use crate::config::read_password_file;
use crate::fetch::{apply_timeout, run_to_completion};
use crate::opc_ua::{create_options, find_historized_nodes};
use crate::postgres::Connection;
use crate::url::{Scheme, SourceUrl};

const TIMEOUT: Duration = Duration::from_secs(120);
const PASSWORD_FILE: &str = "source-password";
const CERTIFICATE_FILE: &str = "source-server.der";

pub struct SourceOptions {
    pub url: String,
    pub query: Option<String>,
    pub password_file: Option<PathBuf>,
    /// The directory of the config, which receives the files that it names.
    pub base_directory: PathBuf,
    pub data_directory: PathBuf,
}

/// Never replaces a file with other contents.
fn write_new_file(path: &Path, contents: &[u8], mode: u32) -> Result<()> {
    let is_new_or_equal = read_if_present(path)?.is_none_or(|stored| stored == contents);
    ensure!(is_new_or_equal, "{} exists with other contents; remove it, or pass another --output", path.display());
    Ok(write_atomically(path, contents, mode)?)
}

async fn draft_query(connection: &Connection) -> Result<String> {
    match &connection.list_table_queries().await?[..] {
        [] => bail!("the user can read no table with a timestamp column; pass --query"),
        [query] => Ok(query.clone()),
        queries => bail!("there are several timestamp columns; pass --query, such as:\n  {}", queries.join("\n  ")),
    }
}

/// Returns the `[source]` table, and what the user should check. A password goes to a file of its own.
pub fn draft_source(options: &SourceOptions) -> Result<(Table, Vec<String>)> {
    let mut url = SourceUrl::parse_text(&options.url).map_err(anyhow::Error::msg)?;
    let password = options.password_file.as_deref().map(read_password_file).transpose()?.or(url.password.take());
    let (base_directory, mut table, mut notes) = (&options.base_directory, Table::new(), Vec::new());
    table.insert("url".into(), url.format_without_password().into());
    run_to_completion(async {
        if url.scheme == Scheme::Postgres {
            let connection = Connection::open_connection(&url, password.clone(), base_directory, TIMEOUT).await?;
            let query = if let Some(query) = &options.query { query.clone() } else { draft_query(&connection).await? };
            table.insert("query".into(), query.into());
            return Ok(());
        }
        ensure!(options.query.is_none(), "--query needs a postgresql:// URL");
        let mut session_options = create_options(&url, password.clone(), None, &options.data_directory)?;
        if let Some((certificate, thumbprint)) =
            apply_timeout(TIMEOUT, fetch_server_certificate(&session_options)).await??
        {
            let path = session_options.server_certificate.insert(base_directory.join(CERTIFICATE_FILE));
            write_new_file(path, &certificate, PUBLIC_MODE)?;
            table.insert("server_certificate".into(), CERTIFICATE_FILE.into());
            notes.push(format!("Check that the server's certificate has the thumbprint {thumbprint}."));
        }
        let session = apply_timeout(TIMEOUT, OpenSession::open_session(&session_options, &[], None)).await??;
        let nodes = find_historized_nodes(&session).await;
        session.close_session().await;
        let nodes =
            Some(nodes?).filter(|nodes| !nodes.is_empty()).context("no variable of the server has a history")?;
        table.insert("nodes".into(), nodes.into());
        Ok(())
    })?;
    if let Some(password) = password {
        write_new_file(&base_directory.join(PASSWORD_FILE), password.as_bytes(), PRIVATE_MODE)?;
        table.insert("password_file".into(), PASSWORD_FILE.into());
    }
    Ok((table, notes))
}
