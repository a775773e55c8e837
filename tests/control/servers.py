"""A plant's tags behind the asyncua and pymodbus servers, on loopback."""

import asyncio
import contextlib
import datetime

from asyncua import Server, ua
from asyncua.common.callback import CallbackType
from asyncua.crypto.cert_gen import setup_self_signed_certificate
from asyncua.crypto.permission_rules import User, UserRole
from cryptography.x509.oid import ExtendedKeyUsageOID
from pymodbus.client import ModbusTcpClient
from pymodbus.constants import ExcCodes
from pymodbus.server import ModbusTcpServer
from pymodbus.simulator import DataType, SimData, SimDevice

from tools.harness.cluster import find_free_address

PASSWORD = "pässword 1"


class OpcUaServer:
    SETPOINT_RESOLUTION = 1e-5
    NAMESPACE = "urn:example:plant"
    TYPES = {
        **dict.fromkeys(["outdoor", "supply", "flow", "setpoint", "reward", "clock"], ua.VariantType.Double),
        **dict.fromkeys(["enable", "write_active", "advice_active"], ua.VariantType.Boolean),
        **dict.fromkeys(["write_heartbeat", "advice_heartbeat"], ua.VariantType.Int16),
        **dict.fromkeys(["write_setpoint", "advice_setpoint"], ua.VariantType.Float),
    }

    def __init__(self, address, directory, handle_write):
        self.url, self.directory, self.handle_write = f"opc.tcp://{address}", directory, handle_write
        self.security_policy = ua.SecurityPolicyType.Basic256Sha256_SignAndEncrypt
        self.login_count = 0
        self.namespaces, self.types = [self.NAMESPACE], dict(self.TYPES)
        (directory / "password").write_text(PASSWORD + "\r\n")

    def format_settings(self):
        return (
            f'[control.opc_ua]\nurl = "{self.url}"\nserver_certificate = "server.der"\n'
            'login = { user = "pessimist", password_file = "password" }'
        )

    def format_point(self, name):
        return f'"ns=2;s={name}"' if name.startswith("write") else f'"nsu={self.NAMESPACE};s={name}"'

    def get_user(self, iserver, username=None, password=None, certificate=None):
        self.login_count += 1
        return User(role=UserRole.User) if (username, password) == ("pessimist", PASSWORD) else None

    async def start_server(self, certificate_name="server"):
        key, certificate = (self.directory / f"{certificate_name}.{suffix}" for suffix in ("pem", "der"))
        await setup_self_signed_certificate(key, certificate, "urn:plc", "plc", [ExtendedKeyUsageOID.SERVER_AUTH], {})
        self.server = Server(user_manager=self)
        await self.server.init()
        await self.server.set_application_uri("urn:plc")
        self.server.set_endpoint(self.url)
        self.server.set_security_policy([self.security_policy])
        await self.server.load_certificate(certificate)
        await self.server.load_private_key(key)
        # The tags are in the first namespace.
        index, *_ = [await self.server.register_namespace(uri) for uri in self.namespaces]
        self.nodes = {}
        for name, data_type in self.types.items():
            self.nodes[name] = await self.server.nodes.objects.add_variable_with_id(
                ua.NodeId(name, index), ua.QualifiedName(name, index), ua.Variant(0, data_type)
            )
            await self.nodes[name].set_writable()
        self.server.subscribe_server_callback(CallbackType.PostWrite, self.report_writes)
        await self.server.start()

    async def stop_server(self):
        await self.server.stop()

    async def report_writes(self, event, _):
        for request, status in zip(event.request_params.NodesToWrite, event.response_params, strict=True):
            if event.is_external and status.is_good():
                self.handle_write(request.NodeId.Identifier, request.Value.Value.Value)

    async def set_value(self, name, value, status=ua.StatusCodes.Good, age_days=0):
        timestamp = datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=age_days)
        data = ua.DataValue(
            ua.Variant(value, self.types[name]),
            ua.StatusCode(status),
            SourceTimestamp=timestamp,
            ServerTimestamp=timestamp,
        )
        await self.server.write_attribute_value(self.nodes[name].nodeid, data)

    async def set_bad_quality(self, name):
        await self.set_value(name, await self.nodes[name].read_value(), ua.StatusCodes.UncertainSensorNotAccurate)

    async def set_writable(self, name, is_writable):
        await self.nodes[name].set_writable(is_writable)


