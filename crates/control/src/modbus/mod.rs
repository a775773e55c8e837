//! Modbus TCP.

mod delay;
mod point;

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use delay::Delay;
use point::{Point, Table};
use serde::Deserialize;
use tokio::net::TcpStream;
use tokio::time::sleep;
use tokio_modbus::ExceptionCode;
use tokio_modbus::prelude::{Client, Request, Response, Slave, SlaveContext, tcp};

use crate::connection::{Connection, ConnectionContext, Reading, WriteResponse, require_finite};
use crate::number::BoundedValue;

/// The first value of an automatic `connect_delay_seconds`.
const FIRST_CONNECT_DELAY: Duration = Duration::from_millis(250);
/// The first value of an automatic `request_delay_seconds`: the 3.5 characters between serial frames at 1200 baud, the
/// slowest common rate.
const FIRST_REQUEST_DELAY: Duration = Duration::from_millis(32);
/// A gateway that has answered this many requests on a connection needs no longer delay.
const SUFFICIENT_RESPONSE_COUNT: usize = 5;

/// The `[control.modbus]` table.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// `host:port`.
    address: String,
    /// The unit ID of the points that give none.
    unit_id: u8,
    #[serde(default, rename = "connect_delay_seconds")]
    connect_delay: Delay,
    #[serde(default, rename = "request_delay_seconds")]
    request_delay: Delay,
    /// Uses function codes 15 and 16 from the first write. It is off because some devices have only 5 and 6; turn it on
    /// for one that refuses those without the exception "illegal function"
    /// (journal/decisions/site/plant-connection.md).
    #[serde(default)]
    write_multiple: bool,
    max_age_seconds: Option<f64>,
}

impl Settings {
    fn get_unit_id(&self, point: &Point) -> u8 {
        point.unit_id.unwrap_or(self.unit_id)
    }
}

pub struct ModbusConnection {
    client: tokio_modbus::client::Context,
    /// The client's socket. The library reports the end of the stream as an unrelated `errno`.
    socket: std::net::TcpStream,
    settings: Settings,
    response_count: usize,
    response_time: Instant,
    /// The units and tables that lack the function code for a single value.
    multiple_write_tables: Vec<(u8, Table)>,
}

fn describe_exception(exception: ExceptionCode) -> String {
    format!("Modbus exception {}: {exception}", u8::from(exception))
}

impl ModbusConnection {
    /// Uses `call`, because the library's typed methods check a response's length only in debug builds.
    async fn send_request(
        &mut self,
        point: &Point,
        request: Request<'_>,
    ) -> anyhow::Result<Result<Response, ExceptionCode>> {
        if let Some(remaining) = self.settings.request_delay.duration.checked_sub(self.response_time.elapsed()) {
            sleep(remaining).await;
        }
        self.client.set_slave(Slave(self.settings.get_unit_id(point)));
        let response = self.client.call(request).await;
        if response.is_err() && matches!(self.socket.peek(&mut [0]), Ok(0)) {
            bail!("the server closed the connection");
        }
        (self.response_count, self.response_time) = (self.response_count + 1, Instant::now());
        response.context("the Modbus connection failed")
    }

    async fn read_point(&mut self, point: &Point) -> anyhow::Result<Reading> {
        let (address, word_count) = (point.address, point.count_words());
        let request = match point.table {
            Table::Coil => Request::ReadCoils(address, 1),
            Table::DiscreteInput => Request::ReadDiscreteInputs(address, 1),
            Table::InputRegister => Request::ReadInputRegisters(address, word_count),
            Table::HoldingRegister => Request::ReadHoldingRegisters(address, word_count),
        };
        Ok(match self.send_request(point, request).await? {
            Err(exception) => Err(describe_exception(exception)),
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

    async fn write_words(&mut self, point: &Point, words: &[u16]) -> anyhow::Result<WriteResponse> {
        let (address, unit_table) = (point.address, (self.settings.get_unit_id(point), point.table));
        loop {
            let is_multiple =
                words.len() > 1 || self.settings.write_multiple || self.multiple_write_tables.contains(&unit_table);
            let request = match (point.table, is_multiple) {
                (Table::Coil, false) => Request::WriteSingleCoil(address, words[0] == 1),
                (Table::Coil, true) => Request::WriteMultipleCoils(address, vec![words[0] == 1].into()),
                (_, false) => Request::WriteSingleRegister(address, words[0]),
                (_, true) => Request::WriteMultipleRegisters(address, words.into()),
            };
            match self.send_request(point, request).await? {
                Err(ExceptionCode::IllegalFunction) if !is_multiple => self.multiple_write_tables.push(unit_table),
                Err(exception) => return Ok(WriteResponse::Rejected(describe_exception(exception))),
                Ok(_) => return Ok(WriteResponse::Accepted),
            }
        }
    }
}

impl Connection for ModbusConnection {
    type Settings = Settings;
    type Point = Point;

    async fn open_connection(settings: &Settings, _: &ConnectionContext<'_, Point>) -> anyhow::Result<Self> {
        let address = &settings.address;
        let stream = TcpStream::connect(address).await.with_context(|| format!("cannot connect to {address}"))?;
        stream.set_nodelay(true)?;
        let socket = stream.into_std()?;
        sleep(settings.connect_delay.duration).await;
        Ok(Self {
            client: tcp::attach(TcpStream::from_std(socket.try_clone()?)?),
            socket,
            settings: settings.clone(),
            response_count: 0,
            response_time: Instant::now(),
            multiple_write_tables: Vec::new(),
        })
    }

    async fn read_points(&mut self, points: &[&Point], _are_sensors: bool) -> anyhow::Result<Vec<Reading>> {
        let mut readings = Vec::new();
        for point in points {
            readings.push(self.read_point(point).await?);
        }
        Ok(readings)
    }

    async fn write_point(
        &mut self,
        point: &Point,
        value: BoundedValue,
    ) -> anyhow::Result<Result<(f64, WriteResponse), String>> {
        if !matches!(point.table, Table::Coil | Table::HoldingRegister) {
            return Ok(Err(format!("{:?} {} is read-only", point.table, point.address)));
        }
        Ok(match point.encode_value(value) {
            Ok(words) => Ok((point.decode_value(words.clone()), self.write_words(point, &words).await?)),
            Err(cause) => Err(cause),
        })
    }

    fn are_overlapping(settings: &Settings, first: &Point, second: &Point) -> bool {
        (settings.get_unit_id(first), first.table) == (settings.get_unit_id(second), second.table)
            && first.get_addresses().any(|address| second.get_addresses().contains(&address))
    }

    fn get_max_age_seconds(settings: &Settings) -> Option<f64> {
        settings.max_age_seconds
    }

    fn adapt_to_timeout(&self, settings: &mut Settings) {
        match self.response_count {
            0 => settings.connect_delay.increase_duration("connect_delay_seconds", FIRST_CONNECT_DELAY),
            1..SUFFICIENT_RESPONSE_COUNT => {
                settings.request_delay.increase_duration("request_delay_seconds", FIRST_REQUEST_DELAY);
            }
            // A delay that an unreliable network caused may itself make a poll exceed the timeout.
            _ => settings.request_delay.reset_duration(),
        }
    }

    fn reset_delays(&mut self, settings: &mut Settings) {
        settings.request_delay.reset_duration();
        self.settings.request_delay = settings.request_delay;
    }
}
