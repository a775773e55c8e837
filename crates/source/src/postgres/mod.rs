//! A PostgreSQL query.

mod certificate;
mod tls;

use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::TryStreamExt;
use jiff::{SignedDuration, Timestamp};
use tokio_postgres::config::SslMode;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Config, Row, RowStream};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_util::task::AbortOnDropHandle;

use crate::config::SourceConfig;
use crate::fetch::{Source, apply_timeout};
use crate::period::Period;
use crate::url::SourceUrl;

const BOUND_OFFSET: SignedDuration = SignedDuration::from_micros(1);
/// The end of a time that the query has computed from an offset bound.
const OFFSET_TIME_SUFFIX: &str = ":59.999999";
const NUMBER_TYPES: [&str; 6] = ["smallint", "integer", "bigint", "real", "double precision", "numeric"];
const CANCEL_TIMEOUT: Duration = Duration::from_secs(2);
/// A pooler gives the connection to other clients after each transaction, so no setting and no statement may outlast one.
const TRANSACTION_START: &str = "begin read only; set local datestyle = iso; set local extra_float_digits = 3";
/// Lists a query for each timestamp column of the readable tables and views, other than partitions.
const TABLE_QUERY: &str = r"
    select format('select * from %s where %2$I >= $1 and %2$I < $2', c.oid::regclass, a.attname)
    from pg_class c join pg_namespace n on n.oid = c.relnamespace join pg_attribute a on a.attrelid = c.oid
    where c.relkind in ('r', 'p', 'v', 'm', 'f') and a.attnum > 0
        and a.atttypid in ('timestamp'::regtype, 'timestamptz'::regtype)
        and n.nspname !~ '^(pg_|_?timescaledb_|information_schema$)'
        and c.oid not in (select inhrelid from pg_inherits)
        and has_schema_privilege(n.oid, 'usage') and has_table_privilege(c.oid, 'select')
    order by c.oid, a.attnum";

pub(crate) struct Connection {
    client: Client,
    connector: MakeRustlsConnect,
    timeout: Duration,
    _task: AbortOnDropHandle<Result<(), tokio_postgres::Error>>,
}

impl Connection {
    pub async fn open_connection(
        url: &SourceUrl,
        password: Option<String>,
        base_directory: &Path,
        timeout: Duration,
    ) -> Result<Self> {
        let mut url = url.clone();
        let (ssl_mode, connector) = tls::create_connector(&mut url, base_directory)?;
        let mut config: Config = url.format_without_password().parse().context("invalid source.url")?;
        config.ssl_mode(ssl_mode).application_name("pessimist");
        password.into_iter().for_each(|password| _ = config.password(password));
        let mut result = apply_timeout(timeout, config.connect(connector.clone())).await?;
        // Like libpq, `prefer` continues without TLS after a failed handshake, or a refusal by pg_hba.conf.
        let is_tls_refused = |error: &tokio_postgres::Error| {
            error.code().is_none_or(|code| *code == SqlState::INVALID_AUTHORIZATION_SPECIFICATION)
        };
        if ssl_mode == SslMode::Prefer && result.as_ref().is_err_and(is_tls_refused) {
            let connection = config.ssl_mode(SslMode::Disable).connect(connector.clone());
            result = match apply_timeout(timeout, connection).await? {
                Err(error) if is_tls_refused(&error) => result,
                plain_result => plain_result,
            };
        }
        let (client, task) = result?;
        Ok(Self { client, connector, timeout, _task: AbortOnDropHandle::new(tokio::spawn(task)) })
    }

    /// Cancels the query after a timeout, since the server would otherwise keep one for each attempt.
    async fn await_response<T>(&self, future: impl Future<Output = Result<T, tokio_postgres::Error>>) -> Result<T> {
        let result = apply_timeout(self.timeout, future).await;
        if result.is_err() {
            let token = self.client.cancel_token();
            tokio::time::timeout(CANCEL_TIMEOUT, token.cancel_query(self.connector.clone())).await.ok();
        }
        Ok(result??)
    }

    /// Runs `query` as an unnamed statement. [`Self::end_query`] must follow, or else the connection must be closed.
    async fn start_query(&self, query: &str, bounds: [Timestamp; 2]) -> Result<RowStream> {
        self.await_response(self.client.batch_execute(TRANSACTION_START)).await?;
        self.await_response(self.client.query_typed_raw(query, bounds.map(|bound| (bound, Type::TIMESTAMPTZ)))).await
    }

    async fn end_query(&self) -> Result<()> {
        self.await_response(self.client.batch_execute("rollback")).await
    }

    async fn list_rows(&self, query: &str, bounds: [Timestamp; 2]) -> Result<Vec<Row>> {
        let rows = self.await_response(self.start_query(query, bounds).await?.try_collect()).await?;
        self.end_query().await.map(|()| rows)
    }

    /// Returns the first column, which must be text.
    async fn list_texts(&self, query: &str) -> Result<Vec<String>> {
        Ok(self.list_rows(query, [Timestamp::UNIX_EPOCH; 2]).await?.iter().map(|row| row.get(0)).collect())
    }

    pub async fn list_table_queries(&self) -> Result<Vec<String>> {
        self.list_texts(TABLE_QUERY).await
    }
}

pub(crate) struct PostgresSource {
    connection: Connection,
    column_names: Vec<String>,
    /// The columns that may have numbers in another syntax than PostgreSQL's.
    pub text_column_names: Vec<String>,
    /// The columns of a timestamp type.
    time_indexes: Vec<usize>,
    /// The server converts each column to text, as it does for `copy`, which takes no parameters.
    row_query: String,
    existence_query: String,
}

