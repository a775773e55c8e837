//! The login in a source's URL. General URL parsers refuse libpq's lists of hosts and its empty host.

use percent_encoding::percent_decode_str;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Scheme {
    Postgres,
    OpcUa,
}

/// Has no `Debug`, which would print `password`.
#[derive(Clone)]
pub(crate) struct SourceUrl {
    pub scheme: Scheme,
    /// Without the login and the parameters.
    pub address: String,
    pub user: Option<String>,
    pub password: Option<String>,
    /// Each is `key=value`, still percent-encoded.
    parameters: Vec<String>,
}

/// Returns whether an argument that may also be a path is a URL.
pub fn is_source_url(text: &str) -> bool {
    text.contains("://")
}

fn decode_text(text: &str) -> String {
    percent_decode_str(text).decode_utf8_lossy().into_owned()
}

impl SourceUrl {
    /// The error does not quote `text`.
    pub fn parse_text(text: &str) -> Result<Self, &'static str> {
        let (scheme_name, rest) = text.split_once("://").unwrap_or_default();
        let scheme = match scheme_name {
            "postgresql" | "postgres" => Scheme::Postgres,
            "opc.tcp" => Scheme::OpcUa,
            _ => return Err("the URL must start with postgresql:// or opc.tcp://; use `command` for other sources"),
        };
        // A password often holds an unencoded `@`, `/` or `?`, so the login ends at the last `@` before any parameter.
        let is_parameter_list = |&(index, _): &(usize, &str)| {
            let key = rest[index + 1..].split_once('=').map_or("", |(key, _)| key);
            !key.is_empty() && key.bytes().all(|byte| byte.is_ascii_lowercase() || byte == b'_')
        };
        let (location, parameters) = match rest.match_indices('?').find(is_parameter_list) {
            Some((index, _)) => (&rest[..index], rest[index + 1..].split('&').map(String::from).collect()),
            None => (rest, Vec::new()),
        };
        let (login, host) = location.rsplit_once('@').unwrap_or(("", location));
        let (user, password) = login.split_once(':').map_or((login, None), |(user, password)| (user, Some(password)));
        let mut url = Self {
            scheme,
            address: format!("{scheme_name}://{host}"),
            user: (!user.is_empty()).then(|| decode_text(user)),
            password: password.map(decode_text),
            parameters,
        };
        url.password = url.take_parameter("password").or(url.password);
        Ok(url)
    }

    pub fn take_parameter(&mut self, key: &str) -> Option<String> {
        let index = self.parameters.iter().position(|parameter| parameter.split('=').next() == Some(key))?;
        Some(decode_text(self.parameters.remove(index).split_once('=')?.1))
    }

    /// Returns `address`, followed by whatever else selects PostgreSQL's server, database or schema.
    pub fn format_location(&self) -> String {
        const LOCATION_KEYS: [&str; 5] = ["host", "hostaddr", "port", "dbname", "options"];
        let mut url = self.clone();
        let mut parts: Vec<_> =
            LOCATION_KEYS.iter().filter_map(|key| Some(format!("{key}={}", url.take_parameter(key)?))).collect();
        let has_path = self.address.splitn(4, '/').nth(3).is_some_and(|path| !path.is_empty());
        // The default database has the user's name.
        if self.scheme == Scheme::Postgres && !has_path && !parts.iter().any(|part| part.starts_with("dbname=")) {
            parts.extend(url.take_parameter("user").or(url.user));
        }
        parts.insert(0, url.address);
        parts.join("\0")
    }

    pub fn format_without_password(&self) -> String {
        let encode_user = |user| percent_encoding::utf8_percent_encode(user, USER_ESCAPES);
        let login = self.user.as_deref().map_or(String::new(), |user| format!("{}@", encode_user(user)));
        let separator = if self.parameters.is_empty() { "" } else { "?" };
        format!("{}{separator}{}", self.address.replacen("://", &format!("://{login}"), 1), self.parameters.join("&"))
    }
}

const USER_ESCAPES: &percent_encoding::AsciiSet =
    &percent_encoding::NON_ALPHANUMERIC.remove(b'_').remove(b'-').remove(b'.');

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn location_differs_for_another_database_but_not_for_another_login() {
        let format_location = |text| SourceUrl::parse_text(&format!("postgresql://{text}")).unwrap().format_location();
        for (first, second, is_same) in [
            ("a@host?dbname=north", "a@host?dbname=south", false),
            ("/db?host=north", "/db?host=south", false),
            ("host/db?port=1", "host/db?port=2", false),
            ("host/db?options=-csearch_path%3Dnorth", "host/db?options=-csearch_path%3Dsouth", false),
            ("north@host/", "south@host/", false),
            ("host?user=north", "host?user=south", false),
            ("a:x@host/db", "b:y@host/db?sslmode=require&connect_timeout=5", true),
            ("a@host?dbname=db&port=1", "b@host?port=1&dbname=db", true),
        ] {
            assert_eq!(format_location(first) == format_location(second), is_same, "{first} and {second}");
        }
    }

    #[test]
    fn password_is_separated_in_each_spelling() {
        for (text, expected_url, expected_password) in [
            ("postgresql://reader@host/plant", "postgresql://reader@host/plant", None),
            ("postgres://a%40b:p%3Ass@host:1,other:2/db", "postgres://a%40b@host:1,other:2/db", Some("p:ss")),
            (
                "postgresql://a:p@s/s?w#@host/db?sslmode=require",
                "postgresql://a@host/db?sslmode=require",
                Some("p@s/s?w#"),
            ),
            ("postgresql:///db?host=/run&password=a@b&user=c", "postgresql:///db?host=/run&user=c", Some("a@b")),
            ("opc.tcp://a:b@plc:4840/path", "opc.tcp://a@plc:4840/path", Some("b")),
        ] {
            let url = SourceUrl::parse_text(text).unwrap();
            assert_eq!((&*url.format_without_password(), url.password.as_deref()), (expected_url, expected_password));
        }
    }
}
