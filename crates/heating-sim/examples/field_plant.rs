//! Lets another process step the plants of a field fleet. `benchmarks/year` uses it.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsFd;
use std::path::PathBuf;

use anyhow::{Result, bail};
use clap::{Parser, Subcommand};
use pessimist_heating_sim::field::{Event, FieldFleet, LivePlant, SENSOR_NAMES, TASK_TEXT};
use pessimist_heating_sim::{FleetSettings, PolicyScorer};
use serde_json::json;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    settings: FleetSettings,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Print the task, the sites and their configs as JSON
    Describe,
    /// Write a site's history as a Parquet file
    WriteLog { site_index: usize, path: PathBuf },
    /// Step a plant by the requests on standard input
    Run {
        site_index: usize,
        start_day: usize,
        /// Replace the plant's own operator with that of this site
        #[arg(long, value_name = "SITE_INDEX")]
        operator: Option<usize>,
        /// Replace the plant's own operator with the oracle policy
        #[arg(long)]
        ceiling: bool,
    },
}

fn main() -> Result<()> {
    let Arguments { settings, command } = Arguments::parse();
    let fleet = FieldFleet::new(settings)?;
    match command {
        Command::Describe => {
            let description = json!({
                "task": TASK_TEXT,
                "sites": fleet.sites,
                "configs": (0..fleet.sites.len()).map(|index| fleet.format_site_config(index)).collect::<Vec<_>>(),
                "best_site_index": PolicyScorer::from_field_fleet(&fleet).get_best_site_index(),
                "reading_names": ([&SENSOR_NAMES[..], &["fuel_price", "cost_meter"]].concat()),
            });
            Ok(serde_json::to_writer(io::stdout(), &description)?)
        }
        Command::WriteLog { site_index, path } => {
            fleet.sites[site_index].write_rows(&fleet.generate_rows(site_index), &path)
        }
        Command::Run { site_index, start_day, operator, ceiling } => {
            let mut plant = fleet.start_plant(site_index, start_day);
            plant.operator = fleet.sites[operator.unwrap_or(site_index)].operator;
            serve_requests(plant, ceiling)
        }
    }
}

/// A request is four little-endian `f32`: 0 and an action, or an event's code and its parameter.
///
/// The start and each step are answered with little-endian `f64`: the applied action, the cost, the comfort violation,
/// the unmet demand and the demand, and then the next step's own action and the values of `reading_names`.
fn serve_requests(mut plant: LivePlant, uses_oracle: bool) -> Result<()> {
    // `Stdout` would split a reply at each newline byte.
    let mut output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let mut write_reply = |plant: &LivePlant, applied: &[f32], outcome: [f32; 4]| {
        let row = plant.get_row();
        let own_action = if uses_oracle { plant.compute_oracle_action() } else { row.action };
        let sensors = &row.observation[..SENSOR_NAMES.len()];
        let values = [applied, &outcome, &own_action, sensors, &[plant.get_fuel_price()]].concat();
        let values = values.into_iter().map(f64::from).chain([row.cost_meter]);
        output.write_all(&values.flat_map(f64::to_le_bytes).collect::<Vec<_>>())
    };
    write_reply(&plant, &plant.get_previous_action(), [0.0; 4])?;
    loop {
        let mut request = [[0; 4]; 4];
        match io::stdin().read_exact(request.as_flattened_mut()) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(()),
            result => result?,
        }
        let [code, values @ ..] = request.map(f32::from_le_bytes);
        match code as u8 {
            0 => {
                let step = plant.apply_action(Some(values));
                let outcome = [step.cost, step.is_comfort_violated.into(), step.unmet_demand, step.demand];
                write_reply(&plant, &step.row.action, outcome)?;
            }
            1 => plant.start_event(Event::ColdSpell { day_count: values[0] as usize }),
            2 => plant.start_event(Event::PumpLoss),
            3 => plant.start_event(Event::NewBoiler),
            4 => plant.start_event(Event::FuelPrice { factor: values[0] }),
            5 => plant.start_event(Event::CustomerTemperature { rise: values[0] }),
            _ => bail!("a request's code must be 0 to 5, not {code}"),
        }
    }
}
