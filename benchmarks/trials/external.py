"""Runs one trial on an external workload through `local`, `advise --live` and `savings`, and prints a JSON report.

The workload directory holds generate.py, evaluate.py and a vectorised simulator.py. The report has the shape of the
`trial` object of `pessimist compare --trial-days`.
"""

import argparse
import importlib
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import onnxruntime
import pyarrow
import pyarrow.parquet

Array = Any
STEPS_PER_DAY = 288
# The workload's logs cover 2025.
START_UNIX_SECONDS = 1_767_225_600
AMPLITUDES = {"supply_setpoint": 1.5, "pressure_setpoint": 0.12, "tank_rate": 0.15}
CONSTRAINT = '[[constraints]]\nname = "customer_pressure"\nexpression = "remote_pressure"\nmin = 0.5\n'


class Site:
    """One plant's files, and its `advise --live` process between two nights."""

    def __init__(self, binary: Path, task_directory: Path, name: str) -> None:
        self.binary, self.task_directory = binary, task_directory
        self.log_path = task_directory / "sites" / f"{name}.parquet"
        self.policy_path = task_directory / "out" / "sites" / name / "policy.onnx"
        self.arguments = ["--json", f"--policy={self.policy_path}", f"--task={task_directory / 'task.toml'}"]
        self.arguments += [f"--config={self.log_path.with_suffix('.toml')}"]
        self.history = pyarrow.parquet.read_table(self.log_path)
        self.rows: list[dict[str, float]] = []

    def start_advisor(self) -> None:
        command, pipe = [str(self.binary), "advise", "--live", *self.arguments], subprocess.PIPE
        self.process: Any = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True, bufsize=1)

    def stop_advisor(self) -> None:
        self.process.communicate()
        assert self.process.returncode == 0, f"advise exited with {self.process.returncode}"

    def write_log(self) -> None:
        rows = [{**row, "timestamp": 1000 * row["timestamp"]} for row in self.rows]
        table = pyarrow.Table.from_pylist(rows, self.history.schema)
        pyarrow.parquet.write_table(pyarrow.concat_tables([self.history, table]), self.log_path)

    def measure_savings(self) -> Any:
        output = subprocess.check_output([self.binary, "savings", self.log_path, *self.arguments])
        return json.loads(output)["measured_savings"]


