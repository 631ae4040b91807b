//! One PostgreSQL connection, which takes in an answer without looking at its rows.
//!
//! `tokio-postgres` logs in, and then the socket is ours. That library makes an object of each row,
//! which was most of the driver's CPU time, though few answers are ever read. Here a reply stays the
//! bytes that came, and only the length of each message is looked at to find the end.

use std::io::ErrorKind;

use bytes::{BufMut, BytesMut};
use postgres_protocol::IsNull;
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;
use tokio_postgres::NoTls;
use tokio_postgres::config::SslMode;
use tokio_postgres::types::Type;
use trefoil_auth::{Login, Stream};

use super::reply::{self, POSTGRES_EPOCH};
use super::{CONNECT_TIMEOUT, Failure, Reply};
use crate::clock::Micros;

/// Room for most panels' answers.
const READ_BYTES: usize = 64 << 10;
const COPY_MESSAGE_BYTES: usize = 256 << 10;

const BINARY: [i16; 1] = [1];
const READY: u8 = b'Z';
const READY_FOR_COPY: u8 = b'G';
const ERROR: u8 = b'E';

/// A statement, and the protocol that carries it.
#[derive(Clone, Copy)]
pub enum Request<'a> {
    Simple(&'a str),
    /// With these times as its parameters.
    Extended(&'a str, &'a [Micros]),
    /// A `COPY FROM STDIN`, and its data.
    Copy(&'a str, &'a [u8]),
}

/// Dropping it hangs up, which stops any statement that it is running.
pub struct Connection {
    socket: Stream,
    pub is_encrypted: bool,
}

impl Connection {
    pub async fn open(address: &str, login: &Login) -> Result<Self, Failure> {
        let connecting = timeout(CONNECT_TIMEOUT, super::connect(address)).await;
        let mut socket = connecting.map_err(std::io::Error::from)??;
        let mode = login.postgres.get_ssl_mode();
        let is_encrypted = mode != SslMode::Disable && {
            let mut request = BytesMut::new();
            frontend::ssl_request(&mut request);
            socket.write_all(&request).await?;
            socket.read_u8().await? == b'S'
        };
        let mut socket = match (is_encrypted, mode) {
            (true, _) => login.encrypt(socket, address, "postgresql").await?,
            (false, SslMode::Require) => {
                return Err(std::io::Error::other("the node has no TLS").into());
            }
            (false, _) => socket.into(),
        };
        // TLS is settled by now, so the library is to ask for none.
        let mut config = login.postgres.clone();
        drop(config.ssl_mode(SslMode::Disable).connect_raw(&mut socket, NoTls).await?);
        Ok(Self { socket, is_encrypted })
    }

    /// False once the server has hung up, or has spoken unasked, which it does only before that.
    pub fn is_open(&self) -> bool {
        self.socket
            .socket()
            .try_read(&mut [0])
            .is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }

    pub async fn send(&mut self, request: Request<'_>) -> Result<Reply, Failure> {
        let mut out = BytesMut::new();
        match request {
            Request::Simple(sql) => frontend::query(sql, &mut out)?,
            Request::Extended(sql, times) => {
                frontend::parse("", sql, times.iter().map(|_| Type::TIMESTAMPTZ.oid()), &mut out)?;
                let parameter = |time: &Micros, out: &mut BytesMut| {
                    out.put_i64(time - POSTGRES_EPOCH);
                    Ok(IsNull::No)
                };
                let bound = frontend::bind("", "", BINARY, times, parameter, BINARY, &mut out);
                assert!(bound.is_ok(), "a few times can always be bound");
                frontend::describe(b'P', "", &mut out)?;
                frontend::execute("", 0, &mut out)?;
                frontend::sync(&mut out);
            }
            Request::Copy(sql, data) => {
                frontend::query(sql, &mut out)?;
                self.socket.write_all_buf(&mut out).await?;
                self.receive().await?;
                for part in data.chunks(COPY_MESSAGE_BYTES) {
                    frontend::CopyData::new(part)?.write(&mut out);
                    self.socket.write_all_buf(&mut out).await?;
                }
                frontend::copy_done(&mut out);
            }
        }
        self.socket.write_all_buf(&mut out).await?;
        self.receive().await
    }

    /// Reads until the server waits for us.
    async fn receive(&mut self) -> Result<Reply, Failure> {
        self.socket.flush().await?;
        let (mut bytes, mut seen, mut failure) = (Vec::with_capacity(READ_BYTES), 0, None);
        loop {
            bytes.reserve(READ_BYTES / 4);
            if self.socket.read_buf(&mut bytes).await? == 0 {
                return Err(std::io::Error::from(ErrorKind::UnexpectedEof).into());
            }
            let (mut rest, mut is_over) = (&bytes[seen..], false);
            while let Some((kind, body)) = reply::next_message(&mut rest) {
                match kind {
                    ERROR => failure = Some(error(body)),
                    READY | READY_FOR_COPY => is_over = true,
                    _ => {}
                }
            }
            seen = bytes.len() - rest.len();
            if is_over {
                return failure.map_or(Ok(Reply(bytes)), Err);
            }
        }
    }
}

/// An error is a list of texts, each led by a letter that says what it is.
fn error(body: &[u8]) -> Failure {
    let field = |letter: u8| {
        let text = body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(&[letter]));
        String::from_utf8_lossy(text.unwrap_or_default()).into_owned()
    };
    Failure::coded(&field(b'C'), &field(b'M'))
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    fn message(kind: u8, body: &[u8]) -> Vec<u8> {
        [&[kind][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat()
    }

    /// What a connection makes of a server that says this, a byte at a time, and hangs up.
    async fn hear(messages: &[Vec<u8>]) -> Result<Reply, Failure> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut server, _) = listener.accept().await.unwrap();
        let speaking = async move {
            for byte in messages.concat() {
                server.write_all(&[byte]).await.unwrap();
                tokio::task::yield_now().await;
            }
        };
        let mut connection = Connection { socket: socket.into(), is_encrypted: false };
        tokio::join!(connection.receive(), speaking).0
    }

    #[tokio::test]
    async fn rows_count_only_if_the_server_then_says_that_it_is_ready() {
        let head = message(b'T', &[&b"\0\x01n\0"[..], &[0; 18]].concat());
        let (row, ready) = (message(b'D', b"\0\x01\0\0\0\x02ZE"), message(READY, b"I"));
        let reply = hear(&[head.clone(), row.clone(), ready.clone()]).await.unwrap();
        assert_eq!(reply.scalar(), Some("ZE"));

        let cut_short = hear(&[head.clone(), row.clone()]).await.err().unwrap();
        assert_eq!(cut_short.sqlstate, None);
        let error = message(ERROR, b"SERROR\0C53000\0Mtoo busy\0\0");
        let refused = hear(&[head, row, error, ready]).await.err().unwrap();
        assert_eq!(refused.to_string(), "53000: too busy");
    }
}
