//! Messages to the client.

use bytes::BufMut;
use tidemark_repr::limits::check_output_size;
use tidemark_repr::{Column, RowRef, ScalarType, SqlError, SqlResult, TimeZone, write_binary, write_text};

use super::{Format, Formats};

/// The capacity that an idle connection's output buffer keeps.
const RETAINED_OUTPUT_BYTES: usize = 32 << 10;

/// How serious an error or a notice is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Severity {
    /// The connection closes.
    Fatal,
    /// The statement failed.
    Error,
    /// The statement succeeded, but probably not as intended.
    Warning,
    /// Information.
    Notice,
}

/// The state that `ReadyForQuery` reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum TransactionStatus {
    /// No transaction block is open.
    Idle = b'I',
    /// A transaction block is open.
    InBlock = b'T',
    /// The open transaction block has failed.
    Failed = b'E',
}

/// A message without a body.
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub enum Signal {
    /// Answers `Parse`.
    ParseComplete = b'1',
    /// Answers `Bind`.
    BindComplete = b'2',
    /// Answers `Close`.
    CloseComplete = b'3',
    /// Describes a statement that returns no rows.
    NoData = b'n',
    /// Ends an `Execute` that reached its row limit.
    PortalSuspended = b's',
    /// Answers a query without a statement.
    EmptyQuery = b'I',
    /// Ends the output of `COPY TO STDOUT`.
    CopyDone = b'c',
}

/// The text of `CommandComplete`.
#[derive(Clone, Copy, Debug)]
pub enum CommandTag {
    /// The text alone.
    Plain(&'static str),
    /// The text followed by a row count.
    Counted(&'static str),
}

/// A step of authentication.
#[derive(Clone, Copy, Debug)]
#[repr(i32)]
pub enum AuthenticationStep {
    /// The client is authenticated.
    Ok = 0,
    /// Lists the SASL mechanisms.
    SaslStart = 10,
    /// Carries a SASL challenge.
    SaslContinue = 11,
    /// Carries the SASL outcome.
    SaslFinal = 12,
}

/// Encoded messages that have not been sent yet.
#[derive(Debug, Default)]
pub struct Output {
    bytes: Vec<u8>,
    /// The start and the end of the latest message that ends an `Execute`, if it is still in `bytes`.
    last_completion: Option<(usize, usize)>,
}

impl Output {
    /// Returns the encoded messages.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the size of the encoded messages.
    pub fn get_byte_size(&self) -> usize {
        self.bytes.len()
    }

    /// Removes all messages.
    pub fn clear(&mut self) {
        self.last_completion = None;
        self.bytes.clear();
        self.bytes.shrink_to(RETAINED_OUTPUT_BYTES);
    }

    /// Removes and returns the messages from `offset` onwards.
    pub fn split_off(&mut self, offset: usize) -> Vec<u8> {
        let tail = self.bytes[offset..].to_vec();
        self.bytes.truncate(offset);
        self.last_completion = None;
        tail
    }

    /// Removes the last message if it ends an `Execute`.
    pub fn remove_final_completion(&mut self) {
        if let Some((start, _)) = self.last_completion.take().filter(|(_, end)| *end == self.bytes.len()) {
            self.bytes.truncate(start);
        }
    }

    /// Appends messages that are already encoded.
    pub fn write_encoded(&mut self, messages: &[u8]) {
        self.bytes.extend_from_slice(messages);
    }

    /// Appends a message without a body.
    pub fn write_signal(&mut self, signal: Signal) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[signal as u8, 0, 0, 0, 4]);
        if matches!(signal, Signal::EmptyQuery | Signal::PortalSuspended) {
            self.last_completion = Some((start, self.bytes.len()));
        }
    }

    /// Appends `ReadyForQuery`.
    pub fn write_ready(&mut self, status: TransactionStatus) {
        self.bytes.extend_from_slice(&[b'Z', 0, 0, 0, 5, status as u8]);
    }

