//! The client's application certificate, and the pinned certificate of the server.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use opcua::crypto::{CertificateStore, X509, X509Data};
use pessimist_files::{PRIVATE_MODE, PUBLIC_MODE, write_atomically};

pub const APPLICATION_NAME: &str = "Pessimist";
pub const APPLICATION_URI: &str = "urn:pessimist:control";
/// The plant's engineer has to trust each new certificate on the server, so it is not renewed automatically.
const VALIDITY_DAYS: u32 = 20 * 365;

/// Creates the client's key and certificate unless they exist, and returns the certificate's path. The library's own
/// function writes a world-readable key and a certificate that expires after a year.
pub fn create_client_certificate(pki_directory: &Path) -> anyhow::Result<PathBuf> {
    let store = CertificateStore::new(pki_directory);
    // The agent and `control` share the directory, and one's key must not end up beside the other's certificate.
    std::fs::create_dir_all(pki_directory)?;
    let lock = std::fs::File::open(pki_directory)?;
    lock.lock().with_context(|| format!("cannot lock {}", pki_directory.display()))?;
    if !store.own_certificate_path().exists() {
        let (certificate, key) = X509::cert_and_pkey(&X509Data {
            key_size: 2048,
            common_name: APPLICATION_NAME.into(),
            organization: APPLICATION_NAME.into(),
            organizational_unit: String::new(),
            country: String::new(),
            state: String::new(),
            alt_host_names: X509Data::alt_host_names(APPLICATION_URI, None, false, true, false),
            certificate_duration_days: VALIDITY_DAYS,
        })
        .map_err(anyhow::Error::msg)?;
        let key_pem = key.to_der()?.to_pem("PRIVATE KEY", Default::default())?;
        for (path, contents, mode) in [
            (store.own_private_key_path(), key_pem.as_bytes(), PRIVATE_MODE),
            (store.own_certificate_path(), &certificate.to_der()?, PUBLIC_MODE),
        ] {
            std::fs::create_dir_all(path.parent().unwrap_or(pki_directory))?;
            write_atomically(&path, contents, mode)?;
        }
    }
    Ok(store.own_certificate_path())
}

/// Stores `certificate` where the library looks for it. Its own copy ignores a failed write, and is never repaired.
pub fn trust_server_certificate(pki_directory: &Path, certificate: &X509) -> anyhow::Result<()> {
    let directory = CertificateStore::new(pki_directory).trusted_certs_dir();
    let (path, contents) = (directory.join(CertificateStore::cert_file_name(certificate)), certificate.to_der()?);
    if !std::fs::read(&path).is_ok_and(|stored| stored == contents) {
        std::fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        write_atomically(&path, &contents, PUBLIC_MODE)?;
    }
    Ok(())
}

pub fn read_server_certificate(path: &Path) -> anyhow::Result<X509> {
    CertificateStore::read_cert(path).map_err(|cause| anyhow!(cause))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_first_starts_get_one_certificate() {
        let (directory, barrier) = (tempfile::tempdir().unwrap(), std::sync::Barrier::new(3));
        let read_certificate = || {
            barrier.wait();
            std::fs::read(create_client_certificate(directory.path()).unwrap()).unwrap()
        };
        let certificates = std::thread::scope(|scope| {
            [(); 3].map(|()| scope.spawn(read_certificate)).map(|thread| thread.join().unwrap())
        });
        assert!(certificates.iter().all(|certificate| *certificate == certificates[0]));
    }
}
