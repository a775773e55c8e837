//! Renewals across rotations and wrong clocks, and the listening socket.

use std::net::Ipv4Addr;

use pessimist_protocol::pki::{
    Authority, CertificateInfo, Credentials, DEFAULT_CERTIFICATE_LIFETIME, Generation, Identity, Role, Root,
};
use pessimist_protocol::runtime::{get_system_time_ms, set_cluster_time};
use pessimist_protocol::tls::bind_listener;
use tempfile::TempDir;

fn issue_node(authority: &Authority, directory: &TempDir) -> Credentials {
    let identity = Identity::new(Role::Node, "a");
    authority.issue_credentials(directory.path(), &identity, &[], DEFAULT_CERTIFICATE_LIFETIME).unwrap()
}

/// Returns another successor of `authority`, from the root that `create_holder` saved in `directory`.
fn create_successor(authority: &Authority, directory: &TempDir) -> Authority {
    authority.generate_successor(&directory.path().join("root")).unwrap().1
}

fn create_holder() -> (TempDir, Authority, Credentials) {
    let (directory, (root, authority)) = (TempDir::new().unwrap(), Root::generate_cluster().unwrap());
    root.save_files(&directory.path().join("root")).unwrap();
    let identity = Identity::new(Role::Site, "north");
    let credentials = authority.issue_credentials(directory.path(), &identity, &[], DEFAULT_CERTIFICATE_LIFETIME);
    (directory, authority, credentials.unwrap())
}

#[test]
fn renewal_switches_only_to_a_successor_and_keeps_the_cluster_id() {
    let (directory, first, credentials) = create_holder();
    let cluster_id = credentials.compute_cluster_id();
    let second = create_successor(&first, &directory);
    let [third, sibling] = [(); 2].map(|()| create_successor(&second, &directory));
    let unrelated = Root::generate_cluster().unwrap().0.rotate_authority().unwrap();
    for (authority, expected) in
        [(&unrelated, false), (&third, true), (&third, true), (&second, false), (&sibling, false)]
    {
        let renewal = authority.renew_certificate(&credentials.get_certificate_info()).unwrap();
        assert_eq!(credentials.install_certificate(&renewal).is_ok(), expected);
        assert_eq!(Credentials::load_directory(directory.path()).unwrap().compute_cluster_id(), cluster_id);
    }
}

#[test]
fn holder_of_the_authoritys_key_cannot_appoint_a_successor() {
    let (directory, stolen, credentials) = create_holder();
    let (_, forged) = Root::generate_after(Some(&stolen), Generation { epoch: 9, rotation: 9 }, None).unwrap();
    let renew_certificate = |authority: &Authority| {
        credentials.install_certificate(&authority.renew_certificate(&credentials.get_certificate_info()).unwrap())
    };
    renew_certificate(&forged).unwrap_err();
    renew_certificate(&create_successor(&stolen, &directory)).unwrap();
    renew_certificate(&stolen).unwrap_err();
}

#[test]
fn signature_names_its_generation_to_earlier_and_later_holders() {
    let (directory, first, site) = create_holder();
    let second = create_successor(&first, &directory);
    let forged = Root::generate_after(Some(&first), Generation { epoch: 9, rotation: 9 }, None).unwrap().1;
    let directories = [(); 3].map(|()| TempDir::new().unwrap());
    let nodes: Vec<_> =
        [&first, &second, &forged].into_iter().zip(&directories).map(|(a, d)| issue_node(a, d)).collect();
    for verifier in &nodes[..2] {
        let verify_signer = |signer: &Credentials, message: &[u8]| {
            let result = verifier.verify_message(message, &signer.sign_message(b"message").unwrap());
            result.ok().map(|(_, generation)| generation.rotation)
        };
        assert_eq!(Vec::from_iter(nodes.iter().map(|node| verify_signer(node, b"message"))), [Some(0), Some(1), None]);
        assert_eq!([verify_signer(&site, b"message"), verify_signer(&nodes[0], b"other")], [None, None]);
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
    let successor = create_successor(&authority, &directory);
    std::fs::remove_dir_all(directory.path()).unwrap();
    let copied =
        successor.issue_credentials(directory.path(), &running.get_identity(), &[], DEFAULT_CERTIFICATE_LIFETIME);
    running.install_certificate(&authority.renew_certificate(&running.get_certificate_info()).unwrap()).unwrap();
    let stored = Credentials::load_directory(directory.path()).unwrap();
    assert_eq!(stored.get_certificate_info().key_hash, copied.unwrap().get_certificate_info().key_hash);
}
