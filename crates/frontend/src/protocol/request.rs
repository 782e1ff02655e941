//! Messages from the client.

use bytes::Bytes;
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::{Format, Formats, build_violation};

const CANCEL_REQUEST_CODE: u32 = 80_877_102;
const TLS_REQUEST_CODE: u32 = 80_877_103;
const GSS_REQUEST_CODE: u32 = 80_877_104;

/// One message, not yet decoded.
#[derive(Debug)]
pub struct Frame {
    /// The message type.
    pub tag: u8,
    /// The bytes after the length.
    pub body: Bytes,
}

/// The first message of a connection.
#[derive(Debug, PartialEq, Eq)]
pub enum StartupRequest {
    /// Asks for TLS.
    Tls,
    /// Asks for GSSAPI encryption.
    Gss,
    /// Cancels the running statement of another connection.
    Cancel { process_id: i32, secret_key: i32 },
    /// Opens a session.
    Session { minor_version: u16, parameters: Vec<(String, String)> },
}

impl StartupRequest {
    /// Decodes the bytes after the length.
    pub fn decode(body: &[u8]) -> SqlResult<Self> {
        let mut reader = Reader::new(body);
        match reader.read_i32()? as u32 {
            TLS_REQUEST_CODE => Ok(Self::Tls),
            GSS_REQUEST_CODE => Ok(Self::Gss),
            CANCEL_REQUEST_CODE => Ok(Self::Cancel { process_id: reader.read_i32()?, secret_key: reader.read_i32()? }),
            version if version >> 16 == 3 => {
                let mut parameters = Vec::new();
                loop {
                    let name = reader.read_string()?;
                    if name.is_empty() {
                        break;
                    }
                    parameters.push((name.to_owned(), reader.read_string()?.to_owned()));
                }
                Ok(Self::Session { minor_version: version as u16, parameters })
            }
            version => {
                Err(SqlError::unsupported(format_args!("protocol version {}.{}", version >> 16, version & 0xffff)))
            }
        }
    }
}

/// The object that a `Describe` or `Close` message names.
#[derive(Debug, PartialEq, Eq)]
pub enum Target<'a> {
    /// A prepared statement.
    Statement(&'a str),
    /// A portal.
    Portal(&'a str),
}

/// The fields of a `Bind` message.
#[derive(Debug)]
pub struct Bind<'a> {
    /// The portal to create.
    pub portal: &'a str,
    /// The prepared statement.
    pub statement: &'a str,
    /// The formats of the parameters.
    pub parameter_formats: Formats,
    /// The number of parameters.
    pub parameter_count: usize,
    /// Positioned at the first parameter; [`Reader::read_value`] returns each in turn.
    pub parameters: Reader<'a>,
    /// The formats of the result columns.
    pub result_formats: Formats,
}

