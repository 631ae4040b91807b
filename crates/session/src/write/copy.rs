//! `COPY ... FROM STDIN`: bytes in pieces of any size, and rows out in batches.
//!
//! A short line may make a wide row, so the rows are handed on whenever they are enough for a part.

use encoding_rs::DecoderResult;
use trefoil_model::{Error, ErrorKind, PART_BYTES, Result};
use trefoil_sql::literal::Charset;
use trefoil_sql::off_the_reactor;
use trefoil_sql::statement::{CopyFormat, CopyOptions};

use super::binary::BinaryReader;
use super::builder::RowsBuilder;
use super::delimited::DelimitedReader;
use super::{BATCH_BYTES, Load, Numbering, copied_columns};

/// Bytes are gathered until there are this many, so that clients may send a line at a time.
const CHUNK_BYTES: usize = 256 << 10;
const MAX_ROW_BYTES: usize = 16 << 20;
/// The most rows that are made before their memory is reserved.
const UNRESERVED_BYTES: usize = 4 * CHUNK_BYTES;

/// What a reader found at the start of its input.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// A row of this many bytes, now in the builder.
    Row(usize),
    /// This many bytes of header or trailer.
    Skip(usize),
    /// Nothing whole. The builder is as it was.
    Incomplete,
}

pub(super) fn malformed(message: impl Into<String>) -> Error {
    ErrorKind::BadCopyFormat.error(message)
}

enum Reader {
    Delimited(DelimitedReader),
    Binary(BinaryReader),
}

/// Turns the bytes of one `COPY` into rows.
struct Decoder {
    reader: Reader,
    builder: RowsBuilder,
    numbering: Numbering,
    /// Bytes that have not been read yet. They begin at the start of a row.
    pending: Vec<u8>,
    rows: usize,
}

impl Decoder {
    fn new(format: &CopyFormat, builder: RowsBuilder) -> Result<Self> {
        let (reader, header) = match format {
            CopyFormat::Arrow => unreachable!("no COPY FROM is parsed so"),
            CopyFormat::Binary => (Reader::Binary(BinaryReader::default()), false),
            CopyFormat::Delimited(format) => {
                (Reader::Delimited(DelimitedReader::new(format, &builder)?), format.header)
            }
        };
        let numbering = Numbering::Lines(header.into());
        Ok(Self { reader, builder, numbering, pending: Vec::new(), rows: 0 })
    }

    /// Reads every whole row that is pending, and says so, unless the builder passes `limit` bytes first.
    /// If no more will come, nothing may be left over.
    fn read(&mut self, ended: bool, limit: usize) -> Result<bool> {
        self.read_rows(ended, limit).map_err(|error| self.numbering.locate(error, self.rows))
    }

    fn read_rows(&mut self, ended: bool, limit: usize) -> Result<bool> {
        let mut rest = self.pending.as_slice();
        while !rest.is_empty() {
            if self.builder.bytes() > limit {
                self.pending.drain(..self.pending.len() - rest.len());
                return Ok(false);
            }
            let step = match &mut self.reader {
                Reader::Delimited(reader) => reader.step(rest, ended, &mut self.builder)?,
                Reader::Binary(reader) => reader.step(rest, &mut self.builder)?,
            };
            let (Step::Row(bytes) | Step::Skip(bytes)) = step else { break };
            check_row_size(bytes)?;
            self.rows += usize::from(matches!(step, Step::Row(_)));
            rest = &rest[bytes..];
        }
        if ended && !rest.is_empty() {
            return Err(malformed("the data ends in the middle of a row or a quotation"));
        }
        check_row_size(rest.len())?;
        self.pending.drain(..self.pending.len() - rest.len());
        Ok(true)
    }
}

fn check_row_size(bytes: usize) -> Result<()> {
    if bytes <= MAX_ROW_BYTES {
        return Ok(());
    }
    Err(ErrorKind::TooLarge
        .error(format!("the row is longer than {} MiB", MAX_ROW_BYTES >> 20))
        .with_hint("Look for a quotation that is never closed, or for the wrong FORMAT."))
}

/// A `COPY` that is waiting for its data. Dropping it saves nothing more.
pub struct CopyIn {
    load: Load,
    decoder: Decoder,
    /// If the data is not in UTF-8.
    transcoder: Option<(Charset, encoding_rs::Decoder)>,
    /// Bytes received since the last batch was saved, since rows were last handed on, and since the decoder
    /// last ran.
    batch_bytes: usize,
    part_bytes: usize,
    chunk_bytes: usize,
}

