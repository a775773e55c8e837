//! The page frame and the elements that all pages share.

use maud::{DOCTYPE, Markup, PreEscaped, Render, html};

/// Returns a complete document. The browser reloads it every `refresh_seconds`, if given.
pub fn render_page(title: &str, refresh_seconds: Option<u32>, content: Markup) -> String {
    let document = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy"
                    content="default-src 'none'; style-src 'unsafe-inline'; img-src data:";
                @if let Some(seconds) = refresh_seconds { meta http-equiv="refresh" content=(seconds); }
                link rel="icon" href="data:,";
                title { (title) }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body { h1 { (title) } (content) }
        }
    };
    document.into_string()
}

pub fn render_figure(label: &str, value: impl Render, caption: impl Render) -> Markup {
    html! { .figure { span { (label) } b { (value) } span { (caption) } } }
}

pub fn render_table(headings: &[&str], rows: Markup) -> Markup {
    html! { table { thead { tr { @for heading in headings { th { (heading) } } } } tbody { (rows) } } }
}
