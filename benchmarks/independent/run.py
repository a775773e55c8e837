"""Takes unlike simulated plants from raw exports through a first night and trials, as a new user would.

    python -m benchmarks.independent.run target/debug/pessimist OUTPUT_DIRECTORY --seed 300

The simulator shares no code with the product and was written from the user documentation alone. Every figure compares
a plant with its own controller in the same weather and demand. The product runs with its default settings.
"""

import argparse
import json
import shutil
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import numpy as np

from .fleet import STEPS_PER_DAY, Array, Plant, draw_fleet, draw_scenario
from .historian import write_export
from .onboarding import configure_site, enable_trial, run_command
from .operation import Operation, open_advisor
from .scoring import NIGHT_COLUMNS, TRIAL_COLUMNS, Result, check_claim, compare_outcomes, print_table

# A policy is evaluated on CONTROL_DAYS of every CYCLE_DAYS in its plant's log period.
CYCLE_DAYS = 21
CONTROL_DAYS = 7


@dataclass
class Site:
    operation: Operation
    baseline: Array
    report: Result
    trial_outcomes: list[Array] = field(default_factory=list)

    @property
    def label(self) -> str:
        plant = self.operation.plant
        sensors = "" if plant.has_remote_sensors else ", no remote sensors"
        return f"{plant.name}: {plant.design_power:.0f} MW {plant.source}, {plant.operator}{sensors}"


@dataclass(frozen=True)
class Benchmark:
    binary: Path
    directory: Path
    trial_days: int

    def list_site_options(self, plant: Plant, snapshot: Path | None = None) -> list[str | Path]:
        policy = (snapshot or self.directory / "out") / "sites" / plant.name / "policy.onnx"
        config = self.directory / "task/sites" / f"{plant.name}.toml"
        if snapshot:
            config = self.directory / "without-trial" / config.name
        return ["--policy", policy, "--task", self.directory / "task/task.toml", "--config", config]

    def create_site(self, plant: Plant) -> Site:
        scenario = draw_scenario(plant, self.trial_days)
        baseline = Operation(plant, scenario).run_steps(len(scenario.outdoor), is_logged=False).outcomes
        operation = Operation(plant, scenario)
        exports = self.directory / "task/sites" / plant.name
        write_export(plant, operation.run_steps(plant.log_days * STEPS_PER_DAY).rows, exports)
        corrections = configure_site(self.binary, self.directory / "task", plant)
        shutil.copy(exports.with_suffix(".toml"), self.directory / "without-trial")
        report = {"export_style": plant.export_style, "corrections": corrections, "nights": [], "trial_reasons": []}
        return Site(operation, baseline, report)

    def run_night(self, day: int) -> Path:
        """Returns a copy of the night's site policies and summary."""
        output, snapshot = self.directory / "out", self.directory / f"night-{day:02}"
        messages = run_command(self.binary, "local", self.directory / "task", "--output", output)
        shutil.copytree(output, snapshot, ignore=shutil.ignore_patterns("state", "logs"))
        (snapshot / "local.txt").write_text(messages)
        return snapshot

    def evaluate_policy(self, snapshot: Path, site: Site) -> Result:
        """Runs the site policy without a trial in the period of its log, to which the estimate refers."""
        plant, network = site.operation.plant, site.operation.network
        summaries = json.loads((snapshot / "summary.json").read_text())["sites"]
        summary = next(entry for entry in summaries if entry["id"] == plant.name)
        replay = Operation(plant, network.scenario)
        cycle_steps, control_steps = CYCLE_DAYS * STEPS_PER_DAY, CONTROL_DAYS * STEPS_PER_DAY
        actual, baseline = [], []
        with open_advisor(self.binary, plant.export_style, self.list_site_options(plant, snapshot)) as advisor:
            for start in range(0, network.step_index - cycle_steps + 1, cycle_steps):
                own_outcomes = site.baseline[start : start + cycle_steps]
                outcomes = replay.run_steps(control_steps, advisor, is_logged=False).outcomes
                later_outcomes = replay.run_steps(cycle_steps - control_steps, is_logged=False).outcomes
                # Reheating the network after the handback is a cost of the policy.
                outcomes[-1] += (later_outcomes - own_outcomes[control_steps:]).sum(axis=0)
                actual.append(outcomes)
                baseline.append(own_outcomes[:control_steps])
        result = compare_outcomes(np.concatenate(actual), np.concatenate(baseline))
        percent_per_gain = 100 * len(actual) * control_steps / result["own_metered_cost"]
        claim = check_claim(summary["estimated_gain"] if summary["adopted"] else None, result, percent_per_gain)
        return result | {"claim": claim, "summary": summary}

    def run_trial(self, day_count: int, site: Site) -> Site:
        plant = site.operation.plant
        exports = self.directory / "task/sites" / plant.name
        enable_trial(exports.with_suffix(".toml"), plant)
        with open_advisor(self.binary, plant.export_style, self.list_site_options(plant)) as advisor:
            record = site.operation.run_steps(day_count * STEPS_PER_DAY, advisor)
        write_export(plant, record.rows, exports)
        site.trial_outcomes.append(record.outcomes)
        site.report["trial_reasons"].append(record.reason_counts)
        return site

    def evaluate_trial(self, site: Site) -> Result:
        actual = np.concatenate(site.trial_outcomes)
        result = compare_outcomes(actual, site.baseline[-len(actual) :])
        output = run_command(self.binary, "savings", "--json", *self.list_site_options(site.operation.plant))
        savings = json.loads(output)["measured_savings"]
        claim = check_claim(savings and savings["total"], result, 100 / result["own_metered_cost"])
        return result | {"claim": claim, "savings": savings}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument("--seed", type=int, default=300)
    parser.add_argument("--plants", type=int, default=12)
    parser.add_argument("--trial-days", type=int, default=60)
    parser.add_argument("--days-between-nights", type=int, default=15)
    parser.add_argument("--workers", type=int, default=4)
    options = parser.parse_args()
    directory = options.output_directory.resolve()
    directory.mkdir(parents=True)
    (directory / "without-trial").mkdir()
    benchmark = Benchmark(options.binary.resolve(), directory, options.trial_days)
    run_command(benchmark.binary, "init", "--template", "district-heating", "--output", directory / "task")

    with ProcessPoolExecutor(options.workers) as pool:
        sites = list(pool.map(benchmark.create_site, draw_fleet(options.seed, options.plants)))
        print("Corrections to the drafts of `init`\n")
        for site in sites:
            print(f"- {site.operation.plant.name}, {site.report['export_style']}: {dict(site.report['corrections'])}")
        night_days = range(0, options.trial_days, options.days_between_nights)
        for day in night_days:
            snapshot = benchmark.run_night(day)
            if day in (night_days[0], night_days[-1]):
                results = pool.map(partial(benchmark.evaluate_policy, snapshot), sites)
                for site, result in zip(sites, results, strict=True):
                    site.report["nights"].append(result)
                title = f"Site policies of the night after {day} trial days, without a trial"
                print_table(title, NIGHT_COLUMNS, {site.label: site.report["nights"][-1] for site in sites})
            day_count = min(options.days_between_nights, options.trial_days - day)
            sites = list(pool.map(partial(benchmark.run_trial, day_count), sites))
        for site, result in zip(sites, pool.map(benchmark.evaluate_trial, sites), strict=True):
            site.report["trial"] = result
    print_table(f"{options.trial_days} trial days", TRIAL_COLUMNS, {site.label: site.report["trial"] for site in sites})
    (directory / "result.json").write_text(json.dumps({site.label: site.report for site in sites}, indent=1))


if __name__ == "__main__":
    main()
