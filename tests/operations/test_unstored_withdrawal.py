"""A site that has applied a withdrawal returns it to a recovery, even before it has the records that contain it."""

import shutil

from deployment import SITE_CONFIG, SITES
from intermediaries import Relay
from test_recovery import REPLICAS, create_backup, destroy_replicas, get_restore, restore_cluster
from test_returned_decisions import has_policy

from tools.harness.cluster import wait_until


def copy_with_issuer(fleet, name):
    directory = shutil.copytree(fleet.root / name / "credentials", fleet.root / f"relay-{name}")
    path = directory / "certificate.pem"
    path.write_text(path.read_text() + (directory / "ca-history.pem").read_text())
    return directory


def test_site_returns_a_withdrawal_that_it_applied_during_its_search_for_a_fork(fleet):
    def end_after_divergence(path, body):
        if b'"diverged"' in body:
            relay.refused_methods = {"GET", "POST", "PUT"}
        return body

    fleet.complete_run()
    create_backup(fleet)
    fleet.run_command("releases", "create", 1)
    for name in ("north", "west"):
        fleet.wait_for_policy(name, 1)
        fleet.wait_for_stored_release(name)
    fleet.run_command("policy", "hold", machine="west")
    for name in SITES:
        fleet.stop_process(name)
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    fleet.run_command("recover", "--force")
    fleet.run_command("releases", "withdraw")

    # The site and the replica have different authorities, so each presents the certificates of the root.
    site, replica = copy_with_issuer(fleet, "north"), copy_with_issuer(fleet, "a")
    shutil.copy(replica / "ca.pem", site)
    with Relay(fleet, site) as relay:
        relay.socket.context.load_cert_chain(replica / "certificate.pem", replica / "key.pem")
        relay.alter_reply = end_after_divergence
        (fleet.root / "north/site.toml").write_text(f'{SITE_CONFIG}replica_addresses = ["{relay.address}"]\n')
        fleet.start_agent("north")
        wait_until(lambda: relay.refused_methods, "the reply that reveals the fork")
        # The agent sends its next poll after it has stored that reply.
        request_count = len(relay.requests)
        wait_until(lambda: any(b'"decisions"' in body for _, body in relay.requests[request_count:]), "the next poll")
        wait_until(lambda: not has_policy(fleet, "north"), "the withdrawal at north")
        fleet.stop_process("north")
    (fleet.root / "north/site.toml").write_text(SITE_CONFIG)

    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    fleet.start_agent("north")
    wait_until(lambda: "north" not in get_restore(fleet)["awaited_sites"], "the report of north")
    fleet.run_command("recover", "--force")
    fleet.run_command("releases", "create", 2)
    fleet.start_agent("west")
    wait_until(lambda: fleet.run_command("policy", "show", machine="west")["latest"]["version"] == 2, "the release")
    assert not has_policy(fleet, "west")
