import pytest
from alliance import Alliance, create_detached_plant
from heating_plant import TASK
from servers import ModbusGateway, ModbusServer, OpcUaServer


@pytest.fixture(scope="module")
def anyio_backend():
    return "asyncio"


@pytest.fixture(scope="module")
def task_text():
    return TASK


@pytest.fixture(scope="module")
def alliance(binary, tmp_path_factory, task_text):
    alliance = Alliance(binary, tmp_path_factory.mktemp("alliance"))
    try:
        alliance.start_alliance(trial_sites=["south"], task_text=task_text)
        alliance.copy_release("west", alliance.root / "first-release")
        yield alliance
    finally:
        alliance.kill_processes()


@pytest.fixture(params=[OpcUaServer, ModbusServer])
async def site(request, alliance, tmp_path):
    async with create_detached_plant(alliance, tmp_path, request.param) as site:
        yield site


@pytest.fixture
async def opc_ua_site(alliance, tmp_path):
    async with create_detached_plant(alliance, tmp_path, OpcUaServer) as site:
        yield site


@pytest.fixture
async def modbus_site(alliance, tmp_path):
    async with create_detached_plant(alliance, tmp_path, ModbusGateway) as site:
        yield site
