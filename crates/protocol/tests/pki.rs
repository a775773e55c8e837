//! Renewals across rotations and wrong clocks, and the listening socket.

use std::net::Ipv4Addr;

use pessimist_protocol::pki::{Authority, CertificateInfo, Credentials, DEFAULT_CERTIFICATE_LIFETIME, Identity, Role};
use pessimist_protocol::runtime::{get_system_time_ms, set_cluster_time};
use pessimist_protocol::tls::bind_listener;
use tempfile::TempDir;

fn create_holder() -> (TempDir, Authority, Credentials) {
    let (directory, authority) = (TempDir::new().unwrap(), Authority::generate_self_signed().unwrap());
    let identity = Identity::new(Role::Site, "north");
    let credentials = authority.issue_credentials(directory.path(), &identity, &[], DEFAULT_CERTIFICATE_LIFETIME);
    (directory, authority, credentials.unwrap())
}

#[test]
fn renewal_switches_only_to_a_successor_and_keeps_the_cluster_id() {
    let (directory, first, credentials) = create_holder();
    let cluster_id = credentials.compute_cluster_id();
    let second = first.generate_successor().unwrap();
    let (third, sibling) = (second.generate_successor().unwrap(), second.generate_successor().unwrap());
    let unrelated = Authority::generate_self_signed().unwrap().generate_successor().unwrap();
    for (authority, expected) in
        [(&unrelated, false), (&third, true), (&third, true), (&second, false), (&sibling, false)]
    {
        let renewal = authority.renew_certificate(&credentials.get_certificate_info()).unwrap();
        assert_eq!(credentials.install_certificate(&renewal).is_ok(), expected);
        assert_eq!(Credentials::load_directory(directory.path()).unwrap().compute_cluster_id(), cluster_id);
    }
}

#[test]
fn certificate_outside_its_validity_is_due_and_its_extension_covers_both_times() {
    let (_directory, authority, credentials) = create_holder();
    let stored = credentials.get_certificate_info();
    assert!(!stored.is_renewal_due());
    for offset_days in [-400, 400] {
        set_cluster_time(get_system_time_ms().saturating_add_signed(offset_days * 86_400_000));
        let extended = CertificateInfo::from_pem(&authority.extend_certificate(&stored).unwrap()).unwrap();
        assert!(stored.is_renewal_due() && extended.is_valid_now());
        set_cluster_time(get_system_time_ms());
        assert!(extended.is_valid_now());
    }
}

#[tokio::test]
async fn unspecified_ipv6_address_also_accepts_ipv4() {
    let listener = bind_listener("[::]:0".parse().unwrap()).unwrap();
    let client = std::net::TcpStream::connect((Ipv4Addr::LOCALHOST, listener.local_addr().unwrap().port())).unwrap();
    assert_eq!(listener.accept().await.unwrap().1.port(), client.local_addr().unwrap().port());
}

#[test]
fn renewal_keeps_the_credentials_that_replaced_the_holders_own() {
    let (directory, authority, running) = create_holder();
    std::fs::remove_dir_all(directory.path()).unwrap();
    let successor = authority.generate_successor().unwrap();
    let copied =
        successor.issue_credentials(directory.path(), &running.get_identity(), &[], DEFAULT_CERTIFICATE_LIFETIME);
    running.install_certificate(&authority.renew_certificate(&running.get_certificate_info()).unwrap()).unwrap();
    let stored = Credentials::load_directory(directory.path()).unwrap();
    assert_eq!(stored.get_certificate_info().key_hash, copied.unwrap().get_certificate_info().key_hash);
}
