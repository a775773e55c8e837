//! The URL of an archive.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;

use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig};
use reqwest::Url;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// The only source of credentials. The library's default would ask a cloud's metadata service for missing ones.
const CREDENTIAL_VARIABLES: [&str; 3] = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"];
const FORMS: &str = "s3://BUCKET/PREFIX?endpoint=URL&region=REGION or file:///DIRECTORY";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Location(Url);

impl FromStr for Location {
    type Err = String;

    fn from_str(text: &str) -> std::result::Result<Self, String> {
        let describe_error = |cause: &str| format!("invalid archive URL: {cause}; the forms are {FORMS}");
        let mut url = Url::parse(text).map_err(|error| describe_error(&error.to_string()))?;
        let has_credentials = |url: &Url| !url.username().is_empty() || url.password().is_some();
        let is_endpoint =
            |text: &str| Url::parse(text).is_ok_and(|url| url.scheme().starts_with("http") && !has_credentials(&url));
        let cause = match url.scheme() {
            _ if has_credentials(&url) => "it has credentials, which belong in the environment",
            _ if url.fragment().is_some() => "write # as %23",
            "file" if !text.starts_with("file:///") || url.query().is_some() => "the path must be absolute",
            "s3" if url.host_str().is_none_or(str::is_empty) => "it names no bucket",
            "s3" if url.port().is_some() => "a server's address belongs in `endpoint`",
            "s3" if url.query_pairs().any(|(name, _)| name != "endpoint" && name != "region") => {
                "a parameter is neither `endpoint` nor `region`"
            }
            "s3" if url.query_pairs().any(|(name, value)| name == "endpoint" && !is_endpoint(&value)) => {
                "`endpoint` must be an http:// or https:// URL without credentials"
            }
            "file" | "s3" => {
                let path = url.path().trim_end_matches('/').to_owned();
                Path::from_url_path(&path).map_err(|error| describe_error(&error.to_string()))?;
                url.set_path(&path);
                return Ok(Self(url));
            }
            _ => "its scheme is unknown",
        };
        Err(describe_error(cause))
    }
}

impl TryFrom<String> for Location {
    type Error = String;

    fn try_from(text: String) -> std::result::Result<Self, String> {
        text.parse()
    }
}

impl From<Location> for String {
    fn from(location: Location) -> Self {
        location.0.into()
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

fn read_variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

impl Location {
    pub(crate) fn find_directory(&self) -> Option<PathBuf> {
        self.0.to_file_path().ok().filter(|_| self.0.scheme() == "file")
    }

    /// Creates the client of the location's backend, and resolves its path if it is a directory. This can block.
    pub(crate) fn open_backend(&self) -> Result<(Arc<dyn ObjectStore>, Option<PathBuf>)> {
        if let Some(path) = self.find_directory() {
            let root = path.canonicalize().ok().filter(|root| root.is_dir());
            let root = root.ok_or_else(|| Error::Unavailable(format!("{} is no directory", path.display())))?;
            let backend =
                LocalFileSystem::new_with_prefix(&root).map_err(|error| Error::Unavailable(error.to_string()))?;
            return Ok((Arc::new(backend.with_fsync(true)), Some(root)));
        }
        let [Some(key_id), Some(secret), token] = CREDENTIAL_VARIABLES.map(read_variable) else {
            let [key_id, secret, _] = CREDENTIAL_VARIABLES;
            return Err(Error::Unavailable(format!("the environment lacks {key_id} or {secret}")));
        };
        let find_setting = |parameter: &str, variable: &str| {
            let value = self.0.query_pairs().find(|(name, _)| name == parameter).map(|(_, value)| value.into_owned());
            value.or_else(|| read_variable(variable))
        };
        // `install_default` fails only if the process already has a crypto provider.
        #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds far faster than aws-lc")]
        rustls::crypto::ring::default_provider().install_default().ok();
        // `Store` has the timeouts, and its callers the retries.
        let mut builder = AmazonS3Builder::new()
            .with_client_options(ClientOptions::new().with_allow_http(true).with_timeout_disabled())
            .with_retry(RetryConfig { max_retries: 2, ..RetryConfig::default() })
            .with_bucket_name(self.0.host_str().expect("the URL was validated"))
            .with_access_key_id(key_id)
            .with_secret_access_key(secret);
        let settings = [
            (token, AmazonS3Builder::with_token as fn(_, String) -> _),
            (find_setting("endpoint", "AWS_ENDPOINT_URL"), AmazonS3Builder::with_endpoint),
            (find_setting("region", "AWS_REGION"), AmazonS3Builder::with_region),
        ];
        for (value, apply_setting) in settings {
            builder = value.into_iter().fold(builder, apply_setting);
        }
        let backend = builder.build().map_err(|error| Error::Unavailable(error.to_string()))?;
        let prefix = Path::from_url_path(self.0.path()).expect("the URL was validated");
        Ok((Arc::new(PrefixStore::new(backend, prefix)), None))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn invalid_urls_are_refused_with_their_cause() {
        let cases = [
            ("/mnt/archive", "relative URL"),
            ("file://mnt/archive", "must be absolute"),
            ("file:archive", "must be absolute"),
            ("https://host/bucket", "scheme is unknown"),
            ("s3:///prefix", "no bucket"),
            ("s3://host:9000/bucket", "belongs in `endpoint`"),
            ("s3://key:secret@bucket", "has credentials"),
            ("s3://bucket?endpoint=host:9000", "must be an http"),
            ("s3://bucket?secret=1", "neither `endpoint` nor `region`"),
        ];
        for (url, expected) in cases {
            let error = url.parse::<Location>().unwrap_err();
            assert!(error.contains(expected), "{url}: {error}");
        }
    }

    #[test]
    fn trailing_slash_names_the_same_archive() {
        for url in ["file:///mnt/an archive", "s3://bucket/prefix", "s3://bucket"] {
            assert_eq!(format!("{url}/").parse::<Location>().unwrap(), url.parse().unwrap());
        }
    }
}
