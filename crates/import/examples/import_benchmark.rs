//! Times the import of a 3-million-row log with 16 observations and 3 actions.
//!
//! `import_benchmark write FILE` creates the log as Parquet or CSV, and `import_benchmark read FILE` imports it. They
//! are separate processes so that the peak memory is the import's alone. `draft` does the work of `pessimist init`.

use std::path::Path;

use pessimist_import::{DraftOptions, PlantConfig, draft_files, import_log, write_csv, write_parquet};
use pessimist_task::{LogBuilder, Task};

const SERIES_COUNT: usize = 15;
const ROWS_PER_SERIES: usize = 200_000;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut text = String::from("name = 'benchmark'\nstep_seconds = 300\ndiscount = 0.99\ncolumns.series = 'series'\n");
    for index in 0..19 {
        let table = if index < 16 { "observations" } else { "actions" };
        text += &format!("[[{table}]]\nname = 'column_{index}'\nmin = -100\nmax = 100\n");
    }
    let task = Task::parse_toml(&text)?;
    match &std::env::args().collect::<Vec<_>>()[1..] {
        [mode, path] if mode == "write" => {
            let mut builder = LogBuilder::new(&task);
            for series in 0..SERIES_COUNT {
                builder.start_segment(&format!("loop-{series}"), 1_700_000_100);
                for row in series * ROWS_PER_SERIES..(series + 1) * ROWS_PER_SERIES {
                    let values: [f32; 20] =
                        std::array::from_fn(|column| (90.0 * ((20 * row + column) as f64).sin()) as f32);
                    builder.push_row(&values[..16], &values[16..19], values[19], false);
                }
            }
            let write = if path.ends_with(".csv") { write_csv } else { write_parquet };
            write(&task, &builder.build_log(), Path::new(path))?;
        }
        [mode, path] if mode == "read" => {
            let start = std::time::Instant::now();
            let (log, report) = import_log(&task, &[path], &PlantConfig::default())?;
            let (seconds, megabytes) = (start.elapsed().as_secs_f64(), log.count_rows() * 80 / 1_000_000);
            let status = std::fs::read_to_string("/proc/self/status")?;
            let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim();
            println!("{} transitions in {seconds:.2} s; log {megabytes} MB, peak {peak}", report.transition_count);
        }
        [mode, path] if mode == "draft" => {
            let start = std::time::Instant::now();
            draft_files(None, &DraftOptions { exports: vec![path.into()], ..DraftOptions::default() })?;
            println!("drafted in {:.2} s", start.elapsed().as_secs_f64());
        }
        _ => return Err("usage: import_benchmark write|read|draft FILE".into()),
    }
    Ok(())
}