/// A message of an established session.
#[derive(Debug)]
pub enum Request<'a> {
    /// Runs the statements of a string.
    Query(&'a str),
    /// Prepares a statement. `type_oids` holds big-endian 32-bit integers.
    Parse { name: &'a str, text: &'a str, type_oids: &'a [u8] },
    /// Creates a portal.
    Bind(Bind<'a>),
    /// Asks for parameter and column types.
    Describe(Target<'a>),
    /// Runs a portal. `row_limit` is `usize::MAX` without a limit.
    Execute { portal: &'a str, row_limit: usize },
    /// Drops a statement or a portal.
    Close(Target<'a>),
    /// Ends a pipeline.
    Sync,
    /// Asks for the pending output.
    Flush,
    /// A chunk of `COPY FROM STDIN` input.
    CopyData(&'a [u8]),
    /// Ends the input of `COPY FROM STDIN`.
    CopyDone,
    /// Aborts `COPY FROM STDIN` with a reason.
    CopyFail(&'a str),
    /// Closes the connection.
    Terminate,
}

impl Frame {
    /// Decodes the message.
    pub fn decode(&self) -> SqlResult<Request<'_>> {
        Request::decode(self.tag, &self.body)
    }
}

impl<'a> Request<'a> {
    /// Decodes a message of the type `tag` from `body`, the bytes after its length.
    pub fn decode(tag: u8, body: &'a [u8]) -> SqlResult<Self> {
        let mut reader = Reader::new(body);
        let request = match tag {
            b'Q' => Request::Query(reader.read_string()?),
            b'P' => {
                let (name, text) = (reader.read_string()?, reader.read_string()?);
                let type_count = reader.read_count()?;
                Request::Parse { name, text, type_oids: reader.read_bytes(type_count * 4)? }
            }
            b'B' => Request::Bind(reader.read_bind()?),
            b'D' => Request::Describe(reader.read_target()?),
            b'E' => Request::Execute {
                portal: reader.read_string()?,
                row_limit: match reader.read_i32()? {
                    ..=0 => usize::MAX,
                    row_limit => row_limit as usize,
                },
            },
            b'C' => Request::Close(reader.read_target()?),
            b'S' => Request::Sync,
            b'H' => Request::Flush,
            b'd' => return Ok(Request::CopyData(body)),
            b'c' => Request::CopyDone,
            b'f' => Request::CopyFail(reader.read_string()?),
            b'X' => Request::Terminate,
            tag => {
                let tag = tag.escape_ascii();
                return Err(build_violation(format!("invalid message type '{tag}'")));
            }
        };
        if !reader.is_empty() {
            return Err(build_violation("message has trailing bytes"));
        }
        Ok(request)
    }
}

/// A bounds-checked cursor over big-endian fields.
#[derive(Clone, Debug)]
pub struct Reader<'a> {
    remaining: &'a [u8],
}

impl<'a> Reader<'a> {
    /// Creates a reader at the start of `bytes`.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { remaining: bytes }
    }

    /// Returns the number of unread bytes.
    pub fn get_length(&self) -> usize {
        self.remaining.len()
    }

    /// Returns whether all bytes have been read.
    pub fn is_empty(&self) -> bool {
        self.remaining.is_empty()
    }

    /// Reads `byte_count` bytes.
    pub fn read_bytes(&mut self, byte_count: usize) -> SqlResult<&'a [u8]> {
        self.remaining.split_off(..byte_count).ok_or_else(|| build_violation("message ends inside a field"))
    }

    /// Reads an unsigned 16-bit integer.
    pub fn read_count(&mut self) -> SqlResult<usize> {
        let bytes = self.read_bytes(2)?;
        Ok(u16::from_be_bytes([bytes[0], bytes[1]]).into())
    }

    /// Reads a signed 32-bit integer.
    pub fn read_i32(&mut self) -> SqlResult<i32> {
        let bytes = self.read_bytes(4)?;
        Ok(i32::from_be_bytes([bytes[0], bytes[1], bytes[2], bytes[3]]))
    }

    /// Reads a length-prefixed value. The length -1 is NULL.
    pub fn read_value(&mut self) -> SqlResult<Option<&'a [u8]>> {
        match self.read_i32()? {
            -1 => Ok(None),
            length => self.read_bytes(length as u32 as usize).map(Some),
        }
    }

    /// Reads a NUL-terminated UTF-8 string.
    pub fn read_string(&mut self) -> SqlResult<&'a str> {
        let length =
            memchr::memchr(0, self.remaining).ok_or_else(|| build_violation("message has an unterminated string"))?;
        let bytes = self.read_bytes(length + 1)?;
        str::from_utf8(&bytes[..length]).map_err(|error| {
            SqlError::new(
                SqlState::CHARACTER_NOT_IN_REPERTOIRE,
                format!("invalid byte sequence for encoding \"UTF8\": 0x{:02x}", bytes[error.valid_up_to()]),
            )
        })
    }

    fn read_target(&mut self) -> SqlResult<Target<'a>> {
        match self.read_bytes(1)?[0] {
            b'S' => Ok(Target::Statement(self.read_string()?)),
            b'P' => Ok(Target::Portal(self.read_string()?)),
            kind => Err(build_violation(format!("invalid object kind {kind}"))),
        }
    }

    fn read_formats(&mut self) -> SqlResult<Formats> {
        let mut formats = Formats::default();
        for _ in 0..self.read_count()? {
            formats.0.push(match self.read_count()? {
                0 => Format::Text,
                1 => Format::Binary,
                code => return Err(build_violation(format!("invalid format code {code}"))),
            });
        }
        Ok(formats)
    }

    fn read_bind(&mut self) -> SqlResult<Bind<'a>> {
        let (portal, statement) = (self.read_string()?, self.read_string()?);
        let parameter_formats = self.read_formats()?;
        let parameter_count = self.read_count()?;
        let parameters = self.clone();
        for _ in 0..parameter_count {
            self.read_value()?;
        }
        Ok(Bind {
            portal,
            statement,
            parameter_formats,
            parameter_count,
            parameters,
            result_formats: self.read_formats()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const BIND_BODY: &[u8] = b"p\0s\0\0\x01\0\x01\0\x02\0\0\0\x01x\xff\xff\xff\xff\0\0";

    fn build_frame(tag: u8, body: &[u8]) -> Frame {
        let body = Bytes::copy_from_slice(body);
        Frame { tag, body }
    }

    #[test]
    fn decodes_bind_with_null_parameter() {
        let frame = build_frame(b'B', BIND_BODY);
        let Ok(Request::Bind(mut bind)) = frame.decode() else {
            panic!("expected a Bind request");
        };
        assert_eq!((bind.portal, bind.statement), ("p", "s"));
        assert_eq!(bind.parameter_formats.get_format(1), Format::Binary);
        assert_eq!(bind.result_formats.get_format(0), Format::Text);
        assert_eq!(bind.parameters.read_value(), Ok(Some(&b"x"[..])));
        assert_eq!(bind.parameters.read_value(), Ok(None));
    }

    #[test]
    fn rejects_every_truncation_of_bind() {
        for length in 0..BIND_BODY.len() {
            let error = build_frame(b'B', &BIND_BODY[..length]).decode().err();
            assert_eq!(error.unwrap().state, SqlState::PROTOCOL_VIOLATION);
        }
    }

    proptest! {
        #[test]
        fn arbitrary_bytes_decode_or_fail_with_a_client_error(
            tag in prop::sample::select(&b"QPBDECSHdcfX?"[..]),
            body in prop::collection::vec(prop_oneof![0..3u8, any::<u8>()], 0..24),
        ) {
            let errors = [build_frame(tag, &body).decode().err(), StartupRequest::decode(&body).err()];
            for error in errors.into_iter().flatten() {
                prop_assert_ne!(error.state, SqlState::INTERNAL_ERROR);
            }
        }
    }
}
