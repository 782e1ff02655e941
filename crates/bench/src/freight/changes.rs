//! The change stream, as a pure function of the seed, the writer and the batch number.
//!
//! Each writer owns, in every feed, a sliding window of rows in one partition. Of five changes one
//! inserts at the head of the window, three update a Zipf-distributed row and one deletes the tail.
//! Rows refer to dimension rows by Zipf(1.0) too, and both hot sets drift. No two writers share a key,
//! so the order of batches within one timestamp does not matter.

use std::io::Write;

use super::schema::*;
use super::{Zipf, hash_values, mix_bits};
use crate::{Mix, Profile};

/// The hottest rows of a window move every this many batches of one feed.
const HOT_SET_BATCHES: u64 = 8;
/// The hottest dimension rows move this many times per turnover of a window.
const DRIFTS_PER_WINDOW: u64 = 8;
/// One batch in this many also changes a dimension, in the same transaction.
const CROSS_LOG_PERIOD: u64 = 100;
/// With `--mix operations`, one feed row in [`HOT_KEY_PERIOD`] refers to this row of a key dimension.
pub(crate) const HOT_KEY: u16 = 1;
const HOT_KEY_PERIOD: u64 = 5;
/// A row is due less than this long after it was written, so that rows become overdue throughout a run.
const MAX_DUE_DELAY_MS: u64 = 20_000;
/// The low bits of a primary key, which are chosen so that it lies in its writer's partition.
const PARTITION_BIT_COUNT: u32 = 12;

/// The values of a feed row that views read.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FeedRow {
    /// The row's position in its writer's sequence of inserts.
    pub(crate) sequence: u64,
    pub(crate) depot: u16,
    pub(crate) references: [u16; REFERENCE_COUNT],
    pub(crate) status: u8,
    pub(crate) amount_cents: u32,
    pub(crate) delay_minutes: Option<i16>,
    /// This field and the following ones are columns only with `--mix operations`.
    pub(crate) list_keys: [u16; KEY_DIMENSION_COUNT],
    pub(crate) event_ms: u64,
    due_delay_ms: u16,
}

impl FeedRow {
    /// Returns the sequence of the shipment that this row belongs to, in the same writer.
    pub(crate) fn get_parent_sequence(&self) -> u64 {
        self.sequence & !1
    }

    pub(crate) fn get_due_ms(&self) -> u64 {
        self.event_ms + u64::from(self.due_delay_ms)
    }

