"""The experiments behind docs/results.md: which learners run on which problems."""

import itertools
import json
from typing import NamedTuple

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
    "12-sites": ["--sites", "12"],
    "30-sites": ["--sites", "30"],
    # At scale 1, 500 learners in one process need about 50 GB.
    "500-sites": ["--sites", "500", "--scale", "0.2"],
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
    "barrier",
    "margin-trial",
    "extrapolation-correction",
    "wide-probes",
    "momentum",
    "step-search",
    "memory",
    "whitening",
    "saturation",
    "reward-baseline",
    "recency",
    "critic-jitter",
    "curvature-reset",
    "validation",
]
PART_ABLATIONS = {
    **{f"no-{part}": format_settings(ablations=[part]) for part in PARTS},
    "no-pessimism": format_settings(pessimism=0),
}
ABLATIONS = {
    "no-check": ["--no-check"],
    "noise-critics": ["--noise-critics"],
    "no-reference-log": ["--no-reference-log"],
    "no-presence": format_settings(ablations=["presence"]),
    **PART_ABLATIONS,
}
POOLED_BUDGET = {
    "max_row_count": 4_000_000,
    "dynamics_step_count": 4000,
    "rollout_count": 256,
    "critic_step_count": 1200,
    "policy_step_count": 4000,
}
# The baselines' settings are the best of journal/baseline-tuning.md.
LEARNERS = {
    METHOD: [],
    "fedavg": ["--method", "fedavg", *format_settings(ablations=["fallback", "barrier", "momentum"], step_size=0.5)],
    "fedora": ["--method", "fedora"],
    "ensemble-min": ["--method", "ensemble-min", *format_settings(step_size=1)],
    "ensemble-mean": ["--method", "ensemble-mean", *format_settings(support_limit=10)],
    "pooled": ["--pooled", *format_settings(**POOLED_BUDGET)],
    **ABLATIONS,
}


class Experiment(NamedTuple):
    problem: str
    learner: str
    seed: int

    def needs_best_plant(self) -> bool:
        """The best single site takes as long as a night to find, so only the main comparisons include it."""
        is_compared = self.problem in [*SCENARIOS, "hard", *EXAMPLES, "30-sites"]
        return is_compared and self.learner in [METHOD, "no-check", "noise-critics"]

    def __str__(self) -> str:
        return f"{self.problem}/{self.learner}/{self.seed}"


def list_experiments(seeds: list[int]) -> list[Experiment]:
    """To limit the cost, most baselines and ablations run on the first seed only."""
    plan = [
        ([*SCENARIOS, "hard", *EXAMPLES, "12-sites", "30-sites"], [METHOD], seeds),
        (["500-sites", *NIGHT_PROBLEMS], [METHOD], seeds),
        (["standard"], [*FEDERATED_BASELINES, "pooled", "no-check", "noise-critics", "no-reference-log"], seeds),
        (["12-sites"], ["ensemble-min"], seeds),
        (["30-sites"], [*FEDERATED_BASELINES, "no-check", "noise-critics", "no-reference-log"], seeds),
        (["slow-best"], ["no-presence"], seeds[:1]),
        (["30-sites"], list(PART_ABLATIONS), seeds[:1]),
        (SCENARIOS, ["fedora", "ensemble-mean"], seeds[:1]),
        (["hard", "pendulum", "hopper"], FEDERATED_BASELINES, seeds[:1]),
        (["hard"], ["no-reference-log"], seeds[:1]),
        (["wrong-meter"], ["no-trust"], seeds[:1]),
        (["500-sites"], ["ensemble-min"], seeds[:1]),
    ]
    return list(dict.fromkeys(Experiment(*values) for group in plan for values in itertools.product(*group)))
