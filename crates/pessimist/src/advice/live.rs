//! `pessimist advise --live`: connects a [`FeedSession`] to standard input, standard output and the signals.

use std::io;

use anyhow::bail;
use pessimist_control::{DecisionSink, FeedOptions, FeedSession, PlantFiles, SharedAdvisor};
use pessimist_import::RowReader;
use pessimist_protocol::runtime::listen_for_termination;
use pessimist_supervisor::Decision;
use pessimist_task::Task;
use pessimist_types::PlantMode;

use super::PlantArguments;
use super::encoding::{AdviceWriter, Encoder};
use crate::output::ignore_broken_pipe;

struct StandardOutput {
    is_json: bool,
    encoder: Encoder,
    writer: AdviceWriter,
}

impl DecisionSink for StandardOutput {
    fn start_task(&mut self, task: &Task, reader: &RowReader) -> io::Result<()> {
        self.encoder = Encoder::new(task, reader.get_actions(), self.is_json);
        self.writer.write_header(&self.encoder)
    }

    fn write_decision(&mut self, decision: Decision) -> io::Result<()> {
        self.writer.write_batch(self.encoder.encode_batch(&[decision])?)
    }
}

pub fn follow_input(
    arguments: &PlantArguments,
    plant: PlantFiles,
    reader: RowReader,
    is_shadow: bool,
    is_json: bool,
) -> anyhow::Result<()> {
    let is_feed_clock = match std::env::var("PESSIMIST_CLOCK").unwrap_or_default().as_str() {
        "" | "system" => false,
        "feed" => true,
        other => bail!("PESSIMIST_CLOCK must be \"system\" or \"feed\", not {other:?}"),
    };
    let options = FeedOptions {
        config_path: arguments.config.as_deref(),
        mode: if is_shadow { PlantMode::Shadow } else { PlantMode::Advice },
        is_feed_clock,
        load_plant: &|| arguments.load_plant(),
    };
    let encoder = Encoder::new(&plant.task, reader.get_actions(), is_json);
    let mut output = StandardOutput { is_json, encoder, writer: AdviceWriter::default() };
    let session = FeedSession::open_files(plant, reader, options)?;
    save_state_on_termination(session.share_advisor())?;
    let result = session.follow_input(io::stdin().lock(), &mut output)?;
    ignore_broken_pipe(result.map(|()| output.writer.print_totals()))
}

/// Stores the states and exits on SIGTERM or SIGINT. That needs a thread, since reading standard input blocks.
fn save_state_on_termination(advisor: SharedAdvisor) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let termination = runtime.block_on(async { listen_for_termination() })?;
    std::thread::spawn(move || {
        runtime.block_on(termination.cancelled());
        advisor.save_state_and_exit(|result| {
            std::process::exit(result.inspect_err(|error| eprintln!("error: {error:#}")).is_err().into())
        });
    });
    Ok(())
}