    /// Appends an authentication request.
    pub fn write_authentication(&mut self, step: AuthenticationStep, payload: &str) {
        self.write_message(b'R', |body| {
            body.put_i32(step as i32);
            body.put_slice(payload.as_bytes());
        });
    }

    /// Tells the client that only protocol 3.0 is spoken, without `unknown_options`.
    pub fn write_protocol_negotiation(&mut self, unknown_options: &[&str]) {
        self.write_message(b'v', |body| {
            body.put_i32(3 << 16);
            body.put_i32(unknown_options.len() as i32);
            unknown_options.iter().for_each(|option| put_string(body, option));
        });
    }

    /// Appends the values that a cancel request must repeat.
    pub fn write_backend_key(&mut self, process_id: i32, secret_key: i32) {
        self.write_message(b'K', |body| {
            body.put_i32(process_id);
            body.put_i32(secret_key);
        });
    }

    /// Reports the value of a setting.
    pub fn write_parameter_status(&mut self, name: &str, value: &str) {
        self.write_message(b'S', |body| {
            put_string(body, name);
            put_string(body, value);
        });
    }

    /// Appends `ErrorResponse` or `NoticeResponse`.
    pub fn write_error(&mut self, severity: Severity, error: &SqlError) {
        let (tag, severity) = match severity {
            Severity::Fatal => (b'E', "FATAL"),
            Severity::Error => (b'E', "ERROR"),
            Severity::Warning => (b'N', "WARNING"),
            Severity::Notice => (b'N', "NOTICE"),
        };
        let state = error.state.to_string();
        // Drivers prepare a cached statement again only if the error names this routine of PostgreSQL.
        let is_stale_plan = error.state == tidemark_repr::SqlState::FEATURE_NOT_SUPPORTED
            && error.message.starts_with("cached plan must not change");
        let fields = [
            (b'S', Some(severity)),
            (b'V', Some(severity)),
            (b'C', Some(state.as_str())),
            (b'M', Some(error.message.as_str())),
            (b'D', error.detail.as_deref()),
            (b'H', error.hint.as_deref()),
            (b'R', is_stale_plan.then_some("RevalidateCachedQuery")),
        ];
        self.write_message(tag, |body| {
            for (code, value) in fields {
                if let Some(value) = value {
                    body.push(code);
                    put_string(body, &value.replace('\0', "\\0"));
                }
            }
            body.push(0);
        });
    }

    /// Appends `CommandComplete`.
    pub fn write_completion(&mut self, tag: &str) {
        self.write_completion_message(|body| put_string(body, tag));
    }

    fn write_completion_message(&mut self, write_body: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        self.write_message(b'C', write_body);
        self.last_completion = Some((start, self.bytes.len()));
    }

    /// Appends `CommandComplete` with a row count after the `tag`.
    pub fn write_counted_completion(&mut self, tag: &str, row_count: u64) {
        self.write_completion_message(|body| {
            body.put_slice(tag.as_bytes());
            body.push(b' ');
            put_string(body, itoa::Buffer::new().format(row_count));
        });
    }

    /// Appends `CommandComplete`, with `row_count` if `tag` has one.
    pub fn write_tagged_completion(&mut self, tag: CommandTag, row_count: u64) {
        match tag {
            CommandTag::Plain(tag) => self.write_completion(tag),
            CommandTag::Counted(tag) => self.write_counted_completion(tag, row_count),
        }
    }

    /// Appends `ParameterDescription`.
    pub fn write_parameter_description(&mut self, types: &[ScalarType]) {
        self.write_message(b't', |body| {
            body.put_u16(types.len() as u16);
            types.iter().for_each(|scalar_type| body.put_u32(scalar_type.get_oid()));
        });
    }

    /// Appends `RowDescription`.
    pub fn write_row_description(&mut self, columns: &[Column], formats: &Formats) {
        self.write_message(b'T', |body| {
            body.put_u16(columns.len() as u16);
            for (index, column) in columns.iter().enumerate() {
                put_string(body, &column.name);
                // The source table and its attribute number are not reported.
                body.put_bytes(0, 6);
                body.put_u32(column.scalar_type.get_oid());
                body.put_i16(column.scalar_type.get_length());
                body.put_i32(column.scalar_type.get_modifier());
                body.put_i16(formats.get_format(index) as i16);
            }
        });
    }

