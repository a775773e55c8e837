//! The `pessimist` command line.

mod administration;
mod advice;
mod agent;
mod control;
mod dashboard;
mod fleet;
mod local;
mod log_writer;
mod logs;
mod output;
mod recovery;
mod replica;

use std::io::IsTerminal;
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand, ValueEnum};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: pessimist_coordinator::SplitAllocator = pessimist_coordinator::SplitAllocator;

/// The OPC UA client warns of each ordinary connection and disconnection.
const DEFAULT_LOG_FILTER: &str = "info,openraft=off,opcua_client::config=error,opcua_client::session::event_loop=error";
/// The rounds of a night, in `local` and in a cluster.
const DEFAULT_ROUND_COUNT: u32 = 30;

/// Federated offline reinforcement learning: sites learn one policy together, and no raw log leaves a site.
#[derive(Parser)]
#[command(name = "pessimist", version)]
struct Arguments {
    /// Format of the log on standard error; RUST_LOG sets the level
    #[arg(long, global = true, value_enum, default_value = "text", env = "PESSIMIST_LOG_FORMAT")]
    log_format: LogFormat,
    #[command(subcommand)]
    command: Command,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Local(local::Command),
    #[command(flatten)]
    Fleet(fleet::Command),
    #[command(flatten)]
    Logs(logs::Command),
    #[command(flatten)]
    Advice(advice::Command),
    #[command(flatten)]
    Agent(agent::Command),
    #[command(flatten)]
    Replica(replica::Command),
    #[command(flatten)]
    Administration(administration::Command),
    #[command(flatten)]
    Recovery(recovery::Command),
    #[command(flatten)]
    Dashboard(dashboard::Command),
    /// Read the sensors and write the setpoints of a plant over OPC UA or Modbus TCP
    Control(control::Arguments),
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

fn initialize_logging(format: LogFormat) {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new(DEFAULT_LOG_FILTER));
    // Reporting a failed write to stderr would panic, so a log file on a full disk would end the process.
    let builder = tracing_subscriber::fmt()
        .log_internal_errors(false)
        .with_env_filter(filter)
        .with_writer(|| log_writer::LogWriter);
    match format {
        LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().init(),
    }
}

/// A replica holds a connection for each site, and the usual soft limit of 1,024 descriptors is below a large fleet.
fn raise_descriptor_limit() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::debug!(%error, "cannot raise the limit on open files");
    }
}

/// Static glibc crashes when nsswitch.conf makes it load a module of another glibc version, such as mdns.
#[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
fn select_builtin_resolvers() {
    unsafe extern "C" {
        fn __nss_configure_lookup(database: *const std::ffi::c_char, services: *const std::ffi::c_char) -> i32;
    }
    // SAFETY: Both strings are static and null-terminated, and no other thread has started.
    unsafe { __nss_configure_lookup(c"hosts".as_ptr(), c"files dns".as_ptr()) };
}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Local(command) => local::run_command(command),
        Command::Fleet(command) => fleet::run_command(command),
        Command::Logs(command) => logs::run_command(command),
        Command::Advice(command) => advice::run_command(command),
        Command::Agent(command) => agent::run_command(command),
        Command::Replica(command) => replica::run_command(command),
        Command::Administration(command) => administration::run_command(command),
        Command::Recovery(command) => recovery::run_command(command),
        Command::Dashboard(command) => dashboard::run_command(command),
        Command::Control(arguments) => control::run_command(arguments),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "pessimist", &mut script);
            output::print_text(&String::from_utf8(script)?)
        }
    }
}

fn main() -> ExitCode {
    #[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
    select_builtin_resolvers();
    let arguments = Arguments::parse();
    initialize_logging(arguments.log_format);
    raise_descriptor_limit();
    match run_command(arguments.command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
