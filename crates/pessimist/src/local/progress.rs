//! Progress on standard error: a live line on a terminal, and a line for each closed round everywhere.

use std::cell::OnceCell;
use std::time::Instant;

use indicatif::{HumanDuration, ProgressBar};
use pessimist_ledger::{Round, Run};
use pessimist_report::{format_score, format_variant_words};

pub struct Progress {
    bar: ProgressBar,
    prints_rounds: bool,
    /// The first round includes the import, so the estimate of the remaining time leaves it out.
    first_closed_at: OnceCell<Instant>,
}

impl Progress {
    pub fn new(prints_rounds: bool) -> Self {
        Self { bar: ProgressBar::new_spinner(), prints_rounds, first_closed_at: OnceCell::new() }
    }

    pub fn print_line(&self, line: String) {
        self.bar.suspend(|| eprintln!("{line}"));
    }

    pub fn show_message(&self, message: String) {
        self.bar.set_message(message);
    }

    pub fn show_open_round(&self, run: &Run, round: &Round) {
        self.show_message(describe_round(run, round));
    }

    pub fn print_closed_round(&self, run: &Run, round: &Round) {
        let mut line = describe_round(run, round);
        line.extend(round.candidate_score.map(|score| format!(", score {}", format_score(score))));
        line.extend(round.version.map(|version| format!(", published version {version}")));
        line.extend(round.reason.map(|reason| format!(", refused: {}", format_variant_words(reason))));
        line.extend(round.detail.as_ref().map(|detail| format!(" ({detail})")));
        let elapsed = self.first_closed_at.get_or_init(Instant::now).elapsed();
        let remaining_count = run.round_count - round.index_in_run - 1;
        if round.index_in_run > 0 && remaining_count > 0 {
            let remaining = elapsed / round.index_in_run * remaining_count;
            line += &format!(", {:#} left", HumanDuration(remaining));
        }
        self.report_step(line);
    }

    /// Without `prints_rounds`, only the live line shows it.
    pub fn report_step(&self, line: String) {
        if self.prints_rounds { self.print_line(line) } else { self.show_message(line) }
    }
}

fn describe_round(run: &Run, round: &Round) -> String {
    let number = round.index_in_run + 1;
    format!("round {number}/{}: {}/{} sites", run.round_count, round.reported_count, round.active_site_count)
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
