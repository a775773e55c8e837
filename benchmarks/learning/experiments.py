"""The suite's problems, and the variants of the learner that can run on them."""

import json
import sys
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]
SMALL_FLEET = "--sites 24 --scale 0.1"
NIGHTS = f"{SMALL_FLEET} --rounds 10 --nights 30 --check-noise 0.01"
FAULTS = ["wrong-meter", "gain-error", "drift", "step-change", "wrong-unit", "mixed-faults"]
SCENARIOS = ["no-poor", "poor-largest", "poor-exploring", "byzantine", "low-participation", "slow-best", *FAULTS]
SIMULATORS = ["district", "building", "battery", "reactor", "mill", "tank", "greenhouse", "crane"]

# The arguments of `pessimist compare` for each fleet that it generates itself.
FLEETS = {
    "standard": "",
    "hard": "--form hard",
    "field": "--form field",
    "standard-30": "--sites 30 --scale 0.6",
    "hard-30": "--sites 30 --scale 0.6 --form hard",
    "field-24": "--sites 24 --scale 0.5 --form field",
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
    **dict.fromkeys([*SIMULATORS, "district-60", "district-60-held", "masses-pid"], "benchmarks/tasks/generate.py"),
    **dict.fromkeys(["pendulum", "hopper"], "examples/generate.py"),
}
# The arguments of an external alliance workload's generator.
ALLIANCES = {
    "alliance": "",
    "alliance-dither": "--exploration dither",
    "alliance-sizes": "--exploration dither --sizes",
    "alliance-realistic": "--realistic --fill-columns --describe-plants --sites 24",
}
PROBLEMS = [*FLEETS, *GENERATORS, *ALLIANCES]


def format_settings(**settings: object) -> list[str]:
    return ["--settings", json.dumps(settings)]


# The baselines' settings follow journal/baseline-tuning.md.
VARIANTS = {
    "default": [],
    "no-check": ["--no-check"],
    "no-check-no-pessimism": ["--no-check", *format_settings(pessimism=0)],
    "no-check-stale": ["--no-check", "--staleness", "2"],
    "noise-critics": ["--noise-critics"],
    "single-site": [],
    "alone": ["--alone"],
    "fedavg": ["--method", "fedavg", *format_settings(step_size=1)],
    "fedora": ["--method", "fedora"],
    "ensemble-min": ["--method", "ensemble-min", *format_settings(step_size=2)],
    "ensemble-mean": ["--method", "ensemble-mean", *format_settings(support_limit=10)],
}


class Experiment(NamedTuple):
    problem: str
    variant: str
    seed: int

    def __str__(self) -> str:
        return f"{self.problem}/{self.variant}/{self.seed}"

    def list_generator_commands(self, directory: Path, alliance_directory: Path | None) -> list[list[str | Path]]:
        """Returns the commands that fill `directory`, in which they run. A fleet needs none."""
        arguments: list[str | Path] = [directory, "--seed", str(self.seed)]
        if self.problem in GENERATORS:
            return [[sys.executable, ROOT / GENERATORS[self.problem], self.problem, *arguments]]
        if self.problem in ALLIANCES and alliance_directory:
            return [
                [sys.executable, alliance_directory / "generate.py", *arguments, *ALLIANCES[self.problem].split()],
                [sys.executable, ROOT / "benchmarks/learning/alliance.py", alliance_directory],
            ]
        return []