    pub(crate) fn get_status_name(&self) -> &'static str {
        STATUSES[usize::from(self.status)]
    }

    pub(crate) fn is_delivered(&self) -> bool {
        self.get_status_name() == "delivered"
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Change {
    /// Sets the row to the version that [`Generator::build_row`] derives from `version`.
    Upsert {
        sequence: u64,
        version: u64,
    },
    Delete {
        sequence: u64,
    },
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct DimensionRow {
    pub(crate) dimension: usize,
    pub(crate) id: u16,
    pub(crate) tier: u8,
    pub(crate) rate: u8,
}

impl DimensionRow {
    pub(crate) fn write_upsert(&self, output: &mut Vec<u8>) {
        let Self { dimension, id, tier, rate } = *self;
        writeln!(output, "U\t{id}\t{} {id}\t{tier}\t{rate}", DIMENSIONS[dimension].table).ok();
    }
}

pub(crate) struct Generator {
    pub(crate) profile: Profile,
    /// The live rows of one writer in one feed.
    pub(crate) window_rows: u64,
    row_ranks: Zipf,
    dimension_ranks: Vec<Zipf>,
}

impl Generator {
    pub(crate) fn new(profile: &Profile) -> Self {
        let window_rows = profile.rows / profile.writers / FEEDS.len() as u64;
        Self {
            profile: profile.clone(),
            window_rows,
            row_ranks: Zipf::new(window_rows as usize),
            dimension_ranks: DIMENSIONS.iter().map(|dimension| Zipf::new(dimension.row_count.into())).collect(),
        }
    }

    /// Returns the feed that a batch changes. Each writer takes the feeds in turn.
    pub(crate) fn get_feed(&self, writer: u64, batch: u64) -> usize {
        (writer + batch) as usize % FEEDS.len()
    }

    /// Returns the oldest live sequence of the batch's feed before the batch.
    fn get_tail(&self, batch: u64) -> u64 {
        batch / FEEDS.len() as u64 * (self.profile.batch_changes / 5)
    }

    /// Returns the sequence that `batch` is most likely to update.
    fn get_hottest_sequence(&self, batch: u64) -> u64 {
        let hot_period = HOT_SET_BATCHES * FEEDS.len() as u64;
        self.get_tail(batch - batch % hot_period) + self.window_rows - 1
    }

    /// Draws a row of the window that starts at `tail`. A rank that has left the window wraps around to its newest rows.
    fn choose_sequence(&self, hottest: u64, tail: u64, random: u64) -> u64 {
        let ranked = hottest - self.row_ranks.sample(random);
        tail + (ranked as i64 - tail as i64).rem_euclid(self.window_rows as i64) as u64
    }

    /// Draws a shipment as the updates around `batch` do, and returns its primary key.
    pub(crate) fn choose_shipment_id(&self, batch: u64, random: u64) -> u64 {
        let sequence = self.choose_sequence(self.get_hottest_sequence(batch), self.get_tail(batch), random);
        self.get_row_id((random >> 32) % self.profile.writers, sequence)
    }

    pub(crate) fn list_changes(&self, writer: u64, batch: u64) -> impl Iterator<Item = Change> {
        let batch_seed = hash_values(&[self.profile.seed, writer, batch]);
        let hottest = self.get_hottest_sequence(batch);
        let first_tail = self.get_tail(batch);
        (0..self.profile.batch_changes).map(move |index| {
            let version = hash_values(&[batch_seed, index]);
            let (tail, window_rows) = (first_tail + index / 5, self.window_rows);
            match index % 5 {
                3 => Change::Delete { sequence: tail },
                4 => Change::Upsert { sequence: tail + window_rows, version },
                _ => Change::Upsert { sequence: self.choose_sequence(hottest, tail, mix_bits(version)), version },
            }
        })
    }

    /// Lists the rows of a window before the first batch.
    pub(crate) fn list_initial_rows(&self, writer: u64, feed: usize) -> impl Iterator<Item = Change> {
        let seed = self.profile.seed;
        (0..self.window_rows).map(move |sequence| Change::Upsert {
            sequence,
            version: hash_values(&[seed, writer, feed as u64, sequence]),
        })
    }

    /// Returns the dimension row that the batch's transaction also changes.
    pub(crate) fn find_dimension_change(&self, writer: u64, batch: u64) -> Option<DimensionRow> {
        let random = hash_values(&[self.profile.seed, writer, batch, 1]);
        let dimension = (random >> 32) as usize % DIMENSIONS.len();
        let owned_count =
            u64::from(DIMENSIONS[dimension].row_count).checked_sub(writer)?.div_ceil(self.profile.writers);
        let id = writer + mix_bits(random).checked_rem(owned_count)? * self.profile.writers;
        random.is_multiple_of(CROSS_LOG_PERIOD).then(|| self.build_dimension_row(dimension, id as u16, batch + 1))
    }

    pub(crate) fn build_dimension_row(&self, dimension: usize, id: u16, version: u64) -> DimensionRow {
        let random = hash_values(&[self.profile.seed, dimension as u64, id.into(), version]);
        DimensionRow { dimension, id, tier: random as u8 % TIER_COUNT, rate: 1 + (random >> 8) as u8 % 9 }
    }

    /// Draws the dimension row that the feed row `sequence` refers to.
    fn choose_reference(&self, dimension: usize, sequence: u64, random: u64) -> u16 {
        let has_hot_key = self.profile.mix == Mix::Operations && dimension < KEY_DIMENSION_COUNT;
        // `Zipf::sample` reads only the low 32 bits, so the two draws are independent.
        if has_hot_key && (random >> 32).is_multiple_of(HOT_KEY_PERIOD) {
            return HOT_KEY;
        }
        let drift = sequence * DRIFTS_PER_WINDOW / self.window_rows;
        // The prime stride scatters the ranks over the identifiers.
        ((self.dimension_ranks[dimension].sample(random) + drift * 3) * 7919
            % u64::from(DIMENSIONS[dimension].row_count)) as u16
    }

    /// Draws a dimension row as the writes around `batch` do, so that reads favour changing keys.
    pub(crate) fn choose_read_key(&self, dimension: usize, batch: u64, random: u64) -> u16 {
        self.choose_reference(dimension, self.get_tail(batch) + self.window_rows - 1, random)
    }

    pub(crate) fn build_row(&self, writer: u64, feed: usize, sequence: u64, version: u64, event_ms: u64) -> FeedRow {
        let mut row = FeedRow { sequence, event_ms, ..FeedRow::default() };
        row.depot = (hash_values(&[self.profile.seed, writer, row.get_parent_sequence()]) % DEPOT_COUNT as u64) as u16;
        let identity = hash_values(&[self.profile.seed, writer, feed as u64, sequence, 2]);
        row.references = std::array::from_fn(|index| {
            self.choose_reference(get_referenced_dimension(feed, index), sequence, mix_bits(identity ^ index as u64))
        });
        row.status = (version % STATUSES.len() as u64) as u8;
        row.amount_cents = (version >> 8) as u32 % 500_000 + 1;
        row.delay_minutes = (version >> 60 != 0).then_some(((version >> 40) as u16 % 600) as i16 - 120);
        if self.profile.mix == Mix::Operations {
            row.list_keys = std::array::from_fn(|key| choose_list_key(key, hash_values(&[identity, key as u64])));
            row.due_delay_ms = (hash_values(&[identity, version]) % MAX_DUE_DELAY_MS) as u16;
        }
        row
    }

    /// Returns the primary key of a row: a number that no other row has and that lies in the writer's partition.
    pub(crate) fn get_row_id(&self, writer: u64, sequence: u64) -> u64 {
        let first = (sequence * self.profile.writers + writer) << PARTITION_BIT_COUNT;
        let partitions = self.profile.partitions;
        (first..first + (1 << PARTITION_BIT_COUNT))
            .find(|id| mix_bits(*id) % partitions == writer % partitions)
            .unwrap_or(first)
    }

    /// Returns the writer and the sequence of the row with the primary key `id`.
    pub(crate) fn split_row_id(&self, id: u64) -> (u64, u64) {
        let row_number = id >> PARTITION_BIT_COUNT;
        (row_number % self.profile.writers, row_number / self.profile.writers)
    }

    /// Appends `change` as one line of `COPY ... WITH (CHANGES)`.
    pub(crate) fn write_change(&self, writer: u64, feed: usize, change: Change, event_ms: u64, output: &mut Vec<u8>) {
        let (sequence, version) = match change {
            Change::Upsert { sequence, version } => (sequence, version),
            Change::Delete { sequence } => return drop(writeln!(output, "D\t{}", self.get_row_id(writer, sequence))),
        };
        let row = self.build_row(writer, feed, sequence, version, event_ms);
        let (id, parent_id) = (self.get_row_id(writer, sequence), self.get_row_id(writer, row.get_parent_sequence()));
        output.push(b'U');
        write_integers([id, row.depot.into(), parent_id].into_iter().chain(row.references.map(u64::from)), output);
        let (status, cents) = (row.get_status_name(), row.amount_cents);
        write!(output, "\t{status}\t{}.{:02}\t", cents / 100, cents % 100).ok();
        let mut digits = itoa::Buffer::new();
        output.extend_from_slice(row.delay_minutes.map_or("\\N", |delay| digits.format(delay)).as_bytes());
        let remark = ["\\N", "liftgate required", "temperature controlled", "call before delivery"]
            [(version >> 56) as usize % 4];
        write!(output, "\tHLF-{:016X}-FREIGHT\t{remark}", mix_bits(id)).ok();
        if self.profile.mix == Mix::Operations {
            write_integers(row.list_keys.map(u64::from).into_iter().chain([event_ms, row.get_due_ms()]), output);
        }
        output.push(b'\n');
    }
}

/// Draws a row of `dimension`. The probability falls from 3 times the mean for the first row to 0.6 times for the last.
fn choose_list_key(dimension: usize, random: u64) -> u16 {
    let uniform = f64::from(random as u32) / (1u64 << 32) as f64;
    let quantile = (uniform + 2.0 * uniform * uniform) / 3.0;
    (quantile * f64::from(DIMENSIONS[dimension].row_count)) as u16
}

/// Appends a tab before each value.
fn write_integers(values: impl Iterator<Item = u64>, output: &mut Vec<u8>) {
    for value in values {
        output.push(b'\t');
        output.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
    }
}
