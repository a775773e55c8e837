//! A PostgreSQL query.

mod tls;

use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::TryStreamExt;
use jiff::{SignedDuration, Timestamp};
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Config, Statement};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_util::task::AbortOnDropHandle;

use crate::config::SourceConfig;
use crate::fetch::{Source, apply_timeout};
use crate::period::Period;
use crate::url::SourceUrl;

const PARAMETER_TYPES: [Type; 2] = [Type::TIMESTAMPTZ, Type::TIMESTAMPTZ];
/// Many rows are at midnight. With bounds just before it, `>` and `between` give each of those once too.
const BOUND_OFFSET: SignedDuration = SignedDuration::from_micros(1);
const CANCEL_TIMEOUT: Duration = Duration::from_secs(2);
const SESSION_SETTINGS: &str =
    "set default_transaction_read_only = on; set datestyle = iso; set extra_float_digits = 3";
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
        let (client, task) = apply_timeout(timeout, config.connect(connector.clone())).await??;
        let connection = Self { client, connector, timeout, _task: AbortOnDropHandle::new(tokio::spawn(task)) };
        connection.await_response(connection.client.batch_execute(SESSION_SETTINGS)).await?;
        Ok(connection)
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

    async fn prepare_query(&self, query: &str) -> Result<Statement> {
        self.await_response(self.client.prepare_typed(query, &PARAMETER_TYPES)).await
    }

    pub async fn list_table_queries(&self) -> Result<Vec<String>> {
        Ok(self.await_response(self.client.query(TABLE_QUERY, &[])).await?.iter().map(|row| row.get(0)).collect())
    }
}

pub(crate) struct PostgresSource {
    connection: Connection,
    column_names: Vec<String>,
    /// The server converts each column to text, as it does for `copy`, which takes no parameters.
    row_statement: Statement,
    existence_statement: Statement,
}

fn compute_bounds(period: Period) -> [Timestamp; 2] {
    period.to_timestamps().map(|timestamp| timestamp - BOUND_OFFSET)
}

impl PostgresSource {
    pub async fn open_source(
        config: &SourceConfig,
        url: &SourceUrl,
        password: Option<String>,
        query: &str,
    ) -> Result<Self> {
        let connection = Connection::open_connection(url, password, &config.base_directory, config.timeout).await?;
        let query = query.trim_end_matches(|character: char| character.is_whitespace() || character == ';');
        let statement = connection.prepare_query(query).await.context("cannot prepare source.query")?;
        let columns = statement.columns();
        let is_timestamp = |&index: &usize| [Type::TIMESTAMP, Type::TIMESTAMPTZ].contains(columns[index].type_());
        let time_indexes: Vec<_> = (0..columns.len()).filter(is_timestamp).collect();
        let filter = match time_indexes[..] {
            _ if query.contains("$1") && query.contains("$2") => String::new(),
            [index] => format!("where c{index} >= $1 and c{index} < $2"),
            // A filter on another time, such as that of a correction, would lose or repeat rows.
            _ => bail!(
                "source.query has {} timestamp columns, so it must select the rows from the time $1 until $2",
                time_indexes.len()
            ),
        };
        let list_columns =
            |suffix| (0..columns.len()).map(|index| format!("c{index}{suffix}")).collect::<Vec<_>>().join(",");
        // The line break ends a comment in `query`.
        let clauses = format!("from ({query}\n) as source({}) {filter}", list_columns(""));
        Ok(Self {
            column_names: columns.iter().map(|column| column.name().into()).collect(),
            row_statement: connection.prepare_query(&format!("select {} {clauses}", list_columns("::text"))).await?,
            existence_statement: connection.prepare_query(&format!("select exists(select {clauses})")).await?,
            connection,
        })
    }
}

impl Source for PostgresSource {
    async fn write_rows(&mut self, period: Period, output: &mut impl Write) -> Result<()> {
        let (connection, mut writer) = (&self.connection, csv::Writer::from_writer(output));
        writer.write_record(&self.column_names)?;
        let rows = connection.client.query_raw(&self.row_statement, compute_bounds(period));
        let mut rows = std::pin::pin!(connection.await_response(rows).await?);
        while let Some(row) = connection.await_response(rows.try_next()).await? {
            for index in 0..row.len() {
                writer.write_field(row.try_get::<_, Option<&str>>(index)?.unwrap_or_default())?;
            }
            writer.write_record(None::<&[u8]>)?;
        }
        Ok(writer.flush()?)
    }

    async fn has_rows(&mut self, period: Period) -> Result<bool> {
        let ([start, end], client) = (compute_bounds(period), &self.connection.client);
        Ok(self.connection.await_response(client.query_one(&self.existence_statement, &[&start, &end])).await?.get(0))
    }
}
