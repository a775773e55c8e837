"""Short versions of `benchmarks/faulty_quarters.py`."""

from pathlib import Path

import pytest

from benchmarks.faulty_quarters import Case, run_case


@pytest.fixture(autouse=True)
def select_portable_kernels(monkeypatch: pytest.MonkeyPatch) -> None:
    """The AVX-512 kernels round differently, which changes a run's scores."""
    monkeypatch.setenv("PESSIMIST_NO_AVX512", "1")


# With seed 9501, the origins of overheated buildings were wrong. With 9504, the buildings counted as alike.
@pytest.mark.parametrize("seed", [9501, 9504])
def test_shared_policy_beats_the_best_operator_beside_overheated_buildings(binary: Path, seed: int) -> None:
    result = run_case(binary, Case(12, seed, "buildings", "poor", "all"), round_count=3)
    assert result["score"] > result["best_operator"]


def test_widely_exploring_blind_quarter_does_not_lead_the_policy_without_declared_roles(binary: Path) -> None:
    result = run_case(binary, Case(12, 9501, "hard", "blind", "all"), round_count=12)
    assert result["score"] > result["best_operator"]
