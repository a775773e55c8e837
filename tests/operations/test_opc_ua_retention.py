"""An OPC UA server refuses reads before its retention, and `source.start` is within it."""

import datetime

from asyncua import ua
from deployment import create_rows
from opc_ua_historian import OpcUaHistorian
from test_sources import TAGS, check_log, unpivot_rows, write_site

START = datetime.datetime(2023, 11, 15, tzinfo=datetime.UTC)


def test_fetch_succeeds_if_the_server_refuses_reads_before_the_start(deployment):
    refused_times = []

    async def read_retained_history(details, request):
        if details.StartTime < START:
            refused_times.append(details.StartTime)
            return ua.HistoryReadResult(StatusCode=ua.StatusCode(ua.StatusCodes.BadOutOfRange))
        return await read_history(details, request)

    historian = OpcUaHistorian(deployment.root, TAGS, False, 10_000)
    try:
        rows = create_rows("north", 600, 21)
        # The reward's first value is one step later than the others.
        historian.add_values(value for value in unpivot_rows(rows) if value[:2] != (rows[0]["timestamp"], "reward"))
        manager = historian.server.iserver.history_manager
        read_history, manager._read_history = manager._read_history, read_retained_history
        nodes = "".join(f'{tag} = "ns=2;s={tag}"\n' for tag in TAGS)
        source = f'[source]\nurl = "opc.tcp://{historian.address}"\nstart = {START.date()}\n[source.nodes]\n{nodes}'
        write_site(deployment, source)
        assert check_log(deployment)["transition_count"] == 598
    finally:
        historian.stop_server()
    assert refused_times