impl CopyIn {
    pub(crate) fn new(
        mut load: Load,
        names: &[String],
        format: &CopyFormat,
        CopyOptions { attempt, on_duplicate, keeps_stored }: CopyOptions,
    ) -> Result<Self> {
        load.follow_rule(on_duplicate);
        let columns = copied_columns(&load.table, names)?;
        load.attempt = attempt.map(|it| load.own_attempt(it));
        load.assign(&columns);
        if keeps_stored && !load.table.has_no_key() {
            load.on_conflict = trefoil_model::OnConflict::Nothing;
        }
        let builder = load.builder(&columns);
        let decoder = Decoder::new(format, builder)?;
        load.numbering = decoder.numbering;
        let transcoder = match format {
            CopyFormat::Delimited(format) => {
                format.encoding.map(|it| (it, it.web.new_decoder_without_bom_handling()))
            }
            _ => None,
        };
        Ok(Self { load, decoder, transcoder, batch_bytes: 0, part_bytes: 0, chunk_bytes: 0 })
    }

    /// The number of fields in a row.
    pub fn width(&self) -> usize {
        self.decoder.builder.width()
    }

    /// Whether the data is in the binary format.
    pub fn is_binary(&self) -> bool {
        matches!(self.decoder.reader, Reader::Binary(_))
    }

    /// The memory that it holds.
    pub fn memory(&self) -> &super::Reservation {
        &self.load.memory
    }

    /// Takes the next bytes, which need not end where a row does.
    pub async fn feed(&mut self, bytes: &[u8]) -> Result<()> {
        for piece in bytes.chunks(CHUNK_BYTES) {
            self.batch_bytes += piece.len();
            self.part_bytes += piece.len();
            self.chunk_bytes += piece.len();
            let rows = self.decoder.builder.bytes().min(PART_BYTES);
            let is_first = self.part_bytes == self.batch_bytes;
            let held = if is_first { rows + self.decoder.pending.len() } else { 0 };
            self.load.reserve(held.max(self.batch_bytes)).await?;
            self.take_in(piece, false);

            let full = self.batch_bytes > BATCH_BYTES;
            if full || self.chunk_bytes >= CHUNK_BYTES {
                self.read(false).await?;
            }
            if full {
                let rows = self.load.take_from(&mut self.decoder.builder);
                self.load.save(rows).await?;
                self.batch_bytes = self.decoder.pending.len();
                self.part_bytes = self.batch_bytes;
            } else if self.part_bytes > PART_BYTES {
                self.hand_on().await?;
            }
        }
        Ok(())
    }

    /// Saves what is left, and returns the number of rows in the whole `COPY`.
    pub async fn finish(mut self) -> Result<usize> {
        self.take_in(&[], true);
        self.read(true).await?;
        let rows = self.load.take_from(&mut self.decoder.builder);
        self.load.finish(rows).await
    }

    /// Has its end leave the transaction open, since more statements may follow.
    pub fn leave_open(&mut self) {
        self.load.set_commits(false);
    }

    fn take_in(&mut self, mut piece: &[u8], ended: bool) {
        let pending = &mut self.decoder.pending;
        let Some((charset, transcoder)) = &mut self.transcoder else {
            return pending.extend_from_slice(piece);
        };
        let exception = |(at, &byte): (usize, &u8)| Some((at, charset.exception(byte)?));
        while let Some((at, letter)) = piece.iter().enumerate().find_map(exception) {
            transcode(transcoder, &piece[..at], false, pending);
            pending.extend_from_slice(letter.encode_utf8(&mut [0; 4]).as_bytes());
            piece = &piece[at + 1..];
        }
        transcode(transcoder, piece, ended, pending);
    }

    /// Reads the rows that have come, and leaves the last of them in the builder.
    async fn read(&mut self, ended: bool) -> Result<()> {
        self.chunk_bytes = 0;
        loop {
            let limit = PART_BYTES.min(self.decoder.builder.bytes() + UNRESERVED_BYTES);
            if off_the_reactor(self.decoder.pending.len(), || self.decoder.read(ended, limit))? {
                return Ok(());
            }
            let bytes = self.decoder.builder.bytes();
            self.load.reserve(bytes.min(PART_BYTES)).await?;
            if bytes > PART_BYTES {
                self.hand_on().await?;
            }
        }
    }

