"""What a copy of a site's key can do to the site, and who can read the site's reports."""

import json
import shutil
import stat

import pytest
from deployment import SITE_CONFIG, create_rows, write_log
from test_keys import rotate_authority

from tools.harness.cluster import wait_until

AUDIT = ("audit", "--config", "site.toml")


@pytest.fixture
def site(deployment):
    """The stopped site `north` has uploaded in round 1."""
    deployment.start_cluster(names="a")
    deployment.add_site("north")
    deployment.complete_run(1)
    deployment.stop_process("north")
    return deployment


def run_agent_for_rounds(site, name, round_count):
    site.start_agent(name)
    site.complete_run(round_count)
    site.stop_process(name)


def test_audit_names_an_upload_from_a_copy_of_the_key(site):
    shutil.copytree(site.root / "north/credentials", site.root / "copy/credentials")
    (site.root / "copy/site.toml").write_text(SITE_CONFIG)
    write_log(site.root / "copy/logs/log.csv", create_rows("another plant"))
    run_agent_for_rounds(site, "copy", 1)
    results = [site.run_process(*AUDIT, machine="north")]
    run_agent_for_rounds(site, "north", 1)
    for result in [*results, site.run_process(*AUDIT, machine="north")]:
        assert result.returncode == 1 and "round 2 that this site never sent" in result.stdout, result.stdout


def test_audit_accepts_the_uploads_of_a_night_without_the_data_directory(site):
    site.start_agent("north")
    site.wait_for_receipts("north", 1)
    site.stop_process("north")
    directory = site.root / "north/data"
    disk = directory.rename(site.root / "disk")
    run_agent_for_rounds(site, "north", 3)
    shutil.rmtree(directory)
    disk.rename(directory)
    run_agent_for_rounds(site, "north", 1)
    assert site.run_command(*AUDIT, machine="north")["violations"] == []


def test_poll_cannot_use_up_the_sequence_numbers_of_a_hold(site):
    for sequence, is_accepted in [(2**64 - 1, False), (2**64 - 2, False), (1000, True)]:
        hold = {"sequence": sequence, "is_held": True, "withdrawn_at_ms": 1}
        reply = site.call_as_site("north", "POST", "/v1/poll", {"is_from_command": True, "hold": hold})
        assert (json.loads(reply.body)["lease"]["hold"] == hold) == is_accepted


def test_savings_reports_and_the_sent_health_are_private(site):
    names = ["trial_days", "saving", "lower", "upper", "standard_error", "sample_count", "baseline"]
    quantities = [{"name": "cost", "unit": "EUR", "months": [{"month": "2026-01", **dict.fromkeys(names, 20)}]}]
    site.prepare_site("south")
    site.enrol_site("south").check_returncode()
    assert site.call_as_site("south", "PUT", "/v1/sites/south/savings", quantities).status == 204
    for name in ("savings.csv", "savings.html"):
        site.run_command("savings", "--output", name)
    for name in ("savings.csv", "savings.html", "north/data/sent-health.json"):
        assert stat.S_IMODE((site.root / name).stat().st_mode) == 0o600, name


def test_certificate_of_a_replaced_authority_ends_the_lease(cluster):
    def get_lease_problem():
        return cluster.run_command("policy", "show", machine="north")["lease_problem"]

    cluster.add_site("north")
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    wait_until(lambda: not get_lease_problem(), "the lease")
    cluster.stop_process("north")
    directory = cluster.root / "new-pc"
    directory.mkdir()
    (directory / "site.toml").write_text(SITE_CONFIG)
    (directory / "site.token").write_text(cluster.run_command("sites", "invite", "north")["token"])
    cluster.enrol_site("new-pc").check_returncode()
    rotate_authority(cluster)
    assert not get_lease_problem()
    cluster.start_agent("north")
    wait_until(get_lease_problem, "the end of the lease")
