"""Turns results into Markdown tables and plots. An unfinished experiment leaves its cell or curve empty."""

from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
from experiments import (
    ABLATIONS,
    COST_CHANGE_NIGHT,
    EXAMPLES,
    FEDERATED_BASELINES,
    METHOD,
    NIGHT_PROBLEMS,
    SCENARIOS,
    SITE_COUNTS,
    name_fleet,
)
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from results import Night, Results, compute_ceiling_gap_percent, compute_mean

# The header, then the rows.
Table = Iterator[list[str]]
COMPARED_LEARNERS = [METHOD, *FEDERATED_BASELINES, "pooled"]
BASELINE_KEYS = ["best_operator", "best_single_site", "ceiling"]


def format_number(value: float | None, specification: str = ".1f") -> str:
    return "" if value is None or np.isnan(value) else format(value, specification)


def format_seeds(nights: list[Night], format_night: Callable[[Night], str]) -> str:
    return ", ".join(map(format_night, nights))


def format_gain(night: Night) -> str:
    gain = night["gain_over_best_plant"]
    return "" if gain is None else "{mean:+.1f} ± {standard_error:.2f}".format(**gain)


def format_headroom(nights: list[Night]) -> str:
    return format_number(compute_mean(nights, "headroom_share"), ".0%")


def tabulate_best_plant(results: Results) -> Table:
    yield ["Task", "Seed", "Best operator", "Best single site", "Ceiling", "Policy", "Gain", "Headroom", "Refused"]
    for problem in ["standard", "hard", *EXAMPLES]:
        for night in results.load_nights(problem, METHOD):
            scores = [format_number(night[key]) for key in [*BASELINE_KEYS, "score"]]
            outcome = [format_gain(night), format_headroom([night]), str(night["rounds_refused"])]
            yield [problem, str(night["seed"]), *scores, *outcome]


def tabulate_plants(results: Results) -> Table:
    yield ["Task", "Plants no worse than under their operator", "Unmet demand", "Best operator's unmet demand"]
    for problem in ["standard", "hard"]:
        nights = results.load_nights(problem, METHOD)
        yield [
            problem,
            format_seeds(nights, "{0[plants_no_worse_share]:.0%}".format),
            format_seeds(nights, "{0[unmet_demand][policy]:.2%}".format),
            format_seeds(nights, "{0[unmet_demand][best_operator]:.2%}".format),
        ]


def compute_loss(results: Results, night: Night) -> float:
    """Returns the fall in score from the same seed's fleet without poor sites, as a share of that fleet's headroom."""
    clean = results.select_seed(night["seed"]).load_nights("no-poor", METHOD)
    best_plant = np.maximum(compute_mean(clean, "best_operator"), compute_mean(clean, "best_single_site"))
    return float((compute_mean(clean) - night["score"]) / (compute_mean(clean, "ceiling") - best_plant))


def tabulate_scenarios(results: Results) -> Table:
    yield ["Scenario", "Gain over the best plant", "Headroom", "Loss", "Faulty sites flagged", "Others flagged"]
    for scenario in SCENARIOS:
        nights = results.load_nights(scenario, METHOD)
        faulty_nights = [night for night in nights if night["faulty_sites"]]
        yield [
            scenario,
            format_seeds(nights, format_gain),
            format_headroom(nights),
            format_seeds(nights, lambda night: format_number(compute_loss(results, night), ".0%")),
            format_seeds(faulty_nights, "{0[flagged_faulty_sites]}/{0[faulty_sites]}".format),
            format_seeds(nights, "{0[flagged_other_sites]}".format),
        ]


def tabulate_baselines(results: Results) -> Table:
    yield ["Task", "Seed", *COMPARED_LEARNERS]
    for problem in ["30-sites", *SCENARIOS, "hard", "pendulum", "hopper"]:
        for seed in results.seeds:
            scores = [compute_mean(results.select_seed(seed).load_nights(problem, name)) for name in COMPARED_LEARNERS]
            if not np.isnan(scores[1:]).all():
                yield [problem, str(seed), *map(format_number, scores)]


def tabulate_ablations(results: Results) -> Table:
    yield ["Task", "Change", "Change in score", "Gain over the best plant", "Headroom"]
    for problem in ["standard", "wrong-meter", "slow-best", "hard", "30-sites"]:

        def format_change(night: Night, problem: str = problem) -> str:
            complete_score = compute_mean(results.select_seed(night["seed"]).load_nights(problem, METHOD))
            return format_number(night["score"] - complete_score, "+.1f")

        for learner in ABLATIONS:
            if nights := results.load_nights(problem, learner):
                changes, gains = format_seeds(nights, format_change), format_seeds(nights, format_gain)
                yield [problem, learner, changes, gains, format_headroom(nights)]


