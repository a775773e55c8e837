"""The experiments behind docs/results.md: which learners run on which problems."""

import json
from typing import NamedTuple

# Stands for the best policy that any one site learns alone, selected on the held-out conditions.
YARDSTICK = "best-single-site"
METHOD = "ensemble"

SCENARIOS = [
    "no-poor",
    "standard",
    "poor-largest",
    "poor-exploring",
    "wrong-meter",
    "byzantine",
    "low-participation",
    "slow-best",
]
SITE_COUNTS = [12, 30, 120, 500]
EXAMPLES = ["pendulum", "hopper", "hopper-expert"]
FEDERATED_BASELINES = ["fedavg", "fedora", "ensemble-min", "ensemble-mean"]
COST_CHANGE_NIGHT = 15


def format_settings(**settings: object) -> list[str]:
    return ["--settings", json.dumps(settings)]


def name_fleet(site_count: int) -> str:
    return "standard" if site_count == 120 else f"{site_count}-sites"


SMALL_NIGHTS = ["--sites", "24", "--scale", "0.1", "--rounds", "10", "--nights", "30"]
NOISY_NIGHTS = [*SMALL_NIGHTS, "--check-noise", "0.01"]
NIGHT_PROBLEMS = {
    "nights": NOISY_NIGHTS,
    "nights-with-half-the-noise": [*SMALL_NIGHTS, "--check-noise", "0.005"],
    "nights-without-exploration": [*NOISY_NIGHTS, "--deployed-exploration", "0"],
    "nights-with-cost-change": [*NOISY_NIGHTS, "--change-costs-after", str(COST_CHANGE_NIGHT)],
}
# The arguments of `pessimist compare` for each generated problem. The problems in EXAMPLES are task directories.
PROBLEMS = {
    **{name_fleet(site_count): ["--sites", str(site_count)] for site_count in SITE_COUNTS},
    **{scenario: ["--scenario", scenario] for scenario in SCENARIOS},
    "hard": ["--form", "hard"],
    **NIGHT_PROBLEMS,
}

PARTS = [
    "support-weights",
    "state-weights",
    "precision-weights",
    "trust",
    "fallback",
    "wide-probes",
    "momentum",
    "step-search",
    "memory",
    "whitening",
    "saturation",
    "reward-baseline",
    "recency",
    "critic-jitter",
]
PART_ABLATIONS = {
    **{f"no-{part}": format_settings(ablations=[part]) for part in PARTS},
    "no-pessimism": format_settings(pessimism=0),
}
ABLATIONS = {
    "no-check": ["--no-check"],
    "noise-critics": ["--noise-critics"],
    "no-reference-log": ["--no-reference-log"],
    **PART_ABLATIONS,
}
# The baselines' settings are the best of journal/baseline-tuning.md.
LEARNERS = {
    METHOD: [],
    "fedavg": ["--method", "fedavg"],
    "fedora": ["--method", "fedora"],
    "ensemble-min": ["--method", "ensemble-min"],
    "ensemble-mean": ["--method", "ensemble-mean"],
    "pooled": ["--pooled"],
    **ABLATIONS,
}


class Experiment(NamedTuple):
    problem: str
    learner: str


def list_experiments() -> list[Experiment]:
    plan = [
        ([*SCENARIOS, "hard", *EXAMPLES], [METHOD, YARDSTICK]),
        (["no-poor", "standard", "hard", "pendulum", "hopper"], FEDERATED_BASELINES),
        (SCENARIOS, ["fedavg", "ensemble-mean"]),
        (["standard"], ["pooled", "no-check", "noise-critics", "no-reference-log"]),
        (["30-sites"], list(PART_ABLATIONS)),
        (["wrong-meter"], ["no-trust"]),
        (["hard"], ["no-reference-log"]),
        ([name_fleet(site_count) for site_count in SITE_COUNTS], [METHOD, "ensemble-min"]),
        (["12-sites", "30-sites"], [YARDSTICK]),
        (list(NIGHT_PROBLEMS), [METHOD]),
    ]
    pairs = (Experiment(problem, name) for problems, learners in plan for problem in problems for name in learners)
    return list(dict.fromkeys(pairs))