    /// Appends `DataRow`, or nothing if the row is too large.
    pub fn write_data_row(&mut self, row: &RowRef, encoding: RowEncoding<'_>) -> SqlResult<()> {
        self.try_write_message(b'D', |body| encoding.encode_tuple(row, body))
    }

    /// Appends `CopyData` with the row that `write_row` appends, or nothing if that fails.
    pub fn write_copy_row(&mut self, write_row: impl FnOnce(&mut Vec<u8>) -> SqlResult<()>) -> SqlResult<()> {
        self.try_write_message(b'd', write_row)
    }

    /// Appends `CopyInResponse`.
    pub fn write_copy_in_response(&mut self, format: Format, column_count: usize) {
        self.write_copy_response(b'G', format, column_count);
    }

    /// Appends `CopyOutResponse`.
    pub fn write_copy_out_response(&mut self, format: Format, column_count: usize) {
        self.write_copy_response(b'H', format, column_count);
    }

    /// Appends `CopyData` with the bytes that `write_data` appends.
    pub fn write_copy_data(&mut self, write_data: impl FnOnce(&mut Vec<u8>)) {
        self.write_message(b'd', write_data);
    }

    fn write_copy_response(&mut self, tag: u8, format: Format, column_count: usize) {
        self.write_message(tag, |body| {
            body.push(format as u8);
            body.put_u16(column_count as u16);
            (0..column_count).for_each(|_| body.put_i16(format as i16));
        });
    }

    #[inline]
    fn try_write_message(&mut self, tag: u8, write_body: impl FnOnce(&mut Vec<u8>) -> SqlResult<()>) -> SqlResult<()> {
        let start = self.bytes.len();
        self.bytes.push(tag);
        put_with_length(&mut self.bytes, 4, write_body).inspect_err(|_| self.bytes.truncate(start))
    }

    fn write_message(&mut self, tag: u8, write_body: impl FnOnce(&mut Vec<u8>)) {
        self.bytes.push(tag);
        put_with_length(&mut self.bytes, 4, write_body);
    }
}

/// How the columns of a result are encoded.
#[derive(Clone, Copy)]
pub struct RowEncoding<'a> {
    /// The columns.
    pub columns: &'a [Column],
    /// The format of each column.
    pub formats: &'a Formats,
    /// The zone in which `timestamptz` text is written.
    pub time_zone: TimeZone,
}

impl RowEncoding<'_> {
    /// Appends a column count and length-prefixed values, as in `DataRow` and binary `COPY`.
    pub fn encode_tuple(self, row: &RowRef, output: &mut Vec<u8>) -> SqlResult<()> {
        let start = output.len();
        output.put_u16(self.columns.len() as u16);
        let mut datums = row.iter();
        for (index, column) in self.columns.iter().enumerate() {
            let datum = datums.next().unwrap_or_default();
            if datum.is_null() {
                output.put_i32(-1);
                continue;
            }
            put_with_length(output, 0, |value| match self.formats.get_format(index) {
                Format::Text => write_text(datum, column.scalar_type, self.time_zone, value),
                Format::Binary => write_binary(datum, column.scalar_type, value),
            })?;
            check_output_size(output.len() - start, row)?;
        }
        Ok(())
    }
}

fn put_string(output: &mut Vec<u8>, text: &str) {
    output.extend_from_slice(text.as_bytes());
    output.push(0);
}

/// Appends the bytes of `write_body`, preceded by their length plus `extra_length`.
#[inline]
fn put_with_length<T>(output: &mut Vec<u8>, extra_length: usize, write_body: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    output.extend_from_slice(&[0; 4]);
    let start = output.len();
    let result = write_body(output);
    let length = (output.len() - start + extra_length) as u32;
    output[start - 4..start].copy_from_slice(&length.to_be_bytes());
    result
}
