"""What the ratio of two uploaded gradients reveals about a price that the site does not share."""

import pytest
from deployment import SITE_CONFIG, TASK, create_rows, write_log
from open_bugs import assert_bug_is_fixed, expect_open_bug
from test_row_disclosure import fetch_upload

PRICE = 73.4
COLUMNS = """
[[inputs]]
name = "price"
min = 0.0
max = 1000.0

[[actions]]
name = "outflow"
min = 0.0
max = 1000.0

[reward]
expression = "{}"
"""


@pytest.mark.parametrize(
    "expression",
    [
        "-price * (inflow + outflow) / 2",
        pytest.param("-price * inflow - 50 * outflow", marks=expect_open_bug("gradient-ratio-gives-private-price")),
    ],
)
def test_upload_does_not_give_a_private_price(deployment, expression):
    first_task = TASK.replace('reward = "reward"\n', "") + COLUMNS.format("-price * (inflow + outflow)")
    (deployment.root / "task/task.toml").write_text(first_task)
    write_log(deployment.root / "task/reference.csv", [row | {"price": 50} for row in create_rows("reference")])
    deployment.start_cluster(names="a")
    write_log(deployment.root / "north/logs/log.csv", [row | {"price": PRICE} for row in create_rows("north", 20_000)])
    deployment.invite_site("north", SITE_CONFIG.replace('"reward"]', '"price"]'))
    deployment.enrol_site("north").check_returncode()
    deployment.start_agent("north")
    deployment.complete_run(1)
    assert not deployment.get_site("north")["health"]["shares_costs"]
    assert "price" in next((deployment.root / "north").glob("*/cost-columns*")).read_text()

    tensors = fetch_upload(deployment, first_task.replace("-price * (inflow + outflow)", expression))
    gradients = tensors["critic_scale"][2:] / tensors["action_moments"][2:]
    decoded_price = 50 * gradients[0] / gradients[1]
    assert_bug_is_fixed(decoded_price != pytest.approx(PRICE, rel=0.03), f"the upload gives {decoded_price}")
