"""A site whose state.json is replaced by an earlier one."""

import json

from tools.harness.cluster import wait_until


def test_state_file_from_an_ended_withdrawal_removes_no_later_policy(deployment):
    def show_policy():
        return deployment.run_command("policy", "show", machine="north")

    deployment.start_cluster()
    deployment.add_site("north")
    deployment.wait_for_policy("north", deployment.complete_run()["released_version"])
    path = deployment.root / "north/data/state.json"
    deployment.run_command("policy", "hold", machine="north")
    deployment.run_command("releases", "withdraw")
    wait_until(lambda: json.loads(path.read_text())["withdrawal_release"], "the stored withdrawal")
    earlier_state = path.read_text()
    deployment.run_command("releases", "resume")
    for is_approved in (True, False):
        version = deployment.complete_run(1)["released_version"]
        wait_until(lambda version=version: show_policy()["latest"]["version"] == version, "the release")
        if is_approved:
            deployment.run_command("policy", "approve", machine="north")
    expected = (True, show_policy()["installed"]["release"])
    deployment.reboot_site("north")
    path.write_text(earlier_state)
    deployment.start_agent("north")
    wait_until(lambda: deployment.read_output("north").count("connected to the cluster") == 2, "the first poll")
    status = show_policy()
    assert (status["has_policy"], status["installed"]["release"]) == expected