/// Returns the bounds for a query that only compares with them, and for one that computes its times from them.
///
/// Many rows are at midnight. With bounds just before it, `>` and `between` give each of those once too. A grid of times
/// must start at midnight itself.
fn list_bounds(period: Period) -> [[Timestamp; 2]; 2] {
    let [start, end] = period.to_timestamps();
    [[start - BOUND_OFFSET, end - BOUND_OFFSET], [start, end - BOUND_OFFSET]]
}

fn list_cells(row: &Row) -> Result<Vec<&str>> {
    (0..row.len()).map(|index| Ok(row.try_get::<_, Option<&str>>(index)?.unwrap_or_default())).collect()
}

/// Whether `query` has `parameter` outside its comments and quotes.
fn has_parameter(mut query: &str, parameter: &str) -> bool {
    while !query.is_empty() && !query.starts_with(parameter) {
        let delimiters = [("--", "\n"), ("/*", "*/"), ("'", "'"), ("\"", "\"")];
        let skip_span =
            |(start, end)| query.strip_prefix(start).map(|rest: &str| rest.split_once(end).unwrap_or_default().1);
        query = delimiters.into_iter().find_map(skip_span).unwrap_or(&query[query.ceil_char_boundary(1)..]);
    }
    !query.is_empty()
}

impl PostgresSource {
    /// The inclusive end of an interval looks the same, but has its start beside it.
    fn has_offset_times(&self, cells: &[&str]) -> bool {
        let has_offset = |cell: &&str| cell.contains(OFFSET_TIME_SUFFIX);
        let mut times = self.time_indexes.iter().map(|&index| &cells[index]).filter(|cell| !cell.is_empty());
        cells.iter().any(has_offset) && times.all(has_offset)
    }

    pub async fn open_source(
        config: &SourceConfig,
        url: &SourceUrl,
        password: Option<String>,
        query: &str,
    ) -> Result<Self> {
        let connection = Connection::open_connection(url, password, &config.base_directory, config.timeout).await?;
        let query = query.trim_end_matches(|character: char| character.is_whitespace() || character == ';');
        // The library would describe the columns with named statements. The line break ends a comment in `query`.
        let null_row = format!(
            "(select source.* from (select) as one left join (select * from ({query}\n) as source limit 0) as source on true) as source"
        );
        let name_query = format!("select json_object_keys(row_to_json(source.*)) from {null_row}");
        let column_names = connection.list_texts(&name_query).await.context("cannot prepare source.query")?;
        let list_columns = |prefix: &str, suffix: &str| {
            Vec::from_iter((0..column_names.len()).map(|index| format!("{prefix}c{index}{suffix}"))).join(",")
        };
        // `coalesce` replaces a domain by its base type.
        let types = list_columns("pg_typeof(coalesce(", ", null))::text");
        let type_query = format!("select unnest(array[{types}]) from {null_row}({})", list_columns("", ""));
        let type_names = connection.list_texts(&type_query).await?;
        let is_timestamp = |&index: &usize| type_names[index].starts_with("timestamp with");
        let time_indexes: Vec<_> = (0..type_names.len()).filter(is_timestamp).collect();
        let text_columns =
            column_names.iter().zip(&type_names).filter(|(_, name)| !NUMBER_TYPES.contains(&name.as_str()));
        let text_column_names = text_columns.map(|(name, _)| name.clone()).collect();
        let filter = match time_indexes[..] {
            _ if has_parameter(query, "$1") && has_parameter(query, "$2") => String::new(),
            [index] => format!("where c{index} >= $1 and c{index} < $2"),
            // A filter on another time, such as that of a correction, would lose or repeat rows.
            _ => bail!(
                "source.query has {} timestamp columns, so it must select the rows from the time $1 until $2",
                time_indexes.len()
            ),
        };
        let clauses = format!("from ({query}\n) as source({}) {filter}", list_columns("", ""));
        let row_query = format!("select {} {clauses}", list_columns("", "::text"));
        Ok(Self {
            connection,
            column_names,
            text_column_names,
            time_indexes,
            row_query,
            existence_query: format!("select exists(select {clauses})"),
        })
    }
}

impl Source for PostgresSource {
    async fn write_rows(&mut self, period: Period, output: &mut impl Write) -> Result<()> {
        let (connection, mut writer) = (&self.connection, csv::Writer::from_writer(output));
        writer.write_record(&self.column_names)?;
        for (bounds, is_offset) in list_bounds(period).into_iter().zip([true, false]) {
            let mut rows = Box::pin(connection.start_query(&self.row_query, bounds).await?);
            let first_row = connection.await_response(rows.try_next()).await?;
            // A grid from an offset bound joins no row, or shows the offset in its times.
            let cells = first_row.as_ref().map(list_cells).transpose()?;
            let is_usable = cells.is_some_and(|cells| !(is_offset && self.has_offset_times(&cells)));
            let mut next_row = first_row.filter(|_| is_usable);
            while let Some(row) = next_row {
                writer.write_record(list_cells(&row)?)?;
                next_row = connection.await_response(rows.try_next()).await?;
            }
            drop(rows);
            connection.end_query().await?;
            if is_usable {
                break;
            }
        }
        Ok(writer.flush()?)
    }

    async fn has_rows(&mut self, period: Period) -> Result<bool> {
        for bounds in list_bounds(period) {
            if self.connection.list_rows(&self.existence_query, bounds).await?.iter().any(|row| row.get(0)) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
