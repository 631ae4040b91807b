//! Where backups are kept, and how to get in.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, RetryConfig};
use serde::{Deserialize, Serialize};
use trefoil_model::{ErrorKind, Result};

use crate::folder::Folder;
use crate::settings;
use crate::store::Store;

/// How long one request to an object store is tried again. Its callers try again too.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);

/// Enough for the largest file over a slow link.
const REQUEST_TIMEOUT: &str = "5min";

/// A folder, or a prefix in a bucket.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// An absolute path, or `s3://bucket/prefix`.
    pub place: String,
    /// Settings for S3, named like its environment variables.
    pub options: Vec<(String, String)>,
}

/// The options hold secrets, so they are never printed.
impl fmt::Debug for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.place)
    }
}

impl Location {
    /// Whether an option of this name is passed to an S3 store. Those that would have a node read one of
    /// its files, or ask somebody for credentials, can only be set in the node's own environment.
    pub fn is_option(name: &str) -> bool {
        const NAMES: [&str; 10] = [
            "aws_access_key_id",
            "aws_secret_access_key",
            "aws_session_token",
            "aws_region",
            "aws_default_region",
            "aws_endpoint",
            "aws_endpoint_url",
            "aws_endpoint_url_s3",
            "aws_allow_http",
            "aws_virtual_hosted_style_request",
        ];
        NAMES.contains(&name)
    }

    /// The folder, unless it is in an object store.
    pub fn folder(&self) -> Option<PathBuf> {
        Some(PathBuf::from(&self.place)).filter(|path| path.is_absolute())
    }

    /// Fails, without quoting it, if a URL has credentials in it, as other tools take them. URLs are shown in
    /// errors and in the audit log.
    pub fn check_urls(&self) -> Result<()> {
        let has_keys = |url: &str, signs: &[char]| {
            url.split_once("://").is_some_and(|(_, rest)| {
                rest.split('/').next().is_some_and(|host| host.contains(signs))
                    || rest.split_once('?').is_some_and(|(_, query)| query.contains('='))
            })
        };
        let mut endpoints = self.options.iter().filter(|it| it.0.starts_with("aws_endpoint"));
        if has_keys(&self.place, &[':', '@']) || endpoints.any(|it| has_keys(&it.1, &['@'])) {
            return Err(ErrorKind::InvalidParameter
                .error("a URL of a store can have no credentials or settings in it")
                .with_hint(
                    "Give them as aws_access_key_id, aws_secret_access_key and aws_endpoint.",
                ));
        }
        Ok(())
    }

