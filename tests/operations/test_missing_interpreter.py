"""A reference command that no replica can start."""

from deployment import TASK


def test_proposal_of_a_command_without_its_interpreter_is_refused(deployment):
    deployment.start_cluster(names="a")
    deployment.run_command("tasks", "show")
    (deployment.root / "task/task.toml").write_text(TASK.replace('["sh",', '["absent-interpreter",'))
    result = deployment.run_process("tasks", "propose", "task")
    assert result.returncode == 1 and 'node a: the program "absent-interpreter" is missing' in result.stderr
    assert deployment.run_command("tasks", "show")["proposed"] == []

    (deployment.root / "task/task.toml").write_text(TASK.replace('"sh", "check.sh"', '"./check.sh"'))
    (deployment.root / "task/check.sh").write_text("#!/usr/bin/env sh\necho 1.0\n")
    (deployment.root / "task/check.sh").chmod(0o755)
    assert len(deployment.run_command("tasks", "propose", "task")["proposed"]) == 1
