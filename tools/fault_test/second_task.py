"""A second task beside the one that the scenarios act on. It suffers the same faults, and has its own history.

Its sites name the first task in every request, and the first task's sites name this one. A node that obeyed would serve
versions that contradict the site's history.
"""

from pathlib import Path

from .deployment import Deployment, enrol_sites
from .history import Recorder
from .task import TASK_NAME, write_task
from .workload import Workload, list_site_names

SECOND_TASK_NAME = "second"
# Both under the campaign's directory and under its control directory.
SECOND_DIRECTORY_NAME = "second-task"
SITE_PREFIX = "second"


def get_control_directory(deployment: Deployment) -> Path:
    return deployment.control_directory / SECOND_DIRECTORY_NAME


def create_second_workload(
    deployment: Deployment, recorder: Recorder, site_count: int, score_sign: int, workload_class: type[Workload]
) -> Workload:
    directory = deployment.directory / SECOND_DIRECTORY_NAME
    (directory / "cluster").symlink_to(deployment.directory / "cluster")
    get_control_directory(deployment).mkdir()
    write_task(directory / "task", get_control_directory(deployment), score_sign, False, SECOND_TASK_NAME)
    workload = workload_class(directory, deployment.addresses, recorder, site_count, agents=[])
    workload.site_addresses = deployment.site_addresses
    workload.operator.task, workload.foreign_task, workload.site_prefix = SECOND_TASK_NAME, TASK_NAME, SITE_PREFIX
    return workload


async def create_second_task(deployment: Deployment, site_count: int) -> None:
    directory = deployment.directory / SECOND_DIRECTORY_NAME
    await deployment.run_operator_command("tasks", "propose", str(directory / "task"))
    names = list_site_names(site_count, SITE_PREFIX)
    await enrol_sites(deployment.binary, directory, names, "--task", SECOND_TASK_NAME)
