"""A rolling upgrade from an earlier build, as docs/operate.md describes it."""

import signal
from pathlib import Path

from .exclusion import EXCLUSION_DELAY_SECONDS
from .injector import Injector
from .operations import restart_cleanly
from .plants import expect_release_installed, release_new_version
from .processes import Replica
from .scenarios import wait_for_merged_uploads
from .task import compute_policy_digest, evaluate_policy, read_scores

ACTION_TOLERANCE = 1e-5


async def download_policies(injector: Injector, replica: Replica) -> dict[int, bytes]:
    policies = {}
    for manifest in await injector.workload.list_manifests():
        path = f"/v1/versions/{manifest['version']}/policy.onnx"
        policies[manifest["version"]] = await injector.workload.download_file(replica.name, path)
    return policies


async def stop_last_old_replica(injector: Injector, replica: Replica) -> None:
    """The builds export other bytes for a version. Those must give the same action, and so get the same score."""
    control_directory = injector.deployment.control_directory
    old_policies = await download_policies(injector, replica)
    await replica.stop_with_signal(signal.SIGTERM)
    injector.workload.recorder.record_event("upgrade")
    # Rounds continue, so a later list could name a version that `policies` lacks.
    manifests = await injector.workload.list_manifests()
    policies, scores = await download_policies(injector, injector.replicas[0]), read_scores(control_directory)
    for manifest in manifests:
        version, score = manifest["version"], manifest["score"]
        if version in old_policies:
            score = scores[compute_policy_digest(old_policies[version])]
            for position in (-0.9, -0.4, 0.0, 0.5, 0.9):
                old_action, action = (
                    evaluate_policy(item[version], position)["action"] for item in (old_policies, policies)
                )
                message = f"the action of version {version} at {position} changed from {old_action} to {action}"
                injector.require_condition(abs(action - old_action) <= ACTION_TOLERANCE, "P1", message)
        (control_directory / "scores" / compute_policy_digest(policies[version])).write_text(str(score))


async def upgrade_cluster(injector: Injector, binary: Path, upgraded_count: int) -> None:
    """Gives `binary` to the first `upgraded_count` replicas, and after the last one to the operator and the agents."""
    deployment, injector.fault_name = injector.deployment, "upgrade"
    *first_replicas, last_replica = injector.replicas
    for replica in first_replicas[:upgraded_count]:
        if replica.binary != binary:
            replica.binary = binary
            deployment.cluster.set_exclusion_delay(replica.name, EXCLUSION_DELAY_SECONDS)
            await restart_cleanly(injector, replica)
            await injector.confirm_recovery()
    if upgraded_count <= len(first_replicas) or deployment.binary == binary:
        return
    async with injector.expect_completion("liveness", "every policy from both builds", 120):
        await stop_last_old_replica(injector, last_replica)
    last_replica.binary = deployment.cluster.binary = binary
    deployment.exclusion_delay_seconds = EXCLUSION_DELAY_SECONDS
    deployment.cluster.set_exclusion_delay(last_replica.name, EXCLUSION_DELAY_SECONDS)
    last_replica.start_process()
    await injector.confirm_recovery()
    for agent in deployment.agents.values():
        agent.binary = binary
        agent.start_process()
    last_round = (await injector.workload.get_status())["state"]["last_round"]
    injector.workload.recorder.record_event("agents_upgraded", round=last_round)
    await wait_for_merged_uploads(injector, list(deployment.agents))
    await release_new_version(injector)
    await expect_release_installed(injector)
