//! The change stream, as a pure function of the seed, the writer and the batch number.
//!
//! Each writer owns, in every feed, a sliding window of rows in one partition. Of five changes one
//! inserts at the head of the window, three update a Zipf-distributed row and one deletes the tail.
//! Rows refer to dimension rows by Zipf(1.0) too, and both hot sets drift. No two writers share a key,
//! so the order of batches within one timestamp does not matter.

use std::io::Write;

use super::schema::*;
use super::{Zipf, hash_values, mix_bits};
use crate::Profile;

/// The hottest rows of a window move every this many batches of one feed.
const HOT_SET_BATCHES: u64 = 8;
/// The hottest dimension rows move this many times per turnover of a window.
const DRIFTS_PER_WINDOW: u64 = 8;
/// One batch in this many also changes a dimension, in the same transaction.
const CROSS_LOG_PERIOD: u64 = 100;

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
}

impl FeedRow {
    /// Returns the sequence of the shipment that this row belongs to, in the same writer.
    pub(crate) fn get_parent_sequence(&self) -> u64 {
        self.sequence & !1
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

    pub(crate) fn list_changes(&self, writer: u64, batch: u64) -> impl Iterator<Item = Change> {
        let batch_seed = hash_values(&[self.profile.seed, writer, batch]);
        let hot_period = HOT_SET_BATCHES * FEEDS.len() as u64;
        let hottest = self.get_tail(batch - batch % hot_period) + self.window_rows - 1;
        let first_tail = self.get_tail(batch);
        (0..self.profile.batch_changes).map(move |index| {
            let version = hash_values(&[batch_seed, index]);
            let (tail, window_rows) = (first_tail + index / 5, self.window_rows);
            match index % 5 {
                3 => Change::Delete { sequence: tail },
                4 => Change::Upsert { sequence: tail + window_rows, version },
                _ => {
                    // A rank that has left the window wraps around to its newest rows.
                    let ranked = hottest - self.row_ranks.sample(mix_bits(version));
                    let offset = (ranked as i64 - tail as i64).rem_euclid(window_rows as i64);
                    Change::Upsert { sequence: tail + offset as u64, version }
                }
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
        let drift = sequence * DRIFTS_PER_WINDOW / self.window_rows;
        // The prime stride scatters the ranks over the identifiers.
        ((self.dimension_ranks[dimension].sample(random) + drift * 3) * 7919
            % u64::from(DIMENSIONS[dimension].row_count)) as u16
    }

    /// Draws a dimension row as the writes around `batch` do, so that reads favour changing keys.
    pub(crate) fn choose_read_key(&self, dimension: usize, batch: u64, random: u64) -> u16 {
        self.choose_reference(dimension, self.get_tail(batch) + self.window_rows - 1, random)
    }

    pub(crate) fn build_row(&self, writer: u64, feed: usize, sequence: u64, version: u64) -> FeedRow {
        let mut row = FeedRow { sequence, ..FeedRow::default() };
        row.depot = (hash_values(&[self.profile.seed, writer, row.get_parent_sequence()]) % DEPOT_COUNT as u64) as u16;
        let identity = hash_values(&[self.profile.seed, writer, feed as u64, sequence, 2]);
        row.references = std::array::from_fn(|index| {
            self.choose_reference(get_referenced_dimension(feed, index), sequence, mix_bits(identity ^ index as u64))
        });
        row.status = (version % STATUSES.len() as u64) as u8;
        row.amount_cents = (version >> 8) as u32 % 500_000 + 1;
        row.delay_minutes = (version >> 60 != 0).then_some(((version >> 40) as u16 % 600) as i16 - 120);
        row
    }

    /// Returns the primary key of a row: a number that no other row has and that lies in the writer's partition.
    fn get_row_id(&self, writer: u64, sequence: u64) -> u64 {
        let first = (sequence * self.profile.writers + writer) << 12;
        let partitions = self.profile.partitions;
        (first..first + (1 << 12)).find(|id| mix_bits(*id) % partitions == writer % partitions).unwrap_or(first)
    }

    /// Appends `change` as one line of `COPY ... WITH (CHANGES)`.
    pub(crate) fn write_change(&self, writer: u64, feed: usize, change: Change, output: &mut Vec<u8>) {
        let (sequence, version) = match change {
            Change::Upsert { sequence, version } => (sequence, version),
            Change::Delete { sequence } => return drop(writeln!(output, "D\t{}", self.get_row_id(writer, sequence))),
        };
        let row = self.build_row(writer, feed, sequence, version);
        let (id, parent_id) = (self.get_row_id(writer, sequence), self.get_row_id(writer, row.get_parent_sequence()));
        output.push(b'U');
        for value in [id, row.depot.into(), parent_id].into_iter().chain(row.references.map(u64::from)) {
            output.push(b'\t');
            output.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
        }
        let (status, cents) = (STATUSES[usize::from(row.status)], row.amount_cents);
        write!(output, "\t{status}\t{}.{:02}\t", cents / 100, cents % 100).ok();
        let mut digits = itoa::Buffer::new();
        output.extend_from_slice(row.delay_minutes.map_or("\\N", |delay| digits.format(delay)).as_bytes());
        let remark = ["\\N", "liftgate required", "temperature controlled", "call before delivery"]
            [(version >> 56) as usize % 4];
        writeln!(output, "\tHLF-{:016X}-FREIGHT\t{remark}", mix_bits(id)).ok();
    }
}
