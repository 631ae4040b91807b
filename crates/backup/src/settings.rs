//! Which S3 settings apply: those that the user gave, and what a process's environment may add to them.
//!
//! An endpoint, a set of keys and a region each come whole from one of the two. A process's own keys, and its
//! other settings for its own store, go to no other store.

use object_store::ClientConfigKey;
use object_store::aws::AmazonS3ConfigKey as Key;

pub(crate) type Settings = Vec<(Key, String)>;

/// The settings in this process's environment.
pub(crate) fn of_environment() -> Settings {
    let setting = |(name, value): (std::ffi::OsString, std::ffi::OsString)| {
        let name = name.to_str().filter(|name| name.starts_with("AWS_") && !value.is_empty())?;
        Some((name.to_ascii_lowercase().parse().ok()?, value.into_string().ok()?))
    };
    std::env::vars_os().filter_map(setting).collect()
}

/// The store that these settings name, unless it is Amazon's.
pub(crate) fn endpoint(settings: &Settings) -> Option<&str> {
    let value = |key| settings.iter().rfind(|it| it.0 == key);
    Some(value(Key::S3Endpoint).or(value(Key::Endpoint))?.1.trim_end_matches('/'))
}

/// Whether the library reads a value as true.
pub(crate) fn is_true(value: &str) -> bool {
    ["1", "true", "on", "yes", "y"].iter().any(|it| value.eq_ignore_ascii_case(it))
}

fn is_credential(key: &Key) -> bool {
    matches!(key, Key::AccessKeyId | Key::SecretAccessKey | Key::Token | Key::SkipSignature)
}

fn is_endpoint(key: &Key) -> bool {
    matches!(key, Key::Endpoint | Key::S3Endpoint)
}

fn is_region(key: &Key) -> bool {
    matches!(key, Key::Region | Key::DefaultRegion)
}

/// The settings to apply in order, or why there are none.
pub(crate) fn combine(given: Settings, mut own: Settings) -> Result<Settings, &'static str> {
    let gives = |kind: fn(&Key) -> bool| given.iter().any(|it| kind(&it.0));
    let gives_keys = gives(|it| *it == Key::AccessKeyId) && gives(|it| *it == Key::SecretAccessKey);
    if gives(is_credential) && !gives_keys {
        return Err("give both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or no key or token");
    }
    let mut urls = given.iter().filter(|it| it.0 == Key::Endpoint).map(|it| &it.1);
    if urls.next().is_some_and(|first| urls.any(|url| url != first)) {
        return Err("AWS_ENDPOINT and AWS_ENDPOINT_URL name different stores; give only one");
    }
    if gives(is_endpoint) && endpoint(&given) != endpoint(&own) {
        if !gives_keys {
            return Err("a node's own keys are only for the store in its own AWS_ENDPOINT_URL; \
                        give AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY with this endpoint");
        }
        // A proxy and the like belong to the machine, and not to the store.
        own.retain(|(key, _)| is_region(key) || matches!(key, Key::Client(_)));
        own.retain(|(key, _)| *key != Key::Client(ClientConfigKey::AllowInvalidCertificates));
    }
    let kinds: [fn(&Key) -> bool; 3] = [is_credential, is_endpoint, is_region];
    own.retain(|(key, _)| !kinds.iter().any(|&kind| kind(key) && gives(kind)));
    Ok([own, given].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Settings {
        let pairs = text.split_whitespace().map(|it| it.split_once('=').unwrap());
        pairs.map(|(name, value)| (format!("aws_{name}").parse().unwrap(), value.into())).collect()
    }

    #[test]
    fn a_process_adds_only_what_the_user_left_open() {
        const KEYS: &str = "access_key_id=k secret_access_key=s";
        const OWN_KEYS: &str = "access_key_id=nk secret_access_key=ns session_token=nt";
        const OWN_REST: &str =
            "region=r virtual_hosted_style_request=true allow_invalid_certificates=true";
        let own = format!("endpoint_url_s3=own {OWN_KEYS} {OWN_REST}");
        for (given, added) in [
            (String::new(), Some(own.clone())),
            (KEYS.into(), Some(format!("endpoint_url_s3=own {OWN_REST}"))),
            ("endpoint=own/".into(), Some(format!("{OWN_KEYS} {OWN_REST}"))),
            (format!("{KEYS} endpoint=other"), Some("region=r".into())),
            (format!("{KEYS} endpoint=other default_region=d"), Some(String::new())),
            (format!("{KEYS} endpoint=own endpoint_url_s3=other"), Some("region=r".into())),
            (format!("{KEYS} endpoint=own endpoint_url=other"), None),
            ("endpoint=other".into(), None),
            ("access_key_id=k".into(), None),
            ("session_token=t".into(), None),
        ] {
            let expected = added.map(|added| parse(&format!("{added} {given}")));
            assert_eq!(combine(parse(&given), parse(&own)).ok(), expected, "{given}");
        }
    }
}
