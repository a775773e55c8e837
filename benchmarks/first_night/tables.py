"""Prints the results of first nights as Markdown."""

from typing import Any

import numpy as np

Record = dict[str, Any]
GATE_TOLERANCE = 0.02


def format_count(flags: Any) -> str:
    return f"{int(np.sum(flags))} of {len(flags)}"


def print_row(label: str, nights: list[Record]) -> None:
    sites = [site for night in nights for site in night["sites"]]
    adopted = [site for site in sites if site["adopted"]]
    fleet_changes = [np.mean([site["cost_change_percent"] for site in night["sites"]]) for night in nights]
    cells = [
        label,
        ", ".join(f"{change:+.1f}" for change in fleet_changes)
        if len(nights) <= 5
        else f"{np.mean(fleet_changes):+.1f}",
        f"{max(site['cost_change_percent'] for site in sites):+.1f}",
        f"{max(site['violation_change_points'] for site in sites):+.2f}",
        format_count([site["adopted"] for site in sites]),
        format_count([site["true_gain"] >= site["estimated_gain"]["lower"] for site in adopted]),
    ]
    print(f"| {' | '.join(cells)} |")


def print_audits(label: str, audits: list[Record]) -> None:
    """Every ordered pair of a night's policies is a candidate and its predecessor."""
    costs = np.array([np.mean(audit["site_costs"], axis=1) for audit in audits])
    ratios = np.where(np.eye(costs.shape[1]), np.nan, costs[:, :, None] / costs[:, None])
    scores = np.array([audit["scores"] for audit in audits])
    is_refused = scores.diagonal(axis1=1, axis2=2)[:, :, None] < scores - GATE_TOLERANCE * abs(scores)
    print(
        f"{label}: the fleet check refuses {format_count(is_refused[ratios > 1 + GATE_TOLERANCE])} candidates that are"
        f" over 2% worse and {format_count(is_refused[ratios <= 1])} that are no worse"
    )


def print_tables(nights: list[Record]) -> None:
    print("| Case | Fleet cost, % | Worst plant, % | Violations, points | Adopted | Lower bound holds |")
    print("|---|---|---|---|---|---|")
    for case in dict.fromkeys(night["case"] for night in nights):
        print_row(case, [night for night in nights if night["case"] == case])
    print_row(f"All {len(nights)} nights", nights)
    sites = [site for night in nights for site in night["sites"]]
    estimated = [site for site in sites if site["estimated_gain"]]
    for label, flags in {
        "Plants over 1% worse": [site["cost_change_percent"] > 1 for site in sites],
        "Plants with over 0.1 points more violations": [site["violation_change_points"] > 0.1 for site in sites],
        "Plants that exceeded a limit": [site["limit_excess_percent"] > 0 for site in sites],
        "Lower bounds that hold, vetoed ones included": [
            site["unvetoed"]["true_gain"] >= site["estimated_gain"]["lower"] for site in estimated
        ],
        "Plants that adopted a true gain of 3% or more": [
            site["adopted"] for site in sites if site["unvetoed"]["cost_change_percent"] <= -3
        ],
    }.items():
        print(f"{label}: {format_count(flags)}")
    if audited := [night for night in nights if "audit" in night]:
        for case in dict.fromkeys(night["case"] for night in audited):
            print_audits(case, [night["audit"] for night in audited if night["case"] == case])
        print_audits("All", [night["audit"] for night in audited])
    for result in (night["comparison"] for night in nights if night["comparison"].get("alone")):
        print(f"Cost: {result['cost_change_percent']:+.1f}%, and {result['alone']['cost_change_percent']:+.1f}% alone")
        print(
            "Scores:",
            {
                key: result.get(key)
                for key in ("score", "site_scaled_score", "own_operators", "best_operator", "best_single_site")
            },
        )
