"""Uploads for a closed round, whose record lists every missing site."""

import contextlib
import http.client
import re
from pathlib import Path

from deployment import Deployment

from tools.harness.cluster import wait_until
from tools.harness.https import create_tls_context, send_request

MISSING_SITE_COUNT = 20_000
UPLOADING_SITE_COUNT = 12
# A site may have this many uploads in progress.
UPLOADS_PER_SITE = 4
# A name and its `String`.
MISSING_SITE_BYTES = 64 + 24


def test_late_uploads_hold_no_list_of_missing_sites(cluster: Deployment) -> None:
    names = [f"site-{index}" for index in range(UPLOADING_SITE_COUNT)]
    for name in names:
        cluster.prepare_site(name)
        cluster.enrol_site(name).check_returncode()
    address, operator = cluster.addresses["a"], cluster.root / "cluster/operator"
    for start in range(0, MISSING_SITE_COUNT, 1000):
        body = {"sites": [f"{index:064}" for index in range(start, start + 1000)]}
        wait_until(lambda body=body: send_request(address, operator, "POST", "/v1/sites", body).status == 204, "sites")
    run = cluster.start_run(1)["run"]
    wait_until(lambda: cluster.run_command("status")["round"], "the first round")
    cluster.run_command("runs", "cancel", run)

    def read_resident_bytes() -> int:
        match = re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{cluster.processes['a'].pid}/status").read_text())
        assert match
        return 1024 * int(match[1])

    with contextlib.ExitStack() as stack:

        def start_upload(name: str, index: int) -> bool:
            connection = http.client.HTTPSConnection(
                address, context=create_tls_context(cluster.root / name / "credentials")
            )
            path = f"/v1/sites/{name}/uploads/1?hash={index:064x}&size_bytes=1000"
            headers = {"Content-Length": "1000", "Expect": "100-continue"}
            stack.enter_context(contextlib.closing(connection)).request("PUT", path, headers=headers)
            # The node asks for the body after it has read the round.
            return connection.sock.recv(100).startswith(b"HTTP/1.1 100")

        initial_bytes = read_resident_bytes()
        assert all(start_upload(name, index) for name in names for index in range(UPLOADS_PER_SITE))
        list_bytes = UPLOADING_SITE_COUNT * UPLOADS_PER_SITE * MISSING_SITE_COUNT * MISSING_SITE_BYTES
        assert read_resident_bytes() - initial_bytes < list_bytes / 2
