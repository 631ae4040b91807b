//! Gathers messages for a client, so that a whole answer usually takes one write.

use bytes::BytesMut;
use pgwire::messages::Message;
use pgwire::messages::response::{CommandComplete, ErrorResponse, NoticeResponse};
use tokio::io::AsyncWriteExt;
use trefoil_auth::WriteHalf;
use trefoil_model::{Error, Result};

use super::inbox::hung_up;

const FULL_BYTES: usize = 64 << 10;
/// Each write wakes the client, which costs as much as encoding a full buffer. So a long answer is sent in larger pieces.
const LONG_PIECE_BYTES: usize = 3 * FULL_BYTES;

/// It only ever takes whole messages, so a statement can be dropped at any await and an error can
/// still follow what it sent.
pub(super) struct Outbox {
    socket: WriteHalf,
    buffer: BytesMut,
}

impl Outbox {
    pub fn new(socket: WriteHalf) -> Self {
        Self { socket, buffer: BytesMut::new() }
    }

    pub fn send(&mut self, message: impl Message) {
        message.encode(&mut self.buffer).expect("our messages are within the protocol's limits");
    }

    /// Sends a message whose body is written in place.
    pub fn send_with(&mut self, tag: u8, body: impl FnOnce(&mut BytesMut)) {
        self.buffer.extend_from_slice(&[tag]);
        with_length(&mut self.buffer, 4, body);
    }

    /// Sends the whole messages that `write` appends.
    pub fn send_many<T>(&mut self, write: impl FnOnce(&mut BytesMut) -> T) -> T {
        write(&mut self.buffer)
    }

    pub fn complete(&mut self, tag: impl Into<String>) {
        self.send(CommandComplete::new(tag.into()));
    }

    pub fn error(&mut self, severity: &str, error: &Error) {
        let fields = [
            (b'S', severity),
            (b'V', severity),
            (b'C', error.kind.sqlstate()),
            (b'M', &error.message),
            (b'H', error.advice()),
        ];
        // A zero byte, which a message may quote, would end its field early.
        self.send(ErrorResponse::new(
            fields.map(|(code, text)| (code, text.replace('\0', " "))).into(),
        ));
    }

    /// Sends a message that is no error.
    pub fn notice(&mut self, severity: &str, sqlstate: &str, message: String) {
        let fields = [
            (b'S', severity.into()),
            (b'V', severity.into()),
            (b'C', sqlstate.into()),
            (b'M', message),
        ];
        self.send(NoticeResponse::new(fields.into()));
    }

    /// The bytes that have been gathered since the last flush.
    pub fn gathered(&self) -> usize {
        self.buffer.len()
    }

    /// Takes back the messages that came after so many bytes had been [`gathered`](Self::gathered).
    pub fn withdraw(&mut self, kept: usize) {
        self.buffer.truncate(kept);
    }

    pub fn is_full(&self) -> bool {
        self.buffer.len() >= FULL_BYTES
    }

    /// The same, for an answer that is being sent. Those that wait for slow clients are in no share of the memory.
    pub fn is_full_of_rows(&self) -> bool {
        self.buffer.len() >= LONG_PIECE_BYTES || self.is_full() && trefoil_resources::is_short()
    }

    pub async fn flush(&mut self) -> Result<()> {
        let grown = self.buffer.len() > 4 * FULL_BYTES;
        self.socket.write_all_buf(&mut self.buffer).await.map_err(|_| hung_up())?;
        self.socket.flush().await.map_err(|_| hung_up())?;
        if grown {
            self.buffer = BytesMut::new();
        }
        Ok(())
    }

    /// Sends the rest, and ends the stream. Without that, a client of TLS takes it to have been cut off.
    pub async fn close(&mut self) -> Result<()> {
        self.flush().await?;
        self.socket.shutdown().await.map_err(|_| hung_up())
    }
}

/// Writes what `body` does, after a word that holds its length plus `extra`.
#[inline(always)]
pub(super) fn with_length(out: &mut BytesMut, extra: usize, body: impl FnOnce(&mut BytesMut)) {
    let start = out.len();
    out.extend_from_slice(&[0; 4]);
    body(out);
    let length = (out.len() - start - 4 + extra) as u32;
    out[start..start + 4].copy_from_slice(&length.to_be_bytes());
}
