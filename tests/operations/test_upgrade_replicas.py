"""This build continues from three replicas of release 0.4.0. See create_replicas_fixture.py."""

import json
import shutil
import time

import pytest
from create_upgrade_fixture import wait_for_release
from deployment import SITES
from test_recovery import REPLICAS, get_restore
from test_upgrade import FIXTURE_DIRECTORY, extract_deployment

from tools.harness.cluster import wait_until


def extract_replicas(fleet, name):
    wait_until(lambda: not "02:58" <= time.strftime("%H:%M", time.gmtime()) <= "03:00", "the scheduled minute's end")
    fleet.addresses = extract_deployment(FIXTURE_DIRECTORY / f"{name}-0.4.0.tar.xz", fleet.root)
    return json.loads((fleet.root / "versions.json").read_text())


def start_fleet(fleet):
    for name in REPLICAS:
        fleet.start_node(name)
    for name in REPLICAS:
        fleet.wait_for_replica(name)
    for name in SITES:
        fleet.start_agent(name)


def wait_for_equal_ledgers(fleet):
    def read_tables():
        replies = [fleet.call_node(name, "/v1/ledger-digest", "cluster/operator") for name in REPLICAS]
        digests = [json.loads(body) for status, body in replies if status == 200]
        is_comparable = len(digests) == 3 and len({digest["applied_index"] for digest in digests}) == 1
        return is_comparable and [digest["tables"] for digest in digests]

    tables = wait_until(read_tables, "equal indexes")
    assert tables[0] == tables[1] == tables[2]


@pytest.mark.parametrize("fixture_name", ["lagging", "forked"])
def test_replicas_reach_one_ledger_which_every_site_accepts(deployment, fixture_name):
    fleet, versions = deployment, extract_replicas(deployment, fixture_name)
    start_fleet(fleet)
    wait_for_equal_ledgers(fleet)
    assert fleet.run_command("versions", "list")[: len(versions)] == versions
    fleet.run_command("audit")
    # A site's audit shows its chain to a replica, which stops the cluster if it lacks that.
    for stopped_name in REPLICAS:
        wait_for_release(fleet, fleet.complete_run(1)["released_version"])
        fleet.stop_process(stopped_name)
        for name in SITES:
            fleet.run_command("audit", "--config", "site.toml", machine=name)
        fleet.start_node(stopped_name)
        fleet.wait_for_nodes(3)
    wait_for_equal_ledgers(fleet)
    assert fleet.run_command("audit")["violations"] == []
    assert fleet.run_command("status")["state"]["lost_decision"] is None


def test_backup_and_sites_of_release_0_4_0_restore_the_cluster(deployment):
    fleet, versions = deployment, extract_replicas(deployment, "lagging")
    for name in REPLICAS:
        shutil.rmtree(fleet.root / name / "data")
    fleet.recover_cluster("backup", *map("=".join, fleet.addresses.items()))
    start_fleet(fleet)
    wait_until(lambda: get_restore(fleet) is None, "the end of the recovery")
    # The sites have not stored the last version yet.
    assert fleet.run_command("versions", "list")[: len(versions) - 1] == versions[:-1]
    assert fleet.run_command("schedule", "show")["schedule"]["start_time"] == "03:00"
    fleet.complete_run(1)
    fleet.run_command("audit")
