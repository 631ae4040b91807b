//! Reads `COPY`'s binary format: a header, then each row as a count of fields and each field as a
//! length and its bytes, then a count of -1.

use std::ops::Range;

use trefoil_model::Result;
use trefoil_sql::statement::CopyFormat;

use super::above::Above;
use super::builder::{Field, RowsBuilder, in_column};
use super::copy::{Step, malformed};

#[derive(Default)]
pub(super) struct BinaryReader {
    past_header: bool,
    past_trailer: bool,
    /// Where the fields of the current row are. None is pushed before all have arrived.
    fields: Vec<Option<Range<usize>>>,
    above: Above,
}

impl BinaryReader {
    /// Reads the header, row or trailer that `input` begins with.
    pub fn step(&mut self, input: &[u8], builder: &mut RowsBuilder) -> Result<Step> {
        if !self.past_header {
            return self.header(input);
        }
        if self.past_trailer {
            return Err(malformed("there is data after the trailer"));
        }
        let Some(&count) = input.first_chunk() else { return Ok(Step::Incomplete) };
        let (count, width) = (i16::from_be_bytes(count), builder.width());
        if count == -1 {
            self.past_trailer = true;
            return Ok(Step::Skip(2));
        }
        if usize::try_from(count) != Ok(width) {
            return Err(malformed(format!("it has {count} fields, for {width} columns")));
        }

        self.fields.clear();
        if builder.is_empty() {
            self.above.clear();
        }
        let (repeated, end) = self.above.keep_those_of(input);
        let mut at = end.unwrap_or(2);
        for position in repeated..width {
            let Some(length) = int_at(input, at) else { return Ok(Step::Incomplete) };
            if length < -1 {
                return Err(in_column(malformed("its length is negative"), builder.name(position)));
            }
            let field = usize::try_from(length).ok().map(|length| at + 4..at + 4 + length);
            at = field.as_ref().map_or(at + 4, |field| field.end);
            self.fields.push(field);
        }
        if at > input.len() {
            return Ok(Step::Incomplete);
        }
        (0..repeated).for_each(|position| builder.repeat(position));
        for (position, field) in (repeated..).zip(self.fields.drain(..)) {
            if let Some(field) = field.as_ref().filter(|_| builder.is_key(position)) {
                self.above.note(position, field.end);
            }
            builder.push(position, field.map_or(Field::Null, |at| Field::Binary(&input[at])))?;
        }
        self.above.finish(input);
        Ok(Step::Row(at))
    }

    /// The signature, a word of flags, and an extension that readers skip.
    fn header(&mut self, input: &[u8]) -> Result<Step> {
        let signature = CopyFormat::SIGNATURE;
        if input.iter().zip(signature).any(|(found, expected)| found != expected) {
            return Err(malformed("the data does not begin with the binary COPY signature"));
        }
        let words = int_at(input, signature.len()).zip(int_at(input, signature.len() + 4));
        let Some((flags, extension)) = words else { return Ok(Step::Incomplete) };
        // The upper half of the flags is for those that a reader must understand.
        if flags >> 16 != 0 || extension < 0 {
            return Err(malformed("the binary COPY header is not valid"));
        }
        let length = signature.len() + 8 + extension as usize;
        self.past_header = length <= input.len();
        Ok(if self.past_header { Step::Skip(length) } else { Step::Incomplete })
    }
}

fn int_at(input: &[u8], at: usize) -> Option<i32> {
    input.get(at..)?.first_chunk().map(|&bytes| i32::from_be_bytes(bytes))
}
