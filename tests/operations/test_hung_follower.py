"""A reference command that hangs on one follower."""

from deployment import Deployment

from tools.harness.cluster import wait_until


def test_command_that_hangs_on_a_follower_does_not_delay_the_run(deployment: Deployment) -> None:
    task_path = deployment.root / "task/task.toml"
    task_path.write_text(task_path.read_text().replace("[reference]\n", "[reference]\ntimeout_seconds = 3600\n"))
    task_path.with_name("check.sh").write_text(
        f"node=${{PWD%/data/*}}; test ! -e {deployment.control_directory}/${{node##*/}} || sleep 3600; echo 1"
    )
    deployment.start_cluster()
    deployment.add_site("north")
    # Either follower can be the first that the leader asks.
    for index in range(2):
        leader = deployment.wait_for_leader()
        marker_path = deployment.control_directory / [name for name in "abc" if name != leader][index]
        marker_path.touch()
        deployment.start_run(1)
        wait_until(lambda: deployment.run_command("runs", "list")[0]["finished_at_ms"], "the end of the run")
        assert deployment.run_command("runs", "list")[0]["published_count"] == 1
        marker_path.unlink()
