//! The lists in a credentials directory.

use pessimist_protocol::pki::{Credentials, DEFAULT_CERTIFICATE_LIFETIME, Identity, Role, Root};

#[test]
fn list_whose_write_failed_applies_at_once_and_is_stored_by_the_next_update() {
    let root = tempfile::tempdir().unwrap();
    let [directory, hidden_directory] = ["credentials", "hidden"].map(|name| root.path().join(name));
    let (authority, identity) = (Root::generate_cluster().unwrap().1, Identity::new(Role::Site, "north"));
    let credentials = authority.issue_credentials(&directory, &identity, &[], DEFAULT_CERTIFICATE_LIFETIME).unwrap();
    let (addresses, node) = (["d:7000".to_owned()], Identity::new(Role::Node, "a"));
    let update_lists =
        || [credentials.set_replica_addresses(&addresses), credentials.add_revoked_identities(vec![node.to_string()])];

    std::fs::rename(&directory, &hidden_directory).unwrap();
    assert!(update_lists().iter().all(Result::is_err));
    assert!(credentials.get_replica_addresses() == addresses && credentials.is_revoked(&node));
    std::fs::rename(&hidden_directory, &directory).unwrap();
    assert!(update_lists().iter().all(Result::is_ok));
    let stored = Credentials::load_directory(&directory).unwrap();
    assert!(stored.get_replica_addresses() == addresses && stored.is_revoked(&node));
}