class Trial:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments, self.simulator = arguments, importlib.import_module("simulator")
        flags = f"--realistic --sites={arguments.sites} --seed={arguments.seed} --exploration={arguments.exploration}"
        subprocess.run(
            [sys.executable, "-B", arguments.workload / "generate.py", directory, *flags.split()], check=True
        )
        self.fleet = self.simulator.load_fleet(directory)
        self.plants = [plant for plant in self.fleet["plants"] if plant["is_stale"] or not arguments.alone]
        task = 'running = "flow > 0"\n' + (directory / "task.toml").read_text().split("[reference]")[0]
        for name in ("remote_pressure", "tank_level", "tank_rate"):
            task = task.replace(f'name = "{name}"\n', f'name = "{name}"\noptional = true\n')
        task += "" if arguments.no_constraint else CONSTRAINT
        self.sites = [self.create_site(directory, task, plant) for plant in self.plants]
        self.parameters = self.simulator.expand_plants(self.plants, 1)
        start_days, step_count = np.full(len(self.plants), arguments.start_day), arguments.days * STEPS_PER_DAY
        self.weather = self.simulator.sample_weather(self.parameters, start_days, step_count, arguments.seed)
        self.event_step = step_count // 2
        if arguments.event == "cold-spell":
            self.add_cold_spell()
        self.operator = self.create_operator()
        self.cost_meters = np.full(len(self.plants), 1e5)
        self.is_advised: list[list[bool]] = []
        self.measurements: dict[int, list[Any]] = {}

    def create_site(self, directory: Path, task: str, plant: Any) -> Site:
        task_directory = directory / plant["name"] if self.arguments.alone else directory
        log_path = task_directory / "sites" / f"{plant['name']}.parquet"
        log_path.parent.mkdir(parents=True, exist_ok=True)
        (directory / "sites" / log_path.name).rename(log_path)
        (task_directory / "task.toml").write_text(task)
        config = f"[limits]\nsupply_setpoint.max = {plant['supply_limit']}\n[trial.amplitude]\n"
        log_path.with_suffix(".toml").write_text(
            config + "".join(f"{key} = {value}\n" for key, value in AMPLITUDES.items())
        )
        return Site(self.arguments.binary, task_directory, plant["name"])

    def create_operator(self) -> Any:
        return self.simulator.Operator(self.parameters, self.fleet["options"], self.arguments.seed)

    def add_cold_spell(self) -> None:
        """Holds the outdoor temperature about 3 K below the log's minimum for five days."""
        days = (np.arange(len(self.weather["outdoor"])) - self.event_step)[:, None] / STEPS_PER_DAY
        outdoor = self.weather["outdoor"]
        minima = np.array([site.history["outdoor_temperature"].to_numpy().min() for site in self.sites])
        drop = outdoor[self.event_step :][: 9 * STEPS_PER_DAY].mean(0) - minima + 3
        self.weather["outdoor"] = outdoor - drop * np.interp(days, [0, 2, 7, 9], [0, 1, 1, 0])
        factor = self.simulator.compute_nominal_load(self.weather["outdoor"]) / self.simulator.compute_nominal_load(
            outdoor
        )
        self.weather["demand"] = self.weather["demand"] * factor

    def simulate_days(self, controller: Any) -> tuple[Array, Array]:
        """Returns the cost and the comfort violations of each step and plant."""
        violations = []

        def apply_actions(step: int, sensors: Any, hidden: Any) -> Array:
            violations.append(hidden["unmet"] > 0.03)
            # The simulator gives a controller no reward, so the cost meters read its list of recorded rows.
            self.recorded_rows = sys._getframe(1).f_locals["rows"]
            actions = controller(step, sensors, hidden).copy()
            if self.arguments.event == "pump-loss" and step >= self.event_step:
                actions[:, 1] = 0.5 + 0.8**2 * (actions[:, 1] - 0.5)
            return actions

        result = self.simulator.simulate_episodes(self.parameters, self.weather, apply_actions, 0, record=True)
        return -result["columns"]["reward"], np.array(violations)

    def run_night(self, step: int) -> None:
        if step > 0:
            for site in self.sites:
                site.stop_advisor()
                site.write_log()
            self.measurements[step] = [site.measure_savings() for site in self.sites]
        for directory in {site.task_directory for site in self.sites}:
            flags = [f"--output={directory / 'out'}", "--replicas=1", f"--rounds={self.arguments.rounds}"]
            subprocess.run([self.arguments.binary, "local", directory, *flags], stdout=sys.stderr, check=True)

    def read_sensors(self, step: int, index: int, sensors: Any) -> dict[str, float]:
        site = self.sites[index]
        row = {name: float(sensors[name][index]) for name in site.history.column_names if name in sensors}
        row["timestamp"] = START_UNIX_SECONDS + 300 * (self.arguments.start_day * STEPS_PER_DAY + step)
        if self.arguments.event == "sensor-failure" and step >= self.event_step:
            names = [name for name in ("remote_pressure", "flow", "outdoor_temperature", "heat_load") if name in row]
            name = names[index % len(names)]
            row[name] = [site.rows[-1][name], 0.0, np.nan][index % 3]
        return row

    def follow_advice(self, step: int, sensors: Any, hidden: Any) -> Array:
        if step % (self.arguments.night_interval * STEPS_PER_DAY) == 0:
            self.run_night(step)
            for site in self.sites:
                site.start_advisor()
        if step > 0:
            self.cost_meters -= self.recorded_rows[-1]["reward"]
        actions = self.operator(step, sensors, hidden)
        for index, site in enumerate(self.sites):
            row, meter = self.read_sensors(step, index, sensors), {"cost_meter": self.cost_meters[index]}
            site.rows.append(row | meter)
            site.process.stdin.write(
                json.dumps(row if self.arguments.no_live_reward else row | meter).replace("NaN", "null") + "\n"
            )
        answers = [json.loads(site.process.stdout.readline())["setpoints"] or {} for site in self.sites]
        self.is_advised.append([bool(setpoints) for setpoints in answers])
        for index, (site, setpoints) in enumerate(zip(self.sites, answers, strict=True)):
            if self.arguments.compliance == "full":
                actions[index] = [
                    setpoints.get(name, own) for name, own in zip(AMPLITUDES, actions[index], strict=True)
                ]
            actions[index] = np.clip(actions[index], [60, 0.6, -1], [self.plants[index]["supply_limit"], 7, 1])
            site.rows[-1].update(zip(AMPLITUDES, actions[index], strict=True))
        return actions

    def evaluate_policies(self, ceiling_weights: Array) -> dict[str, Array]:
        """Compares the final site policy files with the operators, on episodes from all seasons of another year."""
        simulator, options, episode_count = self.simulator, self.fleet["options"], 24
        parameters, weather, _ = simulator.create_episodes(self.plants, episode_count, 4, seed=999)
        session_options = onnxruntime.SessionOptions()
        session_options.intra_op_num_threads = 1
        sessions = [onnxruntime.InferenceSession(site.policy_path, session_options) for site in self.sites]
        operator = simulator.Operator(parameters, options, 3)

        def run_policies(step: int, sensors: Any, hidden: Any) -> Array:
            observations = np.stack([sensors[name] for name in self.fleet["observation_names"]], 1).astype(np.float32)
            batches = zip(sessions, np.split(observations, len(sessions)), strict=True)
            outputs = [session.run(["action", "is_valid"], {"observation": batch}) for session, batch in batches]
            actions, is_valid = (np.concatenate(parts) for parts in zip(*outputs, strict=True))
            return np.where(is_valid[:, None] > 0, actions, operator(step, sensors, hidden))

        def measure_cost(controller: Any) -> Array:
            costs = simulator.simulate_episodes(parameters, weather, controller, STEPS_PER_DAY)["cost"]
            return costs.reshape(-1, episode_count).mean(1)

        def transfer_operator(plant: Any) -> Any:
            keys = importlib.import_module("evaluate").RULE_KEYS
            rules = {key: np.full_like(parameters[key], plant[key]) for key in keys}
            return simulator.Operator(parameters | rules, options, 3)

        own_cost = measure_cost(simulator.Operator(parameters, options, 3))
        skilled = [plant for plant in self.fleet["plants"] if plant["name"].endswith("skilled")]
        costs = {
            "": measure_cost(run_policies),
            "best_operator_": min((measure_cost(transfer_operator(plant)) for plant in skilled), key=np.sum),
            "ceiling_": measure_cost(simulator.create_tuned_controller(parameters, ceiling_weights)),
        }
        return {f"{name}cost_change_percent": 100 * (cost / own_cost - 1) for name, cost in costs.items()}

    def create_report(self) -> dict[str, Any]:
        costs, violations = self.simulate_days(self.follow_advice)
        self.run_night(len(costs))
        own_costs, own_violations = self.simulate_days(self.create_operator())
        weights = importlib.import_module("evaluate").tune_ceiling(self.fleet["plants"])
        ceiling_costs, _ = self.simulate_days(self.simulator.create_tuned_controller(self.parameters, weights))
        savings, is_advised = own_costs - costs, np.array(self.is_advised)
        fortnights = -100 * sum_windows(savings, 14) / sum_windows(own_costs, 14)
        has_half = sum_windows(is_advised * (savings - 0.5 * (own_costs - ceiling_costs)), 2) > 0
        columns = self.evaluate_policies(weights) | {
            "last_fortnight_cost_change_percent": fortnights[-1],
            "worst_fortnight_cost_change_percent": fortnights.max(0),
            "violation_change_points": 100 * (violations.mean(0) - own_violations.mean(0)),
            "true_saving": savings.sum(0),
        }
        reports = []
        for index, plant in enumerate(self.plants):
            measured = {step: sites[index] for step, sites in self.measurements.items() if sites[index]}
            report = {name: values[index] for name, values in columns.items()}
            report |= {"id": plant["name"], "is_stale": plant["is_stale"], "measured_savings": measured.get(len(costs))}
            report["days_to_half_saving"] = int(has_half[:, index].argmax()) if has_half[:, index].any() else None
            report["daily_savings"] = [
                (savings[:step, index].sum(), value["total"]) for step, value in measured.items()
            ]
            reports.append(report)
        return {"plants": reports}


