//! The encodings of text, by PostgreSQL's names and the web's.

use encoding_rs::{Encoding, KOI8_U, WINDOWS_1252, WINDOWS_1254};

/// Whether this is one of the names of UTF-8.
pub(crate) fn names_utf8(encoding: &str) -> bool {
    // PostgreSQL ignores all but letters and digits here, and asyncpg sends 'utf-8' with its quotes.
    let encoding: String = encoding.chars().filter(char::is_ascii_alphanumeric).collect();
    ["utf8", "unicode"].iter().any(|name| name.eq_ignore_ascii_case(&encoding))
}

/// The encoding that PostgreSQL or the web calls so.
fn encoding(name: &str) -> Option<&'static Encoding> {
    let name = name.to_ascii_lowercase();
    let label = match (&*name, name.strip_prefix("win")) {
        _ if names_utf8(&name) => "utf-8".into(),
        ("win866", _) => "866".into(),
        ("latin7", _) => "iso-8859-13".into(),
        ("latin9", _) => "iso-8859-15".into(),
        (_, Some(page)) if page.starts_with(|it: char| it.is_ascii_digit()) => {
            format!("windows-{page}")
        }
        _ => name.replace('_', "-").replace("koi8r", "koi8-r").replace("koi8u", "koi8-u"),
    };
    Encoding::for_label_no_replacement(label.as_bytes())
}

/// An encoding as PostgreSQL reads it. The web takes some names for those of wider encodings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Charset {
    /// What reads every byte that is no [exception](Self::exception).
    pub web: &'static Encoding,
    /// Whether a part of ISO 8859 was named, for which the web has one of Windows.
    has_controls: bool,
}

impl Charset {
    /// The one with this name.
    pub fn named(name: &str) -> Option<Self> {
        let web = encoding(name)?;
        let has_controls = [WINDOWS_1252, WINDOWS_1254].contains(&web) && !name.contains("125");
        Some(Self { web, has_controls })
    }

    /// The first character, in a text that was read as the web does, that only the encoding of Windows has.
    pub fn first_of_windows(self, text: &str) -> Option<(usize, char)> {
        let bytes = self.has_controls.then(|| Vec::from_iter(0x80..=0x9f))?;
        let (added, _) = self.web.decode_without_bom_handling(&bytes);
        text.char_indices().find(|&(_, it)| it > '\u{ff}' && added.contains(it))
    }

    /// What a byte stands for, if the web reads it otherwise.
    pub fn exception(self, byte: u8) -> Option<char> {
        match byte {
            0x80..=0x9f if self.has_controls => Some(byte.into()),
            0xae if self.web == KOI8_U => Some('╝'),
            0xbe if self.web == KOI8_U => Some('╬'),
            _ => None,
        }
    }
}