def list_ceiling_gaps(results: Results, learner: str) -> list[list[float]]:
    fleets = (results.load_nights(name_fleet(site_count), learner) for site_count in SITE_COUNTS)
    return [[compute_ceiling_gap_percent(night) for night in nights] for nights in fleets]


def tabulate_sizes(results: Results) -> Table:
    yield ["Cost above the ceiling, %", *(f"{site_count} sites" for site_count in SITE_COUNTS)]
    for learner in [METHOD, "ensemble-min"]:
        yield [learner, *(", ".join(map(format_number, gaps)) for gaps in list_ceiling_gaps(results, learner))]


def compute_worst_fall(nights: list[Night]) -> float:
    """Returns the largest relative fall below the best earlier night that had the same costs."""
    worst_fall, best_score = 0.0, nights[0]["score"]
    for night in nights:
        if night["score_before_adaptation"] is not None:
            best_score = night["score_before_adaptation"]
        worst_fall = max(worst_fall, (best_score - night["score"]) / abs(best_score))
        best_score = max(best_score, night["score"])
    return worst_fall


def tabulate_nights(results: Results) -> Table:
    yield ["Sequence", "Seed", "First night", "Old policy at new costs", "Last night", "Worst fall", "Rounds refused"]
    for problem in NIGHT_PROBLEMS:
        for seed, nights in results.load_sequences(problem, METHOD).items():
            scores = [nights[0]["score"], nights[COST_CHANGE_NIGHT]["score_before_adaptation"], nights[-1]["score"]]
            refused_count = sum(night["rounds_refused"] for night in nights)
            yield [
                problem,
                str(seed),
                *map(format_number, scores),
                f"{compute_worst_fall(nights):.2%}",
                str(refused_count),
            ]


def plot_curves(axes: Axes, results: Results, problem: str) -> None:
    for index, learner in enumerate(COMPARED_LEARNERS):
        if nights := results.load_nights(problem, learner):
            curve = np.mean([night["curve"] for night in nights], axis=0)
            axes.plot(np.linspace(0, 40, len(curve) + 1)[1:], curve, f"C{index}", label=learner)
    nights = results.load_nights(problem, METHOD)
    for key, style in zip(BASELINE_KEYS, [":", "-.", "--"], strict=True):
        axes.axhline(compute_mean(nights, key), color="gray", linestyle=style, label=key.replace("_", " "))
    axes.set(title=f"{problem}, seed {results.seeds[0]}", xlabel="round", ylabel="held-out score")


def plot_sizes(axes: Axes, results: Results) -> None:
    for learner in [METHOD, "ensemble-min"]:
        means = [float(np.mean(gaps)) if gaps else np.nan for gaps in list_ceiling_gaps(results, learner)]
        axes.plot(SITE_COUNTS, means, f"C{COMPARED_LEARNERS.index(learner)}o-")
    axes.set(title="fleet size", xscale="log", xlabel="sites", ylabel="cost above the ceiling, %")
    axes.set_xticks(SITE_COUNTS, map(str, SITE_COUNTS))
    axes.minorticks_off()


def plot_nights(axes: Axes, results: Results, problem: str) -> None:
    for nights in results.load_sequences(problem, METHOD).values():
        axes.plot(range(1, len(nights) + 1), [night["score"] for night in nights], "C0")
    axes.set(title=f"{problem}, by seed", xlabel="night", ylabel="held-out score")


def write_report(directory: Path, seeds: list[int]) -> None:
    results, lines = Results(directory, seeds), []
    for title, (header, *rows) in [
        ("Against the best plant", tabulate_best_plant(results)),
        ("Plants and customers", tabulate_plants(results)),
        ("Scenarios", tabulate_scenarios(results)),
        ("Baselines", tabulate_baselines(results)),
        ("Ablations", tabulate_ablations(results)),
        ("Fleet size", tabulate_sizes(results)),
        ("Consecutive nights", tabulate_nights(results)),
    ]:
        lines += [f"## {title}", "", *(f"| {' | '.join(row)} |" for row in [header, ["---"] * len(header), *rows]), ""]
    (directory / "tables.md").write_text("\n".join(lines))

    figure = Figure(figsize=(13, 7.5), layout="constrained")
    panels = [figure.add_subplot(2, 3, number) for number in range(1, 7)]
    for axes, problem in zip(panels, ["30-sites", "wrong-meter", "hard"], strict=False):
        plot_curves(axes, results.select_seed(seeds[0]), problem)
    plot_sizes(panels[3], results)
    plot_nights(panels[4], results, "nights")
    plot_nights(panels[5], results, "nights-with-cost-change")
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside upper center", ncols=9, frameon=False)
    figure.savefig(directory / "comparison.png", dpi=90)