    async fn hand_on(&mut self) -> Result<()> {
        self.part_bytes = 0;
        let rows = self.load.take_from(&mut self.decoder.builder);
        self.load.hold(rows).await
    }
}

fn transcode(decoder: &mut encoding_rs::Decoder, mut piece: &[u8], ended: bool, to: &mut Vec<u8>) {
    let mut text = [0; 4096];
    loop {
        let (outcome, read, written) =
            decoder.decode_to_utf8_without_replacement(piece, &mut text, ended);
        to.extend_from_slice(&text[..written]);
        piece = &piece[read..];
        match outcome {
            DecoderResult::InputEmpty => return,
            DecoderResult::OutputFull => {}
            // No text has this byte, so its row is refused, by its line and column.
            DecoderResult::Malformed(..) => to.push(0xff),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::AsArray;
    use proptest::prelude::*;
    use trefoil_model::Rows;
    use trefoil_sql::literal::POSTGRES_EPOCH;
    use trefoil_sql::statement::{Command, Statement};

    use super::*;

    fn decode(options: &str, data: &[u8], piece: usize) -> Result<Rows> {
        let sql = format!(
            "CREATE TABLE t (time timestamptz, k text, v text, PRIMARY KEY (time, k));
             COPY t FROM STDIN {options}"
        );
        let statements = Statement::parse_all(&sql).unwrap();
        let (Command::CreateTable { table, .. }, Command::CopyIn(_, format, _)) =
            (&*statements[0].0, &*statements[1].0)
        else {
            unreachable!()
        };
        let builder = RowsBuilder::following(
            None,
            Arc::new(table.clone()),
            &[0, 1, 2],
            trefoil_scalar::TimeStyle::UTC,
        );
        let mut decoder = Decoder::new(format, builder)?;
        for piece in data.chunks(piece) {
            decoder.pending.extend(piece);
            decoder.read(false, usize::MAX)?;
        }
        decoder.read(true, usize::MAX).map(|_| decoder.builder.take())
    }

    fn binary(rows: &[&[Option<&[u8]>]]) -> Vec<u8> {
        let mut data = [CopyFormat::SIGNATURE, &[0; 8]].concat();
        for row in rows {
            data.extend((row.len() as i16).to_be_bytes());
            for field in *row {
                data.extend(field.map_or(-1, |field| field.len() as i32).to_be_bytes());
                data.extend(field.unwrap_or_default());
            }
        }
        [&data[..], &[0xff; 2]].concat()
    }

    const EPOCH: Option<&[u8]> = Some(&(-POSTGRES_EPOCH).to_be_bytes());

    #[test]
    fn rows_are_the_same_wherever_the_data_is_cut() {
        let check = |options: &str, data: &[u8], expected: &[Option<&str>]| {
            for piece in 1..=data.len() {
                let rows = decode(options, data, piece).unwrap();
                let values: Vec<_> = rows.values[0].as_string_view().iter().collect();
                assert_eq!(values, expected, "{options}, in pieces of {piece}");
                assert_eq!(rows.keys.times_of_rows(), vec![0; expected.len()]);
                assert_eq!(rows.keys.tags[0].dictionary, ["k".into()]);
            }
        };
        check(
            "",
            b"epoch\tk\t\\N\r\nepoch\t\\153\t\\\\N\\t\\\n\\\\\nepoch\tk\t\n\\.\nignored",
            &[None, Some("\\N\t\n\\"), Some("")],
        );
        check(
            "CSV HEADER",
            b"time,k,v\nepoch,k,\r\nepoch,\"k\",\"\"\r\nepoch,k,\"a,\"\"\r\nb\"c\nepoch,k,\\N",
            &[None, Some(""), Some("a,\"\r\nbc"), Some("\\N")],
        );
        check(
            "(FORMAT csv, ESCAPE '\\', NULL '-', FORCE_NULL (v))",
            b"epoch,k,\"\\\"\\\\\\n\"\nepoch,k,\"-\"",
            &[Some("\"\\\\n"), None],
        );
        let rows: [&[_]; 2] = [&[EPOCH, Some(b"k"), None], &[EPOCH, Some(b"k"), Some(b"\n")]];
        check("BINARY", &binary(&rows), &[None, Some("\n")]);
    }

    #[test]
    fn a_binary_row_that_begins_like_the_last_keeps_what_differs() {
        let later: Option<&[u8]> = Some(&(1 - POSTGRES_EPOCH).to_be_bytes());
        let keys: [(_, &[u8]); 5] =
            [(EPOCH, b"ab"), (EPOCH, b"ab"), (EPOCH, b"ac"), (later, b"ac"), (later, b"a")];
        let rows = keys.map(|(time, key)| [time, Some(key), None]);
        let data = binary(&rows.each_ref().map(|row| &row[..]));
        for piece in 1..=data.len() {
            let rows = decode("BINARY", &data, piece).unwrap();
            assert_eq!(
                (rows.keys.times_of_rows(), &rows.keys.tags[0].codes[..]),
                (vec![0, 0, 0, 1, 1], &[0, 0, 1, 1, 2][..])
            );
        }
    }

    #[test]
    fn an_error_names_its_line_and_column() {
        use ErrorKind::*;
        let check = |options: &str, data: &[u8], kind, place: &str| {
            let error = decode(options, data, 5).unwrap_err();
            assert!(error.kind == kind && error.message.starts_with(place), "{error:?}");
        };
        check("CSV", b"epoch,k,v\nepoch,k\n", BadCopyFormat, "line 2, column \"v\":");
        check("CSV", b"epoch,k,v,w\n", BadCopyFormat, "line 1:");
        check("CSV", b"epoch,k,v\nepoch,k,\"v\n", BadCopyFormat, "line 2:");
        check("CSV HEADER", b"a\nepoch,,v\n", NullKey, "line 2, column \"k\":");
        check("CSV HEADER", b"time,k,v\repoch,k,v\r", BadCopyFormat, "line ");
        check("", b"noon\tk\tv\n", InvalidText, "line 1, column \"time\":");
        check("", b"epoch\t\xff\tv\n", BadData, "line 1, column \"k\":");
        check("BINARY", b"epoch,k,v\nepoch,k,v\n", BadCopyFormat, "line 1:");
        check("BINARY", &binary(&[&[EPOCH]]), BadCopyFormat, "line 1:");
        check(
            "BINARY",
            &binary(&[&[Some(&b"x"[..]); 3]]),
            InvalidBinary,
            "line 1, column \"time\":",
        );
        check("BINARY", &binary(&[&[EPOCH, Some(b"k"), None]])[..30], BadCopyFormat, "line 1:");
    }

    proptest! {
        #[test]
        fn no_data_makes_a_reader_panic(
            text in r#"(epoch|[,\t\r\n"\\.Nx7]){0,30}"#,
            bytes in prop::collection::vec(prop::sample::select(vec![0u8, 0, 0, 3, 8, 0xff]), 0..40),
        ) {
            let _ = decode("", text.as_bytes(), 3);
            let _ = decode("CSV", text.as_bytes(), 3);
            let _ = decode("BINARY", &[CopyFormat::SIGNATURE, &[0; 8], &[0, 3], &bytes].concat(), 3);
        }
    }

    #[test]
    fn fuzz_copy_data() {
        let rows: [&[_]; 2] = [&[EPOCH, Some(b"k"), None], &[EPOCH, Some(b"k"), Some(b"v")]];
        let valid = [
            &b"2026-01-02 03:04:05.6+07\tk\t\\N\r\nepoch\t\\153\t\\x41\\\n\n\\.\n"[..],
            b"time,k,v\nepoch,\"k\",\"\"\r\n2026-01-02T03:04Z,k,\"a,\"\"\r\nb\"c\n",
            b"epoch,k,\"\\\"\\\\\"\nepoch,k,-",
            &binary(&rows),
        ];
        let options = ["", "CSV HEADER", "(FORMAT csv, ESCAPE '\\', NULL '-')", "BINARY"];
        trefoil_fuzz::Fuzzer::new(30_000).run(&valid, |at, data| {
            let [whole, in_pieces] = [usize::MAX, 3].map(|piece| decode(options[at], data, piece));
            let shown = |rows: &Result<Rows>| rows.as_ref().ok().map(|rows| format!("{rows:?}"));
            assert_eq!(shown(&whole), shown(&in_pieces), "where it is cut must not matter");
            whole
        });
    }
}
