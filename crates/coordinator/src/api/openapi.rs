//! The parts of the OpenAPI description that no single handler owns.

use pessimist_ledger::MergedUpload;
use pessimist_protocol::wire::{ApiError, REVISION_HEADER, TaskQuery};
use serde_json::json;
use utoipa::{IntoParams, OpenApi};

use super::task_routing::is_cluster_path;

/// Raw bytes.
#[derive(utoipa::ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "only the schema is used")]
pub struct Binary(Vec<u8>);

#[derive(OpenApi)]
#[openapi(
    info(title = "Pessimist coordinator API", description = include_str!("overview.md")),
    components(schemas(ApiError, MergedUpload)),
    tags(
        (name = "any", description = "Any certificate of the cluster."),
        (name = "site", description = "A site's certificate. A `{site}` in the path must be the site that it names."),
        (name = "operator", description = "An operator's certificate."),
        (name = "viewer", description = "A viewer's certificate."),
        (name = "monitor", description = "A monitoring system's certificate."),
        (name = "node", description = "A replica's or worker's certificate."),
        (name = "enrolment", description = "The certificate inside an enrolment token."),
    ),
)]
struct BaseDocument;

pub fn create_base_document() -> utoipa::openapi::OpenApi {
    BaseDocument::openapi()
}

/// Adds mutual TLS and the error response to every operation, the task to an administrator's calls, the revision to
/// the changes among them, and the viewer role to the reads.
pub fn complete_document(document: utoipa::openapi::OpenApi) -> String {
    let mut document = serde_json::to_value(document).expect("the description serializes");
    document["components"]["securitySchemes"] = json!({"certificate": {"type": "mutualTLS"}});
    document["security"] = json!([{"certificate": []}]);
    let error_response = json!({
        "description": "An error. `ErrorCode` gives the HTTP status of each code.",
        "content": {"application/json": {"schema": {"$ref": "#/components/schemas/ApiError"}}},
    });
    let paths = document["paths"].as_object_mut().into_iter().flatten();
    let revision_parameter = json!({
        "name": REVISION_HEADER, "in": "header", "required": false, "schema": {"type": "string"},
        "description": "The `revision` of `GET /v1/status`, read before the first attempt and sent with each one.",
    });
    let task_parameters = serde_json::to_value(TaskQuery::into_params(|| None)).expect("a parameter serializes");
    let operations =
        paths.flat_map(|(path, item)| item.as_object_mut().into_iter().flatten().map(move |entry| (path, entry)));
    for (path, (method, operation)) in operations {
        if !is_cluster_path(path) && operation["tags"].as_array().is_some_and(|tags| tags.contains(&json!("operator")))
        {
            let parameters = operation["parameters"].as_array().into_iter().flatten();
            operation["parameters"] = parameters.chain([&task_parameters[0]]).cloned().collect();
        }
        if method != "get" && operation["tags"] == json!(["operator"]) {
            let parameters = operation["parameters"].as_array().into_iter().flatten();
            operation["parameters"] = parameters.chain([&revision_parameter]).cloned().collect();
        }
        if let Some(tags) =
            operation["tags"].as_array_mut().filter(|tags| method == "get" && tags.contains(&json!("operator")))
        {
            tags.push(json!("viewer"));
        }
        operation["responses"]["default"] = error_response.clone();
    }
    format!("{document:#}\n")
}
