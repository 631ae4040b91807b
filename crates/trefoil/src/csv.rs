//! Finds the rows and fields of CSV as `COPY` writes it.
//!
//! Libraries do not say whether a field was quoted, which is all that tells an empty text from a null.

use std::borrow::Cow;
use std::io::BufRead;

use anyhow::{Result, bail, ensure};

const MAX_ROW_BYTES: usize = 16 << 20;

/// Finds where the rows of CSV end: at LF, CR LF or CR. A line break within quotes is data.
pub struct Rows<R> {
    source: R,
    /// How many have been read.
    lines: u64,
    /// Whether the last byte that was read is a CR.
    is_after_cr: bool,
}

impl<R: BufRead> Rows<R> {
    pub fn new(source: R) -> Self {
        Self { source, lines: 0, is_after_cr: false }
    }

    /// Passes over some lines, whatever quotes they have.
    pub fn skip(&mut self, lines: u64) -> Result<()> {
        let end = self.lines.saturating_add(lines);
        while self.lines < end && self.read_to_mark(&mut Vec::new())?.is_some() {}
        Ok(())
    }

    /// Appends the next row to `out`, without its line's end, and returns the line that it begins on. An empty line
    /// is a row.
    pub fn next(&mut self, out: &mut Vec<u8>) -> Result<Option<u64>> {
        let (start, mut line, mut is_quoted) = (out.len(), self.lines + 1, false);
        loop {
            let was_after_cr = self.is_after_cr;
            let mark = self.read_to_mark(out)?;
            ensure!(
                out.len() - start <= MAX_ROW_BYTES,
                "line {line}: the row is too long; is a quotation never closed?"
            );
            is_quoted ^= mark == Some(b'"');
            match mark {
                None if is_quoted => bail!("line {line}: a quotation is never closed"),
                Some(mark) if is_quoted || mark == b'"' => out.push(mark),
                // CR CR LF is how Python on Windows may end a line.
                Some(b'\r') if was_after_cr && out.len() == start => line = self.lines + 1,
                // The LF of a CR LF.
                Some(_) if self.lines < line => {}
                Some(_) => return Ok(Some(line)),
                None => return Ok((out.len() > start).then_some(line)),
            }
        }
    }

    /// Appends the bytes before the next quote, CR or LF, and returns that. It gives up beyond the longest row.
    fn read_to_mark(&mut self, out: &mut Vec<u8>) -> Result<Option<u8>> {
        let start = out.len();
        while out.len() - start <= MAX_ROW_BYTES
            && let bytes @ [_, ..] = self.source.fill_buf()?
        {
            let at = memchr::memchr3(b'"', b'\r', b'\n', bytes).unwrap_or(bytes.len());
            let mark = bytes.get(at).copied();
            out.extend_from_slice(&bytes[..at]);
            self.source.consume(at + usize::from(mark.is_some()));
            let follows_cr =
                std::mem::replace(&mut self.is_after_cr, mark == Some(b'\r')) && at == 0;
            self.lines += u64::from(mark == Some(b'\r') || mark == Some(b'\n') && !follows_cr);
            if mark.is_some() {
                return Ok(mark);
            }
        }
        Ok(None)
    }
}

fn without_line_end(line: &[u8]) -> &[u8] {
    let line = line.strip_suffix(b"\n").unwrap_or(line);
    line.strip_suffix(b"\r").unwrap_or(line)
}

/// A row's fields as they are written, with their quotes and spaces.
pub fn fields(row: &[u8], delimiter: u8) -> impl Iterator<Item = &[u8]> {
    let mut is_quoted = false;
    without_line_end(row).split(move |&byte| {
        is_quoted ^= byte == b'"';
        byte == delimiter && !is_quoted
    })
}

/// Appends the same fields, of a row that has no quote. It looks at eight bytes at a time, since fields are too short for `memchr`.
pub fn bare_fields<'a>(row: &'a str, delimiter: u8, out: &mut Vec<&'a str>) {
    const LOW_BITS: u64 = u64::from_ne_bytes([0x7f; 8]);
    let (words, rest) = row.as_bytes().as_chunks::<8>();
    let mut last = [!delimiter; 8];
    last[..rest.len()].copy_from_slice(rest);
    let mut start = 0;
    for (first, word) in (0..).step_by(8).zip(words.iter().chain([&last])) {
        let others = u64::from_le_bytes(*word) ^ u64::from_ne_bytes([delimiter; 8]);
        // The highest bit of each byte that is zero.
        let mut found = !(((others & LOW_BITS) + LOW_BITS) | others | LOW_BITS);
        while found != 0 {
            let end = first + found.trailing_zeros() as usize / 8;
            out.push(&row[start..end]);
            (start, found) = (end + 1, found & (found - 1));
        }
    }
    out.push(&row[start..]);
}

