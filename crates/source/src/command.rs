//! A command that prints rows.

use std::io::Write;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::process::{Child, Command};

use crate::config::SourceConfig;
use crate::fetch::{Source, apply_timeout};
use crate::period::Period;
use crate::row_file::LineCounter;

pub(crate) const PERIOD_PLACEHOLDERS: [&str; 2] = ["{from}", "{to}"];
const PASSWORD_VARIABLE: &str = "PESSIMIST_PASSWORD";
const BUFFER_BYTES: usize = 1 << 16;
const MAX_ERROR_BYTES: usize = 2000;
/// Shorter parts of the arguments are left in error output, since they occur in ordinary words.
const MIN_SECRET_LENGTH: usize = 4;
/// A longer output for a period without rows comes from a command that ignores the period.
const MAX_DECORATION_LINE_COUNT: u64 = 32;

pub(crate) struct CommandSource<'a> {
    pub config: &'a SourceConfig,
    pub arguments: &'a [String],
    pub password: Option<String>,
    /// The output for a period without rows. It may have a title, units or a footer such as `(0 rows)`.
    pub empty_output: LineCounter,
}

/// Kills the command and its children, unless it has exited.
struct ProcessGroup(Child);

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        if let Some(pid) = self.0.id().and_then(|id| Pid::from_raw(id as i32)) {
            kill_process_group(pid, Signal::KILL).ok();
        }
    }
}

/// Keeps the last whole lines of `input` in `tail`. A cut line could hold part of a password, which is not recognized.
async fn read_tail(mut input: impl AsyncRead + Unpin, tail: &mut Vec<u8>) {
    while input.read_buf(tail).await.is_ok_and(|byte_count| byte_count > 0) {
        if let Some(excess) = tail.len().checked_sub(MAX_ERROR_BYTES) {
            let line_end = tail[excess..].iter().position(|&byte| byte == b'\n');
            tail.drain(..line_end.map_or(tail.len().saturating_sub(BUFFER_BYTES), |index| excess + index + 1));
        }
    }
}

impl CommandSource<'_> {
    pub fn takes_period(&self) -> bool {
        self.arguments.iter().any(|argument| argument.contains(PERIOD_PLACEHOLDERS[0]))
    }

    /// Sets `empty_output` from the output for `empty_period`. Many web services refuse a period in the future, and any
    /// lasting error recurs with the next request.
    pub async fn read_empty_output(&mut self, empty_period: Period) {
        let output = self.count_output(empty_period, MAX_DECORATION_LINE_COUNT).await;
        self.empty_output = output.ok().flatten().unwrap_or_default();
    }

    /// Returns `None` as soon as the output has more than `max_row_count` lines after the first.
    async fn count_output(&self, period: Period, max_row_count: u64) -> Result<Option<LineCounter>> {
        let mut counter = LineCounter::default();
        self.run_command(period, |bytes| Ok(counter.write(bytes).map(|_| counter.count_rows() <= max_row_count)?))
            .await?;
        Ok(Some(counter).filter(|counter| counter.count_rows() <= max_row_count))
    }

    fn spawn_command(&self, period: Period) -> Result<ProcessGroup> {
        let [start, end] = period.to_timestamps().map(|timestamp| timestamp.to_string());
        let insert_period =
            |text: &String| text.replace(PERIOD_PLACEHOLDERS[0], &start).replace(PERIOD_PLACEHOLDERS[1], &end);
        let (program, directory) =
            (&self.arguments[0], std::path::absolute(Path::new(".").join(&self.config.base_directory))?);
        let mut command = Command::new(if program.contains('/') { directory.join(program) } else { program.into() });
        command.args(self.arguments[1..].iter().map(insert_period)).current_dir(directory).process_group(0);
        command.envs(self.password.iter().map(|password| (PASSWORD_VARIABLE, password)));
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        #[cfg(target_os = "linux")]
        // SAFETY: the closure makes only a system call, which is safe between fork and exec.
        unsafe {
            command.pre_exec(|| Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?));
        }
        // A mistaken `NAME=value` may hold a password.
        let name =
            program.split(|character: char| character.is_whitespace() || character == '=').next().unwrap_or_default();
        command
            .spawn()
            .map(ProcessGroup)
            .with_context(|| format!("cannot start {name:?}; each argument is a list item"))
    }

    /// Replaces the password and each word of the arguments, any of which may be one. A script's path stays.
    fn hide_secrets(&self, text: &str) -> String {
        let arguments = self.arguments[1..].iter().filter(|text| !self.config.base_directory.join(text).is_file());
        // A secret may contain any separator, so the whole words count, and also their parts.
        let words = arguments.flat_map(|text| {
            let words = text.split(|character: char| character.is_whitespace() || ":=@&'\"".contains(character));
            words.chain(text.split(|character: char| !character.is_alphanumeric()))
        });
        let mut secrets: Vec<_> = words.filter(|word| word.len() >= MIN_SECRET_LENGTH).collect();
        secrets.extend(self.password.as_deref().filter(|password| !password.is_empty()));
        secrets.sort_by_key(|secret| std::cmp::Reverse(secret.len()));
        secrets.iter().fold(text.trim().into(), |text, secret| text.replace(secret, "***"))
    }

    /// Ends the command as soon as `handle_output` returns false.
    async fn run_command(&self, period: Period, mut handle_output: impl FnMut(&[u8]) -> Result<bool>) -> Result<()> {
        let (mut group, timeout) = (self.spawn_command(period)?, self.config.timeout);
        let (mut stdout, stderr) = group.0.stdout.take().zip(group.0.stderr.take()).expect("both are piped");
        let copy_output = async {
            let (mut buffer, mut last_byte) = (vec![0; BUFFER_BYTES], b'\n');
            while let byte_count @ 1.. = apply_timeout(timeout, stdout.read(&mut buffer)).await?? {
                if !handle_output(&buffer[..byte_count])? {
                    return Ok(None);
                }
                last_byte = buffer[byte_count - 1];
            }
            // Import could take a last line without an end for a cut one. UTF-16 ends in a zero byte.
            if !b"\r\n\0".contains(&last_byte) {
                handle_output(b"\n")?;
            }
            anyhow::Ok(Some(apply_timeout(timeout, group.0.wait()).await??))
        };
        let mut error_output = Vec::new();
        // A daemon that the command started may keep stderr open.
        let drain_errors = async {
            read_tail(stderr, &mut error_output).await;
            std::future::pending().await
        };
        let status = tokio::select! { biased; () = drain_errors => unreachable!(), result = copy_output => result? };
        let Some(status) = status else { return Ok(()) };
        let error_text = self.hide_secrets(&String::from_utf8_lossy(&error_output));
        ensure!(status.success(), "source.command ended with {status}: {error_text}");
        Ok(())
    }
}

impl Source for CommandSource<'_> {
    async fn write_rows(&mut self, period: Period, output: &mut impl Write) -> Result<()> {
        self.run_command(period, |bytes| Ok(output.write_all(bytes).map(|()| true)?)).await
    }

    async fn has_rows(&mut self, period: Period) -> Result<bool> {
        let output = self.count_output(period, self.empty_output.count_rows()).await?;
        Ok(output.is_none_or(|output| !self.is_empty_response(&output)))
    }

    fn is_empty_response(&self, response: &LineCounter) -> bool {
        response.count_rows() == 0 || response.compute_hash() == self.empty_output.compute_hash()
    }

    fn has_only_tables(&self) -> bool {
        false
    }

    fn resembles_empty_response(&self, response: &LineCounter) -> bool {
        response.count_rows() <= self.empty_output.count_rows()
    }
}
