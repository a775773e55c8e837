//! The checks of a server's certificate for which libpq accepts more than rustls: X.509 version 1, which the commands
//! of PostgreSQL's manual write, and a host name in the common name.

use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, Error};
use x509_parser::prelude::{ASN1Time, FromDer, GeneralName, X509Certificate};

pub(super) fn parse_certificate<'a>(bytes: &'a CertificateDer) -> Result<X509Certificate<'a>, Error> {
    Ok(X509Certificate::from_der(bytes).map_err(|_| CertificateError::BadEncoding)?.1)
}

/// Verifies that a chain of `intermediates` leads from `certificate` to one of `roots`. An authority with name
/// constraints is refused, since they are not evaluated.
pub(super) fn verify_issuers(
    certificate: &X509Certificate,
    intermediates: &[CertificateDer],
    roots: &[CertificateDer],
    now: UnixTime,
) -> Result<(), Error> {
    let now = ASN1Time::from_timestamp(now.as_secs() as i64).map_err(|_| Error::FailedToGetCurrentTime)?;
    let mut subject = certificate.clone();
    for depth in 0..=intermediates.len() {
        if !subject.validity().is_valid_at(now) {
            return Err(CertificateError::Expired.into());
        }
        let is_issuer = |issuer: &X509Certificate| {
            issuer.subject() == subject.issuer()
                && matches!(issuer.name_constraints(), Ok(None))
                && subject.verify_signature(Some(issuer.public_key())).is_ok()
        };
        if roots.iter().flat_map(parse_certificate).any(|root| is_issuer(&root)) {
            return Ok(());
        }
        let may_issue = |issuer: &X509Certificate| {
            matches!(issuer.basic_constraints(), Ok(Some(extension))
                if extension.value.ca && extension.value.path_len_constraint.is_none_or(|max| depth <= max as usize))
        };
        let issuer = intermediates.iter().flat_map(parse_certificate).filter(may_issue).find(is_issuer);
        subject = issuer.ok_or(CertificateError::UnknownIssuer)?;
    }
    Err(CertificateError::UnknownIssuer.into())
}

/// The common name counts unless the certificate has an alternative name of the kind of `host`.
pub(super) fn verify_host(certificate: &X509Certificate, host: &ServerName) -> Result<(), Error> {
    let extension = certificate.subject_alternative_name().map_err(|_| CertificateError::BadEncoding)?;
    let (mut names, mut has_alternative_name) = (Vec::<String>::new(), false);
    let is_address = matches!(host, ServerName::IpAddress(_));
    for name in extension.iter().flat_map(|extension| &extension.value.general_names) {
        match *name {
            GeneralName::DNSName(name) => names.push(name.into()),
            GeneralName::IPAddress(bytes) => {
                let address = <[u8; 4]>::try_from(bytes).map(std::net::IpAddr::from);
                names.extend(address.or(<[u8; 16]>::try_from(bytes).map(Into::into)).iter().map(ToString::to_string));
            }
            _ => continue,
        }
        has_alternative_name |= is_address == matches!(name, GeneralName::IPAddress(_));
    }
    if !has_alternative_name {
        names.extend(certificate.subject().iter_common_name().next().and_then(|name| Some(name.as_str().ok()?.into())));
    }
    let text = host.to_str();
    let wildcard = text.split_once('.').filter(|_| !is_address).map(|(_, domain)| format!("*.{domain}"));
    let is_match =
        |name: &String| [&*text].into_iter().chain(wildcard.as_deref()).any(|text| name.eq_ignore_ascii_case(text));
    if names.iter().any(is_match) {
        return Ok(());
    }
    Err(CertificateError::NotValidForNameContext { expected: host.to_owned(), presented: names }.into())
}
