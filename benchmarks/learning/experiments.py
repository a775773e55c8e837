"""The suite's problems, and the variants of the learner that can run on them."""

import itertools
import json
import sys
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]
NIGHTS = "--sites 24 --scale 0.1 --rounds 10 --nights 30 --check-noise 0.01"
FAULTS = [
    "wrong-meter",
    "mild-meter",
    "gain-error",
    "drift",
    "step-change",
    "wrong-unit",
    "mixed-faults",
    "unmetered-shortfall",
]
SCENARIOS = ["no-poor", "poor-largest", "poor-exploring", "byzantine", "low-participation", "slow-best", *FAULTS]
SIMULATORS = ["building", "battery", "reactor", "mill", "tank", "greenhouse", "crane"]

# The arguments of `pessimist compare` for each fleet that it generates itself.
FLEETS = {
    "standard": "",
    "no-poor": "--scenario no-poor",
    "hard": "--form hard",
    "field": "--form field",
    "standard-30": "--sites 30 --scale 0.6",
    "standard-30-four-nights": "--sites 30 --scale 0.6 --nights 4",
    "small-logs-120": "--scale 0.05 --rounds 20",
    "small-logs-1000": "--scale 0.05 --rounds 20 --sites 1000",
    "hard-30": "--sites 30 --scale 0.6 --form hard",
    **{f"field-{site_count}": f"--sites {site_count} --scale 0.5 --form field" for site_count in [6, 12, 24]},
    "nights": NIGHTS,
    "nights-cost-change": f"{NIGHTS} --change-costs-after 15",
    **{
        f"{prefix}{scenario}-{site_count}": f"--sites {site_count} --scale 0.1 --scenario {scenario} {flag}"
        for site_count in [12, 24, 120]
        for prefix, flag, scenarios in [("", "", SCENARIOS), ("dominant-", "--dominant-faults", FAULTS)]
        for scenario in scenarios
    },
}
# The script that writes each other problem's task directory.
GENERATORS = {
    **dict.fromkeys(
        [*SIMULATORS, "district", "district-60", "district-60-held", "masses-pid"], "benchmarks/tasks/generate.py"
    ),
    **dict.fromkeys(["pendulum", "hopper"], "examples/generate.py"),
}
# The arguments of the generator in benchmarks/alliance.
ALLIANCES = {
    "alliance": "",
    "alliance-dither": "--exploration dither",
    "alliance-sizes": "--exploration dither --sizes",
}
# A workload of benchmarks/year, and the number of site constants if it is not the workload's own.
UNLIKE_FLEETS = {
    f"unlike-{name}" + ("" if count is None else f"-{count}-constants"): (name, count)
    for name in ["field", "alliance", "independent", "pandapipes"]
    for count in ([None, 0, 12] if name == "field" else [None, 12])
}
PROBLEMS = [*FLEETS, *GENERATORS, *ALLIANCES, *UNLIKE_FLEETS]


def format_settings(**settings: object) -> list[str]:
    return ["--settings", json.dumps(settings)]


# Values of each baseline's most sensitive setting. The best result among those in `REPORTED` counts.
BASELINE_GRIDS: dict[str, tuple[str, list[float]]] = {
    "fedavg": ("step_size", [0.25, 1, 4]),
    "fedora": ("value_temperature", [2, 6, 15]),
    "ensemble-min": ("step_size", [0.7, 2, 8]),
    "ensemble-mean": ("step_size", [0.2, 0.7, 2]),
}
BASELINES = {
    f"{method}-{value}": ["--method", method, *format_settings(**{key: value})]
    for method, (key, values) in BASELINE_GRIDS.items()
    for value in values
}
# One learner with all sites' rows needs more rows and steps than a single site.
LARGE_BUDGET = format_settings(
    max_row_count=4_000_000, dynamics_step_count=4000, rollout_count=256, critic_step_count=1200, policy_step_count=4000
)
VARIANTS = {
    "default": [],
    "no-check": ["--no-check"],
    "no-check-no-pessimism": ["--no-check", *format_settings(pessimism=0)],
    "no-check-no-diagnosis": ["--no-check", *format_settings(diagnose_effects=False)],
    "no-check-honest-only": ["--no-check", "--honest-only"],
    "no-check-three-absent": ["--no-check", "--absent", "3"],
    "no-check-stale": ["--no-check", "--staleness", "2"],
    "noise-critics": ["--noise-critics"],
    "single-site": [],
    "pooled": ["--pooled"],
    "pooled-large": ["--pooled", *LARGE_BUDGET],
    "pooled-large-ensemble": ["--pooled", "--method", "ensemble", *LARGE_BUDGET],
    "alone": ["--alone"],
    **BASELINES,
}


class Experiment(NamedTuple):
    problem: str
    variant: str
    seed: int

    def __str__(self) -> str:
        return f"{self.problem}/{self.variant}/{self.seed}"

    def list_generator_commands(self, directory: Path) -> list[list[str | Path]]:
        """Returns the commands that fill `directory`, in which they run."""
        arguments: list[str | Path] = [directory, "--seed", str(self.seed)]
        if self.problem in GENERATORS:
            return [[sys.executable, ROOT / GENERATORS[self.problem], self.problem, *arguments]]
        if self.problem in ALLIANCES:
            return [
                [sys.executable, "-m", "benchmarks.alliance.generate", *arguments, *ALLIANCES[self.problem].split()],
                [sys.executable, "-m", "benchmarks.learning.alliance"],
            ]
        return []


FIRST_HELD_OUT_SEED = 64001
# The problems, the variants and the number of seeds behind docs/results.md, with the slowest first.
REPORTED = [
    (["standard", "no-poor"], ["single-site", "fedora-6", "fedora-15", "fedavg-1"], 3),
    (["standard", "no-poor"], ["ensemble-min-2", "ensemble-mean-2"], 3),
    (["standard"], ["fedavg-0.25"], 3),
    (["hard", "standard", "dominant-wrong-meter-120"], ["no-check"], 3),
    (["unlike-pandapipes", "unlike-independent", "unlike-alliance"], ["default"], 2),
    (["field", "field-12", "field-6"], ["default"], 3),
    (SIMULATORS, ["no-check"], 3),
    (["poor-largest-12", "dominant-wrong-meter-12", "dominant-unmetered-shortfall-12"], ["no-check"], 16),
    (["poor-exploring-12"], ["no-check-three-absent"], 16),
    (["standard", "no-poor"], ["pooled", "pooled-large", "pooled-large-ensemble"], 3),
]


def list_reported_experiments() -> list[Experiment]:
    return [
        Experiment(problem, variant, FIRST_HELD_OUT_SEED + index)
        for problems, variants, seed_count in REPORTED
        for problem, variant, index in itertools.product(problems, variants, range(seed_count))
    ]
