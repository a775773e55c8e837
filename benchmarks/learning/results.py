"""Reads the results of finished experiments."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from experiments import Experiment

# One line of `pessimist compare --json`.
Night = dict[str, Any]


def get_result_path(directory: Path, experiment: Experiment) -> Path:
    return directory / experiment.problem / f"{experiment.learner}-{experiment.seed}.json"


@dataclass(frozen=True)
class Results:
    directory: Path
    seeds: list[int]

    def load_sequences(self, problem: str, learner: str) -> dict[int, list[Night]]:
        """Returns the nights of each seed that has finished."""
        paths = {seed: get_result_path(self.directory, Experiment(problem, learner, seed)) for seed in self.seeds}
        texts = {seed: path.read_text() for seed, path in paths.items() if path.exists()}
        return {seed: [json.loads(line) for line in text.splitlines()] for seed, text in texts.items()}

    def load_nights(self, problem: str, learner: str) -> list[Night]:
        """Returns each seed's only night, without a gain unless it was compared with the best single site too."""
        return [
            night
            | {"seed": seed}
            | ({"gain_over_best_plant": None, "headroom_share": None} if night["best_single_site"] is None else {})
            for seed, (night,) in self.load_sequences(problem, learner).items()
        ]

    def select_seed(self, seed: int) -> "Results":
        return Results(self.directory, [seed])


def compute_mean(nights: list[Night], key: str = "score") -> float:
    """Returns NaN if there are no nights or they lack the value."""
    return float(np.mean(np.array([night[key] for night in nights], dtype=float))) if nights else np.nan


def compute_ceiling_gap_percent(night: Night) -> float:
    """Returns how much more than the ceiling the policy costs, which is comparable between different fleets."""
    return float(100 * (night["score"] / night["ceiling"] - 1))
