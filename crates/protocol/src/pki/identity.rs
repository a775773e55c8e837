//! What a certificate says about its holder.

use std::fmt;
use std::net::IpAddr;

use jiff::Timestamp;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use x509_parser::extensions::GeneralName;
use x509_parser::x509::AttributeTypeAndValue;

use super::{NODE_SERVER_NAME, PkiError};
use crate::runtime::{convert_to_ms, get_now_ms};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Site,
    /// An administrator of the cluster. Certificates, commands and JSON call this role `operator`.
    Operator,
    /// A replica or a worker.
    Node,
    /// The short-lived certificate inside an enrolment token. It can only enrol the site that it names.
    Enrolment,
    /// Reads metrics and health, and nothing else.
    Monitor,
    /// Reads what an administrator can read, and changes nothing.
    Viewer,
}

impl Role {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Site => "site",
            Self::Operator => "operator",
            Self::Node => "node",
            Self::Enrolment => "enrolment",
            Self::Monitor => "monitor",
            Self::Viewer => "viewer",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Identity {
    pub role: Role,
    pub name: String,
}

impl Identity {
    pub fn new(role: Role, name: impl Into<String>) -> Self {
        Self { role, name: name.into() }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.role.as_str(), self.name)
    }
}

#[derive(Clone, Debug)]
pub struct CertificateInfo {
    pub identity: Identity,
    /// BLAKE3 of the subject public key info. It stays the same across renewals.
    pub key_hash: [u8; 32],
    /// The start of validity, which is `CLOCK_SKEW_ALLOWANCE` before the time of issue.
    pub not_before: Timestamp,
    pub not_after: Timestamp,
    pub(super) hosts: Vec<String>,
    pub(super) public_key_der: Vec<u8>,
}

/// How far certificates are backdated, so that a peer whose clock is behind accepts a new one.
pub(super) const CLOCK_SKEW_ALLOWANCE: jiff::SignedDuration = jiff::SignedDuration::from_hours(24);

impl CertificateInfo {
    pub fn from_pem(pem: &str) -> Result<Self, PkiError> {
        Self::from_der(&decode_certificate(pem)?)
    }

    /// Parses a certificate without verifying its signature.
    pub fn from_der(der: &[u8]) -> Result<Self, PkiError> {
        let to_error = |cause: &dyn fmt::Display| PkiError::from_cause("certificate", cause);
        let (_, certificate) = x509_parser::parse_x509_certificate(der).map_err(|error| to_error(&error))?;
        let subject = certificate.subject();
        let unit = get_first_text(subject.iter_organizational_unit());
        let role = [Role::Site, Role::Operator, Role::Node, Role::Enrolment, Role::Monitor, Role::Viewer]
            .into_iter()
            .find(|role| Some(role.as_str()) == unit)
            .ok_or_else(|| to_error(&"the subject's OU is not a role"))?;
        let name = get_first_text(subject.iter_common_name()).ok_or_else(|| to_error(&"the subject has no CN"))?;
        let alternative_names = certificate.subject_alternative_name().map_err(|error| to_error(&error))?;
        let hosts = alternative_names.iter().flat_map(|names| &names.value.general_names).filter_map(format_host);
        let convert_time = |time: x509_parser::time::ASN1Time| {
            Timestamp::from_second(time.timestamp()).map_err(|error| to_error(&error))
        };
        Ok(Self {
            identity: Identity::new(role, name),
            key_hash: *blake3::hash(certificate.public_key().raw).as_bytes(),
            not_before: convert_time(certificate.validity().not_before)?,
            not_after: convert_time(certificate.validity().not_after)?,
            hosts: hosts.collect(),
            public_key_der: certificate.public_key().raw.to_vec(),
        })
    }

    /// The time from issue to expiry.
    pub fn get_lifetime(&self) -> std::time::Duration {
        (self.not_after.duration_since(self.not_before) - CLOCK_SKEW_ALLOWANCE).unsigned_abs()
    }

    /// Renewal is due after a third of the lifetime, so a holder may be offline for the other two thirds.
    pub fn get_renewal_time(&self) -> Timestamp {
        self.not_after - self.get_lifetime() * 2 / 3
    }

    pub fn is_valid_now(&self) -> bool {
        (convert_to_ms(self.not_before)..=convert_to_ms(self.not_after)).contains(&get_now_ms())
    }

    /// Also true for a certificate that is not valid yet, because a wrong clock signed it.
    pub fn is_renewal_due(&self) -> bool {
        !self.is_valid_now() || convert_to_ms(self.get_renewal_time()) <= get_now_ms()
    }
}

pub(super) fn decode_certificate(pem: &str) -> Result<CertificateDer<'static>, PkiError> {
    CertificateDer::from_pem_slice(pem.as_bytes()).map_err(|error| PkiError::from_cause("PEM certificate", error))
}

fn get_first_text<'a>(mut attributes: impl Iterator<Item = &'a AttributeTypeAndValue<'a>>) -> Option<&'a str> {
    attributes.next()?.as_str().ok()
}

fn format_host(name: &GeneralName) -> Option<String> {
    match *name {
        GeneralName::DNSName(host) if host != NODE_SERVER_NAME => Some(host.to_owned()),
        GeneralName::IPAddress(octets) => <[u8; 4]>::try_from(octets)
            .map(IpAddr::from)
            .or_else(|_| <[u8; 16]>::try_from(octets).map(IpAddr::from))
            .ok()
            .map(|address| address.to_string()),
        _ => None,
    }
}
