"""A plant's tags behind the asyncua and pymodbus servers, on loopback."""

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

PASSWORD = "pässword 1"


class OpcUaServer:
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
        index = await self.server.register_namespace(self.NAMESPACE)
        self.nodes = {}
        for name, data_type in self.TYPES.items():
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
            ua.Variant(value, self.TYPES[name]),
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
    # Name: (type, scale, word order). Each tag starts at four times its index.
    REGISTERS = {
        **dict.fromkeys(["outdoor", "setpoint", "write_setpoint"], ("i16", 0.1, "big")),
        **dict.fromkeys(["supply", "advice_setpoint"], ("f32", 1, "little")),
        "flow": ("f32", 1, "big"),
        "reward": ("i32", 0.001, "little"),
        "clock": ("u32", 1, "big"),
        **dict.fromkeys(["write_heartbeat", "advice_heartbeat", "advice_active"], ("u16", 1, "big")),
    }
    COILS = ["enable", "write_active"]
    TYPES = {"i16": "INT16", "u16": "UINT16", "i32": "INT32", "u32": "UINT32", "f32": "FLOAT32"}
    READ_COILS, WRITE_COIL = 1, 5

    def __init__(self, address, directory, handle_write):
        self.address, self.handle_write = address, handle_write
        self.values, self.read_only_names = {}, set()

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
            registers[0] = int(self.values.get("enable", 0))
            return None
        if function_code == self.WRITE_COIL:
            return self.handle_write(self.COILS[address], written[0]) if written else None
        name = list(self.REGISTERS)[address // 4]
        type_name, scale, order = self.REGISTERS[name]
        data_type = ModbusTcpClient.DATATYPE[self.TYPES[type_name]]
        value = self.values.get(name, 0)
        if written and name in self.read_only_names:
            return ExcCodes.ILLEGAL_VALUE
        if written:
            self.values[name] = scale * ModbusTcpClient.convert_from_registers(written, data_type, order)
            return self.handle_write(name, self.values[name])
        if value is None:
            return ExcCodes.DEVICE_FAILURE
        value = float(value) if type_name == "f32" else round(value / scale)
        registers[address : address + count] = ModbusTcpClient.convert_to_registers(value, data_type, order)
        return None

    async def set_value(self, name, value):
        self.values[name] = value

    async def set_bad_quality(self, name):
        self.values[name] = None

    async def set_writable(self, name, is_writable):
        self.read_only_names = set() if is_writable else {name}
