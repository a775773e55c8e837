"""A run with a chosen task outdates earlier requests about the active task."""

from deployment import TASK

from tools.harness.https import send_request


def test_delayed_activation_conflicts_with_a_later_run_of_a_chosen_task(deployment):
    deployment.start_cluster(names="a")
    deployment.prepare_site("north")
    deployment.enrol_site("north").check_returncode()
    body = {"bundle": deployment.run_command("tasks", "show")["active"]["bundle"]}
    headers = {"Pessimist-Revision": deployment.run_command("status")["revision"]}
    (deployment.root / "narrow.toml").write_text(
        TASK.replace("max = 1000.0\n\n[reference]", "max = 500.0\n\n[reference]")
    )
    deployment.start_run(3, "--task", "narrow.toml")
    credentials = deployment.root / "cluster/operator"
    reply = send_request(deployment.addresses["a"], credentials, "PUT", "/v1/active-task", body, headers=headers)
    assert reply.status == 409
