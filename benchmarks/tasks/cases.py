"""The benchmark's cases: each simulator as it is, and with one thing changed that differs between users."""

from dataclasses import dataclass, replace

from check import SIMULATORS


@dataclass(frozen=True)
class Case:
    simulator: str
    site_count: int = 12
    # The median; sizes are log-normal.
    row_count: int = 20_000
    is_csv: bool = False
    has_reference_log: bool = True
    # Widens each observation's declared range by this factor.
    limit_factor: float = 1.0
    # Logged rewards are `reward_scale * reward + reward_offset`, and the reference score changes with them.
    reward_scale: float = 1.0
    reward_offset: float = 0.0
    # The standard deviation of the operators' noise as a share of the action range, and its correlation between steps.
    exploration: float = 0.05
    noise_correlation: float = 0.8
    # Operators decide only once in this many steps.
    hold_step_count: int = 1
    # Operators choose among this many equally spaced values of each action.
    level_count: int | None = None
    discount: float | None = None
    round_count: int = 40
    night_count: int = 1


CASES = {name: Case(name) for name in SIMULATORS}
CASES |= {
    name: replace(CASES[name.split("-")[0]], **changes)  # type: ignore[arg-type]
    for name, changes in {
        "district-large": {"site_count": 30, "row_count": 100_000},
        "district-60": {"site_count": 60, "row_count": 40_000},
        "district-60-held": {"site_count": 60, "row_count": 40_000, "hold_step_count": 12},
        "district-held": {"hold_step_count": 12},
        "district-white-noise": {"noise_correlation": 0.0},
        "district-no-noise": {"exploration": 0.0},
        "district-no-reference": {"has_reference_log": False},
        "district-discount-0.999": {"discount": 0.999},
        "district-10-rounds": {"round_count": 10},
        "building-loose": {"limit_factor": 1000.0, "has_reference_log": False, "is_csv": True},
        "building-quantised": {"level_count": 5},
        "building-no-noise": {"exploration": 0.0},
        "building-offset": {"reward_offset": 1000.0},
        "building-5-rounds": {"round_count": 5},
        "building-5-rounds-twice": {"round_count": 5, "night_count": 2},
        "battery-small": {"site_count": 3, "row_count": 2000},
        "battery-scale-1e6": {"reward_scale": 1e6},
        "battery-discount-0.9": {"discount": 0.9},
        "battery-3-rounds": {"round_count": 3},
        "reactor-small": {"site_count": 4, "row_count": 2000},
        "reactor-scale-1e-4": {"reward_scale": 1e-4},
        "reactor-10-rounds": {"round_count": 10},
        "mill-small": {"site_count": 6, "row_count": 3000},
        "mill-10-rounds": {"round_count": 10},
        "tank-no-noise": {"exploration": 0.0},
        "tank-random": {"exploration": 0.3, "noise_correlation": 0.0},
        "greenhouse-small": {"site_count": 5, "row_count": 4000, "round_count": 10},
        "crane-small": {"site_count": 5, "row_count": 4000, "round_count": 10},
        "masses-pid": {"site_count": 10, "row_count": 10_000, "exploration": 0.0},
    }.items()
}
