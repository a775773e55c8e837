"""The commands on a further task's pages name that task."""

import re
import urllib.request

from test_task_selection import propose_task

from tools.harness.cluster import wait_until


def test_overview_of_a_further_task_advises_its_own_resume(deployment):
    deployment.start_cluster(names="a")
    propose_task(deployment, "chiller")
    deployment.run_command("releases", "hold", "--task", "chiller")
    deployment.start_process("cluster", "dashboard", "--port", "0", "--task", "chiller", "--credentials", "operator")
    url = wait_until(lambda: re.search(r"http://\S+", deployment.read_output("cluster")), "the dashboard's URL")[0]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor())
    page = opener.open(url).read().decode()
    assert re.search("pessimist releases resume[^<]*", page)[0] == "pessimist releases resume --task chiller"
