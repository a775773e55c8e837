//! Modbus TCP.

mod point;

use anyhow::{Context, bail};
use point::{Point, Table};
use serde::Deserialize;
use tokio::net::TcpStream;
use tokio_modbus::prelude::{Client, Request, Response, Slave, tcp};

use crate::connection::{Connection, ConnectionContext, Reading, require_finite};
use crate::number::BoundedValue;

/// The `[control.modbus]` table.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// `host:port`.
    address: String,
    unit_id: u8,
}

/// Requests use `call`, because the library's typed methods check a response's length only in debug builds.
pub struct ModbusConnection(tokio_modbus::client::Context);

impl ModbusConnection {
    async fn read_point(&mut self, point: &Point) -> anyhow::Result<Reading> {
        let (address, word_count) = (point.address, point.count_words());
        let request = match point.table {
            Table::Coil => Request::ReadCoils(address, 1),
            Table::DiscreteInput => Request::ReadDiscreteInputs(address, 1),
            Table::InputRegister => Request::ReadInputRegisters(address, word_count),
            Table::HoldingRegister => Request::ReadHoldingRegisters(address, word_count),
        };
        Ok(match self.0.call(request).await.context("the Modbus connection failed")? {
            Err(exception) => Err(format!("Modbus exception: {exception}")),
            Ok(Response::ReadCoils(bits) | Response::ReadDiscreteInputs(bits)) if !bits.is_empty() => {
                Ok(bits[0].into())
            }
            Ok(Response::ReadInputRegisters(words) | Response::ReadHoldingRegisters(words))
                if words.len() == usize::from(word_count) =>
            {
                require_finite(point.decode_value(words))
            }
            Ok(response) => bail!("a read of {word_count} values at address {address} returned {response:?}"),
        })
    }
}

impl Connection for ModbusConnection {
    type Settings = Settings;
    type Point = Point;

    async fn open_connection(settings: &Settings, _: ConnectionContext<'_>) -> anyhow::Result<Self> {
        let Settings { address, unit_id } = settings;
        let stream = TcpStream::connect(address).await.with_context(|| format!("cannot connect to {address}"))?;
        stream.set_nodelay(true)?;
        Ok(Self(tcp::attach_slave(stream, Slave(*unit_id))))
    }

    async fn read_points(&mut self, points: &[&Point], _check_age: bool) -> anyhow::Result<Vec<Reading>> {
        let mut readings = Vec::new();
        for point in points {
            readings.push(self.read_point(point).await?);
        }
        Ok(readings)
    }

    async fn write_point(&mut self, point: &Point, value: BoundedValue) -> anyhow::Result<Result<(), String>> {
        let words = match point.encode_value(value) {
            Ok(words) => words,
            Err(cause) => return Ok(Err(cause)),
        };
        let request = match (point.table, &words[..]) {
            (Table::Coil, &[bit]) => Request::WriteSingleCoil(point.address, bit == 1),
            (Table::HoldingRegister, &[word]) => Request::WriteSingleRegister(point.address, word),
            (Table::HoldingRegister, words) => Request::WriteMultipleRegisters(point.address, words.into()),
            (table, _) => return Ok(Err(format!("{table:?} {} is read-only", point.address))),
        };
        let response = self.0.call(request).await.context("the Modbus connection failed")?;
        Ok(response.map(drop).map_err(|exception| format!("Modbus exception: {exception}")))
    }

    fn are_overlapping(first: &Point, second: &Point) -> bool {
        first.table == second.table && first.get_addresses().any(|address| second.get_addresses().contains(&address))
    }
}
