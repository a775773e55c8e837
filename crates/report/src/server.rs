//! Serves pages under `/{secret}/`. The secret keeps other local users and other websites from reading them.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::{Html, Redirect};
use axum::routing::{MethodRouter, get};
use maud::html;
use pessimist_protocol::Client;
use pessimist_protocol::wire::PageQuery;
use pessimist_site_store::SiteConfig;

use crate::cluster::{Listing, TaskDashboards};
use crate::page::{render_page, render_sentence};
use crate::plant::render_plant_document;

/// The time after which a plant's page reloads. It is long, since each request imports the plant's log.
const PLANT_REFRESH_INTERVAL: Duration = Duration::from_secs(60);

type Response = (StatusCode, Html<String>);

pub fn create_dashboard_router(client: Client, secret: &str) -> Router {
    let handler = get(serve_cluster_page).with_state(Arc::new(TaskDashboards::new(client, format!("/{secret}/"))));
    create_router(secret, handler.clone()).route(&format!("/{secret}/{{*path}}"), handler)
}

pub fn create_plant_router(config: SiteConfig, secret: &str) -> Router {
    create_router(secret, get(serve_plant_page).with_state(config))
}

fn create_router(secret: &str, root_handler: MethodRouter) -> Router {
    let root = format!("/{secret}/");
    let message = "the URL changes at each start of `pessimist dashboard`; open the one that it printed";
    Router::new()
        .route(&root, root_handler)
        .route(&format!("/{secret}"), get(Redirect::to(&root)))
        .fallback(async move || render_error(StatusCode::NOT_FOUND, "Page not found", message))
}

fn render_error(status: StatusCode, title: &str, message: &str) -> Response {
    (status, Html(render_page(title, html! {}, None, html! { section { (render_sentence(message)) } })))
}

async fn serve_cluster_page(
    State(dashboard): State<Arc<TaskDashboards>>,
    path: Result<Option<Path<String>>, PathRejection>,
    query: Result<Query<PageQuery>, QueryRejection>,
    listing: Result<Query<Listing>, QueryRejection>,
) -> Response {
    let (status, document) = match (path, query, listing) {
        (Ok(path), Ok(query), Ok(Query(listing))) => {
            dashboard.render_path(&path.map(|path| path.0).unwrap_or_default(), query.from, listing).await
        }
        _ => dashboard.default.render_missing_page("the URL is malformed"),
    };
    (status, Html(document))
}

async fn serve_plant_page(State(config): State<SiteConfig>) -> Response {
    let render_document = move || render_plant_document(&config, Some(PLANT_REFRESH_INTERVAL));
    match tokio::task::spawn_blocking(render_document).await.map_err(Into::into).flatten() {
        Ok(document) => (StatusCode::OK, Html(document)),
        Err(error) => {
            render_error(StatusCode::INTERNAL_SERVER_ERROR, "Cannot read the plant's files", &format!("{error:#}"))
        }
    }
}
