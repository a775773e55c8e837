"""Short versions of `benchmarks/consecutive_nights.py`."""

from pathlib import Path

import pytest

from benchmarks.consecutive_nights import MAX_COST_INCREASE, Fleet, compute_cost_increase

OPTIONS = ("--rounds=8", "--replicas=1")


@pytest.fixture(autouse=True)
def select_portable_kernels(monkeypatch: pytest.MonkeyPatch) -> None:
    """The AVX-512 kernels round differently, which changes a run's scores."""
    monkeypatch.setenv("PESSIMIST_NO_AVX512", "1")


def test_release_keeps_its_saving_without_the_best_run_quarter(binary: Path, tmp_path: Path) -> None:
    fleet = Fleet(binary, tmp_path, "field", 4, 2, *OPTIONS)
    first, second = (fleet.run_night(event) for event in ("none", "best-absent"))
    assert max(first.compute_savings()) > 0.05
    assert compute_cost_increase(first, second) <= MAX_COST_INCREASE


def test_whole_fleet_replaces_a_pilots_release_that_has_no_limits(binary: Path, tmp_path: Path) -> None:
    # After fewer rounds, the pilot's policy scores low even with the later limits.
    fleet = Fleet(binary, tmp_path, "field", 8, 3, "--replicas=1")
    pilot, second = (fleet.run_night(event) for event in ("pilot", "none"))
    assert second.released_version > pilot.released_version and second.compute_savings()[1] > 0.05


def test_release_from_wrong_logs_is_replaced_after_their_correction(binary: Path, tmp_path: Path) -> None:
    fleet = Fleet(binary, tmp_path, "standard", 8, 3, *OPTIONS)
    wrong, corrected = (fleet.run_night(event) for event in ("shifted-curve", "none"))
    assert corrected.released_version > wrong.released_version
    assert corrected.compute_savings()[0] > wrong.compute_savings()[0] + 0.02
