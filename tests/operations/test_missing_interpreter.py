"""A reference command that no replica can start."""

from deployment import TASK
from open_bugs import assert_bug_is_fixed, expect_open_bug


@expect_open_bug("proposal-accepts-missing-interpreter")
def test_proposal_of_a_command_without_its_interpreter_is_refused(deployment):
    deployment.start_cluster(names="a")
    deployment.run_command("tasks", "show")
    (deployment.root / "task/task.toml").write_text(TASK.replace('["sh",', '["absent-interpreter",'))
    result = deployment.run_process("tasks", "propose", "task")
    assert_bug_is_fixed(result.returncode != 0, "the proposal was accepted")
