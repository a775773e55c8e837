//! Parsers of the values that several commands take.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::builder::ValueParserFactory;
use jiff::{Span, SpanRelativeTo};
use pessimist_coordinator::NodeConfig;

/// Parses a duration such as `90s`, `12h` or `7d`.
pub fn parse_duration(text: &str) -> anyhow::Result<Duration> {
    let duration = text.parse::<Span>()?.to_duration(SpanRelativeTo::days_are_24_hours())?;
    ensure!(duration.as_secs() > 0, "the duration must be at least 1s");
    Ok(duration.unsigned_abs())
}

#[derive(Clone)]
pub struct NodeAddress {
    pub name: String,
    host: String,
    pub port: u16,
    pub zone: Option<String>,
}

impl FromStr for NodeAddress {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (text, zone) = text.split_once('@').map_or((text, None), |(text, zone)| (text, Some(zone.to_owned())));
        let parts = text.split_once('=').and_then(|(name, address)| Some((name, address.rsplit_once(':')?)));
        let (name, (host, port)) = parts.context("expected NAME=HOST:PORT, such as a=replica-a.example.org:7400")?;
        let is_name_character = |character: char| character.is_ascii_alphanumeric() || "-_".contains(character);
        ensure!(
            (1..=64).contains(&name.len()) && name.chars().all(is_name_character) && !name.starts_with('-'),
            "NAME must be 1 to 64 letters, digits, '-' or '_'"
        );
        ensure!(
            zone.as_ref().is_none_or(|zone| !zone.is_empty() && zone.chars().all(is_name_character)),
            "the ZONE after '@' must consist of letters, digits, '-' or '_'"
        );
        let is_dns_name = !host.is_empty() && host.chars().all(|c| is_name_character(c) || c == '.');
        ensure!(
            is_dns_name || format!("{host}:1").parse::<SocketAddr>().is_ok(),
            "HOST must be a DNS name, an IPv4 address, or an IPv6 address in brackets"
        );
        let port = port.parse().ok().filter(|port| (1..u16::MAX).contains(port));
        Ok(Self { name: name.into(), host: host.into(), port: port.context("PORT must be between 1 and 65534")?, zone })
    }
}

impl NodeAddress {
    pub fn to_config(&self, worker: bool) -> NodeConfig {
        let Self { name, host, port, .. } = self;
        let (api_address, raft_address) = (format!("{host}:{port}"), format!("{host}:{}", port + 1));
        NodeConfig { name: name.clone(), api_address, raft_address, worker }
    }

    /// A node with a loopback address listens only there. Any other listens on all interfaces, where `[::]` includes IPv4.
    pub fn choose_listen_ip(&self) -> IpAddr {
        match self.host.trim_matches(['[', ']']).parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
            _ if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv6Addr::UNSPECIFIED.into(),
        }
    }
}

/// An argument must be reachable. The stored address of an existing member is taken as it is.
impl ValueParserFactory for NodeAddress {
    type Parser = fn(&str) -> anyhow::Result<Self>;

    fn value_parser() -> Self::Parser {
        |text| {
            let node: Self = text.parse()?;
            ensure!(
                !node.host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_unspecified()),
                "HOST is the address to which other machines connect, so it cannot be the wildcard {}",
                node.host
            );
            Ok(node)
        }
    }
}

#[test]
fn a_wildcard_is_no_address_of_a_replica() {
    let parse_argument = NodeAddress::value_parser();
    assert!(["a=0.0.0.0:7400", "a=[::]:7400"].into_iter().all(|text| parse_argument(text).is_err()));
    assert!(["a=10.0.0.1:7400", "a=[::1]:7400", "a=host:7400"].into_iter().all(|text| parse_argument(text).is_ok()));
}