class ModbusServer:
    SETPOINT_RESOLUTION = 0.1
    # Name: (type, scale, word order). Each tag starts at four times its index.
    REGISTERS = {
        **dict.fromkeys(["outdoor", "setpoint", "write_setpoint"], ("i16", SETPOINT_RESOLUTION, "big")),
        **dict.fromkeys(["supply", "advice_setpoint"], ("f32", 1, "little")),
        "flow": ("f32", 1, "big"),
        "reward": ("i32", 0.001, "little"),
        "clock": ("u32", 1, "big"),
        **dict.fromkeys(["write_heartbeat", "advice_heartbeat", "advice_active"], ("u16", 1, "big")),
    }
    COILS = ["enable", "write_active"]
    TYPES = {"i16": "INT16", "u16": "UINT16", "i32": "INT32", "u32": "UINT32", "f32": "FLOAT32"}
    READ_COILS, WRITE_COIL, WRITE_REGISTER, WRITE_COILS = 1, 5, 6, 15

    def __init__(self, address, directory, handle_write):
        self.address, self.handle_write = address, handle_write
        self.values, self.read_only_names = {}, set()
        # By name, a function from the written value to the stored one.
        self.write_filters = {}

    def format_settings(self):
        return f'[control.modbus]\naddress = "{self.address}"\nunit_id = 7'

    def format_point(self, name):
        if name in self.COILS:
            return f"{{ coil = {self.COILS.index(name)} }}"
        data_type, scale, order = self.REGISTERS[name]
        address = f"{'input' if name == 'flow' else 'holding'} = {4 * list(self.REGISTERS).index(name)}"
        word_order = {"big": "high_first", "little": "low_first"}[order]
        return f'{{ {address}, type = "{data_type}", scale = {scale}, word_order = "{word_order}" }}'

    async def start_server(self):
        bits, words = (
            SimData(0, count=16, values=False, datatype=DataType.BITS),
            SimData(0, count=64, values=0, datatype=DataType.REGISTERS),
        )
        host, port = self.address.split(":")
        device = SimDevice(7, ([bits], [bits], [words], [words]), action=self.handle_request)
        self.server = ModbusTcpServer(device, address=(host, int(port)))
        await self.server.serve_forever(background=True)

    async def stop_server(self):
        await self.server.shutdown()

    async def handle_request(self, function_code, start_address, address, count, registers, written):
        if function_code == self.READ_COILS:
            registers[0] = sum(int(self.values.get(name, 0)) << index for index, name in enumerate(self.COILS))
            return None
        if function_code in (self.WRITE_COIL, self.WRITE_COILS):
            return self.store_write(self.COILS[address], written[0]) if written else None
        name = list(self.REGISTERS)[address // 4]
        type_name, scale, order = self.REGISTERS[name]
        data_type = ModbusTcpClient.DATATYPE[self.TYPES[type_name]]
        value = self.values.get(name, 0)
        if written and name in self.read_only_names:
            return ExcCodes.ILLEGAL_VALUE
        if written:
            return self.store_write(name, scale * ModbusTcpClient.convert_from_registers(written, data_type, order))
        if value is None:
            return ExcCodes.DEVICE_FAILURE
        value = float(value) if type_name == "f32" else round(value / scale)
        registers[address : address + count] = ModbusTcpClient.convert_to_registers(value, data_type, order)
        return None

    def store_write(self, name, value):
        self.values[name] = self.write_filters[name](value) if name in self.write_filters else value
        self.handle_write(name, self.values[name])

    async def set_value(self, name, value):
        self.values[name] = value

    async def set_bad_quality(self, name):
        self.values[name] = None

    async def set_writable(self, name, is_writable):
        self.read_only_names = set() if is_writable else {name}


class ModbusGateway(ModbusServer):
    """The server behind a proxy. A test replaces `handle_frame` to drop, refuse or record requests."""

    UNIT_ID_INDEX, FUNCTION_CODE_INDEX = 6, 7

    def __init__(self, address, directory, handle_write):
        super().__init__(find_free_address(), directory, handle_write)
        self.proxy_address, self.extra_settings = address, ""
        self.client_writers, self.connect_time = [], None

    def format_settings(self):
        return super().format_settings().replace(self.address, self.proxy_address) + "\n" + self.extra_settings

    async def start_server(self):
        await super().start_server()
        self.proxy = await asyncio.start_server(self.serve_connection, *self.proxy_address.split(":"))

    async def stop_server(self):
        self.proxy.close()
        await super().stop_server()

    async def handle_frame(self, frame, forward_frame):
        """Returns the bytes of the response."""
        return await forward_frame(frame)

    def format_exception(self, frame, code):
        return frame[:4] + bytes([0, 3, frame[self.UNIT_ID_INDEX], frame[self.FUNCTION_CODE_INDEX] | 0x80, code])

    async def serve_connection(self, reader, writer):
        self.client_writers.append(writer)
        self.connect_time = asyncio.get_running_loop().time()
        server_reader, server_writer = await asyncio.open_connection(*self.address.split(":"))

        async def forward_frame(frame):
            server_writer.write(frame)
            return await read_frame(server_reader)

        with contextlib.closing(writer), contextlib.closing(server_writer), contextlib.suppress(EOFError, OSError):
            while True:
                writer.write(await self.handle_frame(await read_frame(reader), forward_frame))


async def read_frame(reader):
    header = await reader.readexactly(6)
    return header + await reader.readexactly(int.from_bytes(header[4:], "big"))
