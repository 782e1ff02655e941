//! `COPY (SUBSCRIBE ...) TO STDOUT`: subscribers with the same changes share one encoding of them.
//!
//! Invariant: a cached encoding is a function of its key alone, which is the changes themselves and
//! everything that affects their format. So a subscriber receives only bytes that it would have
//! produced itself, whatever its query and its privileges. `journal/decisions/subscriber-encoding.md` has the measurements.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_repr::hash::RandomState;
use tidemark_repr::{Row, ScalarType, SqlResult, TimeZone};
use tidemark_sql::plan::CopyOptions;

use super::Subscription;
use super::envelope::Envelope;
use super::sequencer::Event;
use crate::copy::CopyEncoder;
use crate::protocol::Output;

/// An entry is needed only until the other subscribers have handled the same timestamp.
const SLOT_COUNT: usize = 512;
/// Larger changes are encoded row by row, so that the output is sent in parts.
const MAX_SHARED_EVENT_BYTES: usize = 16 << 10;
/// A larger encoding is not cached.
const MAX_ENCODING_BYTES: usize = 64 << 10;

/// Everything besides an event that determines its encoding.
#[derive(PartialEq)]
struct EventFormat {
    envelope: Envelope,
    options: CopyOptions,
    column_types: Vec<ScalarType>,
    time_zone: TimeZone,
}

struct Encoding {
    event: Event,
    format: Arc<EventFormat>,
    messages: Vec<u8>,
    row_count: u64,
}

/// The latest encodings of changes. It is direct-mapped: an entry replaces the one in its slot.
pub struct EncodingCache {
    hasher: RandomState,
    slots: Box<[Mutex<Option<Encoding>>]>,
}

impl Default for EncodingCache {
    fn default() -> Self {
        Self { hasher: RandomState::default(), slots: (0..SLOT_COUNT).map(|_| Mutex::default()).collect() }
    }
}

impl EncodingCache {
    /// Appends the encoding of `event` to `output`, and returns its row count. On a miss, `encode` does both.
    fn write_event(
        &self,
        event: &Event,
        format: &Arc<EventFormat>,
        output: &mut Output,
        encode: impl FnOnce(&mut Output) -> SqlResult<u64>,
    ) -> SqlResult<u64> {
        // Subscribers wake together, so they wait for the first one instead of repeating its work.
        let mut slot = self.slots[self.hasher.hash_one((event, format.envelope)) as usize % SLOT_COUNT].lock();
        if let Some(encoding) = slot.as_ref().filter(|encoding| encoding.event == *event && encoding.format == *format)
        {
            output.write_encoded(&encoding.messages);
            return Ok(encoding.row_count);
        }
        let start_offset = output.get_byte_size();
        let row_count = encode(output)?;
        let messages = &output.as_bytes()[start_offset..];
        if messages.len() <= MAX_ENCODING_BYTES {
            *slot =
                Some(Encoding { event: event.clone(), format: format.clone(), messages: messages.to_vec(), row_count });
        }
        Ok(row_count)
    }
}

/// Writes the events of one subscription as `CopyData` messages.
pub struct SubscriptionEncoder {
    format: Arc<EventFormat>,
}

impl SubscriptionEncoder {
    /// Creates the encoder of `subscription`, whose rows `encoder` formats.
    pub fn new(subscription: &Subscription, encoder: &CopyEncoder<'_>) -> Self {
        let column_types = encoder.columns.iter().map(|column| column.scalar_type).collect();
        let (envelope, options, time_zone) = (subscription.envelope, encoder.options.clone(), encoder.time_zone);
        Self { format: Arc::new(EventFormat { envelope, options, column_types, time_zone }) }
    }

    /// Writes the next event to `output`, and returns the number of rows written. If the event is
    /// large, its rows are left in `rows` instead, which must be empty.
    pub fn write_next_event(
        &self,
        subscription: &mut Subscription,
        cache: &EncodingCache,
        encoder: &mut CopyEncoder<'_>,
        rows: &mut VecDeque<Row>,
        output: &mut Output,
    ) -> SqlResult<u64> {
        let Some(event) = subscription.events.pop_front() else { return Ok(0) };
        if event.get_byte_size() > MAX_SHARED_EVENT_BYTES || encoder.has_pending_header() {
            subscription.push_rows(&event, rows);
            return Ok(0);
        }
        let mut encode = |output: &mut Output| {
            subscription.push_rows(&event, rows);
            let row_count = rows.len() as u64;
            rows.drain(..).try_for_each(|row| encoder.write_row(&row, output))?;
            Ok(row_count)
        };
        match event {
            Event::Progress(..) => encode(output),
            Event::Changes(..) => cache.write_event(&event, &self.format, output, encode),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_repr::Datum;
    use tidemark_sql::plan::CopyFormat;

    use super::*;

    fn build_format(format: CopyFormat) -> Arc<EventFormat> {
        let envelope =
            Envelope { column_count: 1, upsert_key_count: None, with_progress: false, with_resume_token: false };
        let (options, column_types) = (CopyOptions::new(format), vec![ScalarType::Int8]);
        Arc::new(EventFormat { envelope, options, column_types, time_zone: TimeZone::UTC })
    }

    fn build_event(timestamp: u64, value: i64) -> Event {
        Event::Changes(timestamp, [(Row::pack([Datum::Int(value)]), 1)].into_iter().collect())
    }

    /// Returns what the cache appends for `event`, whose encoding is `messages` on a miss.
    fn write_event(cache: &EncodingCache, event: &Event, format: CopyFormat, messages: &[u8]) -> Vec<u8> {
        let mut output = Output::default();
        output.write_encoded(b"earlier output");
        let start_offset = output.get_byte_size();
        let row_count = cache.write_event(event, &build_format(format), &mut output, |output| {
            output.write_encoded(messages);
            Ok(1)
        });
        assert_eq!(row_count, Ok(1));
        output.split_off(start_offset)
    }

    #[test]
    fn shares_an_encoding_only_for_an_equal_event_and_format() {
        let (cache, event) = (EncodingCache::default(), build_event(5, 1));
        assert_eq!(write_event(&cache, &event, CopyFormat::Text, b"first"), b"first");
        assert_eq!(write_event(&cache, &event, CopyFormat::Text, b"second"), b"first");
        assert_eq!(write_event(&cache, &event, CopyFormat::Csv, b"csv"), b"csv");
        // There are more events than slots, so some collide.
        for index in 0..2 * SLOT_COUNT as u64 {
            let (event, messages) = (build_event(index / 2, index as i64 % 2), index.to_be_bytes());
            assert_eq!(write_event(&cache, &event, CopyFormat::Text, &messages), messages);
        }
    }

    #[test]
    fn keeps_no_large_encoding() {
        let (cache, event) = (EncodingCache::default(), build_event(5, 1));
        write_event(&cache, &event, CopyFormat::Text, &vec![0; MAX_ENCODING_BYTES + 1]);
        assert_eq!(write_event(&cache, &event, CopyFormat::Text, b"second"), b"second");
    }
}
