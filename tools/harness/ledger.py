"""Checks the ledger.json of `pessimist local`."""

import math
from collections import Counter
from typing import Any


def check_ledger(ledger: dict[str, Any]) -> None:
    """Asserts P1 to P3 and P5 on ledger.json."""
    versions = ledger["versions"]
    assert [version["version"] for version in versions] == list(range(len(versions)))
    assert [version["parent_hash"] for version in versions] == [None] + [version["hash"] for version in versions[:-1]]

    def get_key(upload: dict[str, Any]) -> tuple[str, int, str]:
        return upload["site"], upload["round"], upload["hash"]

    listed = Counter((*get_key(upload), version["version"]) for version in versions for upload in version["uploads"])
    merged = [upload for upload in ledger["uploads"] if upload["status"] == "merged"]
    assert listed == Counter((*get_key(upload), upload["version"]) for upload in merged)
    assert len({(upload["site"], upload["round"]) for upload in ledger["uploads"]}) == len(ledger["uploads"])
    assert all(1 <= upload["version"] - upload["base_version"] <= 3 for upload in merged)
    assert all(upload["status"] == "merged" or upload["reason"] for upload in ledger["uploads"])
    assert {upload["status"] for upload in ledger["uploads"]} <= {"merged", "rejected"}

    rounds = {entry["round"]: entry for entry in ledger["rounds"]}
    assert sum(entry["outcome"] == "published" for entry in rounds.values()) == len(versions) - 1
    for version in versions[1:]:
        site_count = len({upload["site"] for upload in version["uploads"]})
        assert site_count >= math.ceil(3 * rounds[version["round"]]["roster_size"] / 5)
        assert version["score"] >= version["parent_score"] - 0.02 * abs(version["parent_score"])
