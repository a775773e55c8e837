//! Keeps docs/openapi.json equal to the routes. Set UPDATE_OPENAPI=1 to rewrite it.

use pessimist_coordinator::generate_openapi_json;

#[test]
fn published_description_is_current() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");
    if std::env::var_os("UPDATE_OPENAPI").is_some() {
        std::fs::write(path, generate_openapi_json()).unwrap();
    }
    assert!(
        std::fs::read_to_string(path).unwrap() == generate_openapi_json(),
        "docs/openapi.json is outdated; run: UPDATE_OPENAPI=1 cargo test -p pessimist-coordinator --test openapi"
    );
}

#[test]
fn every_schema_reference_resolves() {
    let text = generate_openapi_json();
    let document: serde_json::Value = serde_json::from_str(&text).unwrap();
    let names: Vec<&str> =
        text.split("#/components/schemas/").skip(1).filter_map(|rest| rest.split('"').next()).collect();
    assert!(names.contains(&"Upload"));
    for name in names {
        assert!(document["components"]["schemas"][name].is_object(), "the schema {name} is not defined");
    }
}
