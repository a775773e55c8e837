"""A pilot's alarm does not depend on the heartbeats that the nodes exchange."""

from test_recovery import REPLICAS

from tools.harness.https import send_request


def test_alarm_is_committed_before_its_poll_is_answered(cluster):
    cluster.add_site("north")
    cluster.run_command("sites", "tag", "north", "--add", "pilot")
    cluster.run_command("releases", "configure", "--first", "pilot")
    cluster.complete_run(2)
    cluster.stop_process("north")
    candidate = cluster.run_command("status")["candidate"]
    usage = {"release": 1, "version_hash": candidate["hash"], "control_seconds": 0, "alarm": "the budget is spent"}
    follower = next(name for name in REPLICAS if name != cluster.wait_for_leader())
    address, credentials = cluster.addresses[follower], cluster.root / "north/credentials"
    reply = send_request(address, credentials, "POST", "/v1/poll", {"health": {"candidate_usage": usage}})
    assert reply.parse_json()["withdrawal"]["release"] == 2
