"""A follower that misses a ping while it confirms a score."""

import signal
import time

from deployment import Deployment

from tools.harness.cluster import wait_until

# The leader ignores missed pings for the first 10 s of a request, and a ping times out after 1 s.
COMMAND_SECONDS = 11
PAUSE_SECONDS = 2


def test_short_pause_of_a_follower_does_not_restart_its_reference_command(deployment: Deployment) -> None:
    directory = deployment.control_directory
    (deployment.root / "task/check.sh").write_text(
        f"cd {directory}; node=${{OLDPWD%/data/*}}; node=${{node##*/}}; echo >> calls-$node\n"
        "while test -e blocked-$node; do sleep 0.1; done; echo 1"
    )
    deployment.start_cluster()
    deployment.prepare_site("north")
    deployment.enrol_site("north").check_returncode()
    leader = deployment.wait_for_leader()
    follower, other_follower = (name for name in "abc" if name != leader)
    for name in (follower, other_follower):
        (directory / f"blocked-{name}").touch()
    deployment.start_run(1)
    wait_until((directory / f"calls-{follower}").exists, "the follower's command")

    time.sleep(COMMAND_SECONDS)
    deployment.processes[follower].send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)
    deployment.processes[follower].send_signal(signal.SIGCONT)
    (directory / f"blocked-{follower}").unlink()

    wait_until(lambda: deployment.run_command("status")["round"], "the first round")
    assert (directory / f"calls-{follower}").read_text().count("\n") == 1