    /// Also returns where 0.2.0 has put this place, if that is elsewhere. It percent-encoded a prefix.
    pub(crate) fn connect(&self) -> Result<(Store, Option<Store>)> {
        self.check_urls()?;
        let invalid = |why: &dyn fmt::Display| {
            let why = self.without_secrets(&why.to_string());
            ErrorKind::InvalidParameter.error(format!("cannot use {}: {why}", self.place))
        };
        if let Some(folder) = self.folder() {
            return Ok((Store::Folder(Folder(folder)), None));
        }
        let rest = self.place.strip_prefix("s3://");
        let rest =
            rest.ok_or_else(|| invalid(&"it is no absolute path, and no s3://bucket/prefix"))?;
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let retry = RetryConfig { retry_timeout: RETRY_TIMEOUT, ..RetryConfig::default() };
        let parse = |(name, value): &(String, String)| name.parse().map(|key| (key, value.clone()));
        let given = self.options.iter().map(parse).collect::<Result<_, object_store::Error>>();
        let given = given.map_err(|error| invalid(&error))?;
        let settings = settings::combine(given, settings::of_environment());
        let settings = settings.map_err(|why| invalid(&why))?;
        let mut builder = (settings.iter())
            .fold(AmazonS3Builder::new(), |builder, (key, value)| builder.with_config(*key, value))
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), REQUEST_TIMEOUT)
            .with_bucket_name(bucket)
            .with_retry(retry);
        if let Some(endpoint) = settings::endpoint(&settings) {
            let url = url::Url::parse(endpoint).ok().filter(|url| url.scheme().starts_with("http"));
            let url = url.ok_or_else(|| invalid(&"its endpoint is no http:// or https:// URL"))?;
            // The library then puts the bucket nowhere, so the store would take the prefix for one, or use the host's.
            let style = builder.get_config_value(&AmazonS3ConfigKey::VirtualHostedStyleRequest);
            let is_by_host = style.is_some_and(|it| settings::is_true(&it));
            let host = format!("{}.", url.host_str().unwrap_or_default());
            if is_by_host && !host.starts_with(&format!("{bucket}.")) {
                return Err(invalid(&format_args!(
                    "with AWS_VIRTUAL_HOSTED_STYLE_REQUEST, the endpoint's host must begin with \"{bucket}.\""
                )));
            }
            // Whoever names such an endpoint means it.
            if url.scheme() == "http" {
                builder = builder.with_allow_http(true);
            }
        }
        // The HTTP client panics on what cannot be part of a URL or a header.
        let is_plain = |text: &str| text.bytes().all(|byte| byte.is_ascii_graphic());
        let is_name =
            |text: &str| text.bytes().all(|it| it.is_ascii_alphanumeric() || b"-._".contains(&it));
        let region = builder.get_config_value(&AmazonS3ConfigKey::Region).unwrap_or_default();
        if !is_name(bucket) || !is_name(&region) || !self.options.iter().all(|it| is_plain(&it.1)) {
            return Err(invalid(
                &"its bucket or one of its settings has a character that none may have",
            ));
        }
        let store = builder.build().map_err(|error| invalid(&error))?;
        let under = |prefix: &Path| {
            Store::Bucket(Arc::new(PrefixStore::new(store.clone(), prefix.clone())))
        };
        let parts = Vec::from_iter(prefix.split('/').filter(|it| !it.is_empty()));
        let encoded = Path::from(prefix);
        Ok(match Path::parse(parts.join("/")) {
            Ok(named) if named != encoded => (under(&named), Some(under(&encoded))),
            _ => (under(&encoded), None),
        })
    }

    /// What may be repeated of a store's error. Its answer may quote the request, with a token that only the
    /// machine's role knows, and in any encoding. So of that only the status and the error's code are kept.
    pub(crate) fn without_secrets(&self, error: &str) -> String {
        const SECRETS: [&str; 3] =
            ["aws_access_key_id", "aws_secret_access_key", "aws_session_token"];
        let after = |sign: &str| error.find(sign).map(|at| at + sign.len());
        let status = after("status code: ").and_then(|at| Some(at + error[at..].find(':')?));
        let ends = [status, after("error response"), error.find('<')];
        let (said, answer) =
            error.split_at(ends.into_iter().flatten().min().unwrap_or(error.len()));
        let code = answer.split_once("<Code>").and_then(|(_, rest)| rest.split_once("</Code>"));
        let mut shown = match code {
            Some((code, _)) if code.len() < 64 && code.chars().all(char::is_alphanumeric) => {
                format!("{said}: {code}")
            }
            _ => said.to_owned(),
        };
        let given = self.options.iter().filter(|it| SECRETS.contains(&it.0.as_str()));
        let own = SECRETS.iter().filter_map(|name| std::env::var(name.to_uppercase()).ok());
        // A shorter text is no secret, and would be found inside ordinary words.
        for secret in given.map(|it| it.1.clone()).chain(own).filter(|it| it.len() > 3) {
            shown = shown.replace(&secret, "[hidden]");
        }
        shown
    }

    pub(crate) fn not_found(&self) -> trefoil_model::Error {
        let error = ErrorKind::UndefinedObject.error(format!("{} holds no backups", self.place));
        match self.folder() {
            None => error,
            Some(_) => error.with_hint(
                "`trefoil backup` prepares a folder. Nodes read and write it themselves, so each \
                 must see it under the same path: share it among them, or use an S3-compatible store.",
            ),
        }
    }
}
