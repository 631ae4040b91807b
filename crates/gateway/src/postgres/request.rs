//! Decodes the body of a client's message.

use trefoil_model::{Error, Result};
use trefoil_sql::literal;

use super::inbox::protocol;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Request<'a> {
    Query(&'a str),
    Parse { name: &'a str, sql: &'a str, oids: Vec<u32> },
    Bind(Bind<'a>),
    Describe(Subject<'a>),
    Execute { portal: &'a str, limit: Option<usize> },
    Close(Subject<'a>),
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Bind<'a> {
    pub portal: &'a str,
    pub statement: &'a str,
    pub parameter_formats: Formats,
    pub parameters: Vec<Option<&'a [u8]>>,
    pub result_formats: Formats,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Subject<'a> {
    Statement(&'a str),
    Portal(&'a str),
}

/// Which values are binary: none if this is empty, all alike if it has one entry, or else each.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Formats(pub Vec<bool>);

impl Formats {
    pub fn is_binary(&self, at: usize) -> bool {
        self.0.get(at).or(self.0.first()) == Some(&true)
    }

    pub fn check_count(&self, values: usize) -> Result<()> {
        match self.0.len() {
            count if count <= 1 || count == values => Ok(()),
            count => Err(protocol(&format!("there are {count} formats for {values} values"))),
        }
    }
}

impl<'a> Request<'a> {
    pub fn decode(tag: u8, body: &'a [u8]) -> Result<Self> {
        let body = &mut Reader(body);
        let request = match tag {
            b'Q' => Self::Query(body.string()?),
            b'P' => Self::Parse {
                name: body.string()?,
                sql: body.string()?,
                oids: body.counted(|body| body.array().map(u32::from_be_bytes))?,
            },
            b'B' => Self::Bind(Bind {
                portal: body.string()?,
                statement: body.string()?,
                parameter_formats: body.formats()?,
                parameters: body.counted(Reader::value)?,
                result_formats: body.formats()?,
            }),
            b'D' => Self::Describe(body.subject()?),
            b'E' => Self::Execute {
                portal: body.string()?,
                limit: usize::try_from(body.int()?).ok().filter(|&rows| rows > 0),
            },
            b'C' => Self::Close(body.subject()?),
            _ => return Err(protocol("function calls are not supported")),
        };
        if body.0.is_empty() { Ok(request) } else { Err(malformed()) }
    }
}

/// The bytes that are still to be read.
pub(super) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline(always)]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (&bytes, rest) = self.0.split_first_chunk().ok_or_else(malformed)?;
        self.0 = rest;
        Ok(bytes)
    }

    #[inline(always)]
    pub fn int(&mut self) -> Result<i32> {
        self.array().map(i32::from_be_bytes)
    }

    #[inline(always)]
    pub fn short(&mut self) -> Result<u16> {
        self.array().map(u16::from_be_bytes)
    }

    /// Text that ends at a zero byte.
    pub fn string(&mut self) -> Result<&'a str> {
        // Most names are empty.
        if let [0, rest @ ..] = self.0 {
            self.0 = rest;
            return Ok("");
        }
        let text =
            std::ffi::CStr::from_bytes_until_nul(self.0).map_err(|_| malformed())?.to_bytes();
        self.0 = &self.0[text.len() + 1..];
        literal::text(text)
    }

    /// A length and that many bytes, or -1 for null.
    #[inline(always)]
    pub fn value(&mut self) -> Result<Option<&'a [u8]>> {
        match self.int()? {
            -1 => Ok(None),
            length => self.0.split_off(..length as u32 as usize).map(Some).ok_or_else(malformed),
        }
    }

    fn counted<T>(&mut self, item: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let count = self.short()?.into();
        let mut items = Vec::with_capacity(usize::min(count, self.0.len() / 2));
        for _ in 0..count {
            items.push(item(self)?);
        }
        Ok(items)
    }

    fn formats(&mut self) -> Result<Formats> {
        let format = |body: &mut Self| match body.short()? {
            code @ (0 | 1) => Ok(code == 1),
            _ => Err(malformed()),
        };
        self.counted(format).map(Formats)
    }

    fn subject(&mut self) -> Result<Subject<'a>> {
        match &self.array()? {
            b"S" => self.string().map(Subject::Statement),
            b"P" => self.string().map(Subject::Portal),
            _ => Err(malformed()),
        }
    }
}

#[cold]
fn malformed() -> Error {
    protocol("a message is malformed")
}

#[cfg(test)]
mod tests {
    use trefoil_model::ErrorKind;

    use super::*;

    #[test]
    fn a_message_decodes_whole_or_not_at_all() {
        let body = b"p\0s\0\0\x01\0\x01\0\x02\0\0\0\x02hi\xff\xff\xff\xff\0\0";
        let expected = Bind {
            portal: "p",
            statement: "s",
            parameter_formats: Formats(vec![true]),
            parameters: vec![Some(b"hi"), None],
            result_formats: Formats::default(),
        };
        assert_eq!(Request::decode(b'B', body), Ok(Request::Bind(expected)));
        for cut in 0..body.len() {
            assert_eq!(Request::decode(b'B', &body[..cut]).unwrap_err().kind, ErrorKind::Protocol);
        }
    }

    #[test]
    fn sql_that_is_not_utf8_is_refused_and_not_repaired() {
        assert_eq!(Request::decode(b'Q', b"'\xff'\0").unwrap_err().kind, ErrorKind::BadData);
    }
}