/// Whether a field has spaces around it, outside any quotes.
pub fn is_padded(field: &[u8]) -> bool {
    field.trim_ascii().len() != field.len()
}

/// Whether a field has a quote that neither encloses it nor is doubled. `COPY` would drop that, and take all up to the
/// next one for a part of the field, even other rows.
pub fn has_stray_quote(field: &[u8]) -> bool {
    match field.trim_ascii() {
        [b'"', inner @ .., b'"'] => {
            inner.split(|&byte| byte == b'"').skip(1).step_by(2).any(|it| !it.is_empty())
        }
        bare => bare.contains(&b'"'),
    }
}

/// The text that a field stands for.
pub fn unquoted(field: &[u8]) -> Cow<'_, [u8]> {
    if !field.contains(&b'"') {
        return field.into();
    }
    let mut text = Vec::with_capacity(field.len());
    let mut pieces = field.split(|&byte| byte == b'"').enumerate().peekable();
    while let Some((at, piece)) = pieces.next() {
        // A quotation that ends where the next begins stands for a quote.
        let is_between = at % 2 == 0 && at > 0 && pieces.peek().is_some();
        text.extend(if piece.is_empty() && is_between { b"\"" } else { piece });
    }
    text.into()
}

/// The same whole rows, with quotes around each field whose spaces could be taken for padding.
pub fn with_spaces_quoted(rows: &[u8]) -> Cow<'_, [u8]> {
    let is_edge = |at: usize| matches!(rows.get(at), None | Some(b',' | b'\n'));
    let mut spaces = memchr::memchr3_iter(b' ', b'\t', b'\x0c', rows);
    if !spaces.any(|at| is_edge(at.wrapping_sub(1)) || is_edge(at + 1)) {
        return rows.into();
    }
    let (mut out, mut is_quoted) = (Vec::with_capacity(rows.len()), false);
    let ends_field = |&byte: &u8| {
        is_quoted ^= byte == b'"';
        matches!(byte, b',' | b'\n') && !is_quoted
    };
    for field in rows.split_inclusive(ends_field) {
        let (text, end) = field.split_at(field.len() - 1);
        let quote = &b"\""[..is_padded(text).into()];
        [quote, text, quote, end].into_iter().for_each(|piece| out.extend_from_slice(piece));
    }
    out.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_spaces_at_the_ends_of_bare_fields_get_quotes() {
        let quoted = with_spaces_quoted(b" a,b c,\"d, \n e\"\n,f\t\n");
        assert_eq!(&*quoted, b"\" a\",b c,\"d, \n e\"\n,\"f\t\"\n");
    }

    #[test]
    fn a_row_is_known_by_the_line_on_which_it_begins() {
        let text = "a,b\r\n\n\"x\ny\"\"\n\",1\n\r\nold\rlast,2";
        let (mut rows, mut out) = (Rows::new(text.as_bytes()), Vec::new());
        let lines = Vec::from_iter(std::iter::from_fn(|| rows.next(&mut out).unwrap()));
        assert_eq!(
            (lines, &out[..]),
            (vec![1, 2, 3, 6, 7, 8], &b"a,b\"x\ny\"\"\n\",1oldlast,2"[..])
        );
    }

    #[test]
    fn a_row_without_quotes_has_the_same_fields_either_way() {
        let whole = ",a,,-,\u{ac}\u{2c0},,,,,,,,,long enough for a word,+,";
        for row in whole.char_indices().flat_map(|(at, _)| [&whole[..at], &whole[at..]]) {
            let mut found = Vec::new();
            bare_fields(row, b',', &mut found);
            assert!(found.iter().map(|it| it.as_bytes()).eq(fields(row.as_bytes(), b',')), "{row}");
        }
    }

    #[test]
    fn quotes_hide_delimiters_and_stand_for_themselves_when_doubled() {
        let texts = fields(br#"a;"b;""";"";"""";x"y"z"#, b';').map(|it| unquoted(it).into_owned());
        assert_eq!(Vec::from_iter(texts), ["a", "b;\"", "", "\"", "xyz"].map(Vec::from));
    }
}