def sum_windows(values: Array, day_count: int) -> Array:
    """Maps [step, plant] to the sums over each run of day_count days, [first day, plant]."""
    days = values.reshape(-1, STEPS_PER_DAY, values.shape[1]).sum(1)
    return np.lib.stride_tricks.sliding_window_view(days, min(day_count, len(days)), axis=0).sum(-1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--binary", type=Path, default=Path("target/release/pessimist"))
    parser.add_argument("--directory", type=Path, help="keep the task directory here")
    for name, default in {
        "sites": 12,
        "seed": 0,
        "rounds": 40,
        "days": 60,
        "start-day": 0,
        "night-interval": 20,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--exploration", choices=["manual", "none"], default="manual")
    parser.add_argument("--event", choices=["cold-spell", "pump-loss", "sensor-failure"])
    parser.add_argument("--compliance", choices=["full", "none"], default="full")
    parser.add_argument("--alone", action="store_true", help="run only the stale plants, each as its own alliance")
    parser.add_argument("--no-constraint", action="store_true", help="do not declare the minimum remote pressure")
    parser.add_argument("--no-live-reward", action="store_true", help="give the cost meter only to the log")
    arguments = parser.parse_args()
    sys.dont_write_bytecode = True
    sys.path.append(str(arguments.workload))
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(Trial(arguments, arguments.directory or Path(directory)).create_report()))


if __name__ == "__main__":
    main()
