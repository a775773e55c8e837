"""An invitation without `--task` does not use up the site's name."""

from deployment import SITE_CONFIG
from test_several_tasks import CHILLER, CHILLER_TASK, add_chiller_task


def test_enrolment_beside_another_tasks_file_is_refused_until_the_site_is_invited_to_it(deployment):
    deployment.start_cluster(names="a")
    add_chiller_task(deployment)
    deployment.invite_site("cold", SITE_CONFIG)
    (deployment.root / "cold/task.toml").write_text(CHILLER_TASK)
    assert 'was invited to task "tank"' in deployment.enrol_site("cold").stderr
    token = deployment.run_command("sites", "invite", "cold", *CHILLER)["token"]
    (deployment.root / "cold/site.token").write_text(token)
    deployment.enrol_site("cold").check_returncode()
    assert [site["status"] for site in deployment.run_command("sites", "list", *CHILLER)] == ["active"]
