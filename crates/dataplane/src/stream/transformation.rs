//! Collects the next message of each of several streams that read the same snapshot.

use smallvec::SmallVec;
use tidemark_expr::Mfp;
use tidemark_protocol::replica::Refusal;
use tidemark_repr::work::{charge_work, estimate_row_work};
use tidemark_repr::{SqlError, SqlState, UpdateBatch};

use super::transformer::{BatchTransformer, LimitExceeded, MAX_EXPANSION_BYTES};

/// The target size of a message of a snapshot, and by default of a stream that is behind.
pub(crate) const CHUNK_BYTES: usize = 256 << 10;
/// A larger message would not fit a frame, and so close the connection of other streams.
const MAX_MESSAGE_BYTES: usize = 900 << 20;

fn build_limit_refusal(message: String) -> Refusal {
    Refusal::Failed(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}

pub(super) fn check_message_size(byte_count: usize, limit_bytes: usize) -> Result<(), Refusal> {
    let limit_bytes = limit_bytes.min(MAX_MESSAGE_BYTES);
    if byte_count > limit_bytes {
        return Err(build_limit_refusal(format!(
            "the changes of one timestamp have at least {byte_count} bytes; the limit is {limit_bytes}"
        )));
    }
    Ok(())
}

pub(super) fn build_expansion_refusal(cause: &LimitExceeded) -> Refusal {
    match cause {
        LimitExceeded::Expansion => build_limit_refusal(format!(
            "the expressions of a view or subscription enlarge one batch of rows by more than {MAX_EXPANSION_BYTES} bytes"
        )),
        LimitExceeded::Memory(error) => Refusal::Failed(error.clone()),
    }
}

pub(super) fn charge_batch(batch: &UpdateBatch) {
    charge_work(estimate_row_work(batch.rows.len(), batch.rows.get_byte_size()));
}

#[derive(Default)]
struct PendingMessage {
    batches: SmallVec<[UpdateBatch; 1]>,
    byte_count: usize,
    /// Once it is set, further batches are discarded.
    refusal: Option<Refusal>,
}

impl PendingMessage {
    fn push_output(&mut self, output: Result<UpdateBatch, LimitExceeded>) {
        if self.refusal.is_some() {
            return;
        }
        self.refusal = match output {
            Ok(batch) => {
                charge_batch(&batch);
                self.byte_count += batch.get_byte_size();
                self.batches.push(batch);
                check_message_size(self.byte_count, MAX_MESSAGE_BYTES).err()
            }
            Err(cause) => Some(build_expansion_refusal(&cause)),
        };
    }
}

/// Applies the [`Mfp`]s of several streams in one pass over each input.
pub(super) struct Transformation {
    transformer: BatchTransformer,
    /// The index of the stream of each [`Mfp`] of `transformer`.
    transformed_indexes: Vec<usize>,
    /// The indexes of the streams without an [`Mfp`].
    unchanged_indexes: Vec<usize>,
    messages: Vec<PendingMessage>,
}

impl Transformation {
    /// `mfps` has one element per stream.
    pub fn new<'a>(mfps: impl Iterator<Item = Option<&'a Mfp>>) -> Self {
        let mfps: Vec<_> = mfps.collect();
        let (transformed_indexes, unchanged_indexes) = (0..mfps.len()).partition(|index| mfps[*index].is_some());
        Self {
            messages: mfps.iter().map(|_| PendingMessage::default()).collect(),
            transformer: BatchTransformer::new(mfps.into_iter().flatten().cloned().collect()),
            transformed_indexes,
            unchanged_indexes,
        }
    }

    /// Returns whether every stream takes more input before its message is sent.
    pub fn has_room(&self) -> bool {
        self.messages.iter().all(|message| message.refusal.is_none() && message.byte_count < CHUNK_BYTES)
    }

    pub fn push_input(&mut self, input: &UpdateBatch) {
        charge_batch(input);
        self.unchanged_indexes.iter().for_each(|index| self.messages[*index].push_output(Ok(input.clone())));
        self.transformer.transform_batch(input, None, |position, output| {
            self.messages[self.transformed_indexes[position]].push_output(output);
        });
    }

    /// Removes the outputs so far of the stream at `index`. After an error the stream must end.
    pub fn take_outputs(&mut self, index: usize) -> Result<SmallVec<[UpdateBatch; 1]>, Refusal> {
        let message = std::mem::take(&mut self.messages[index]);
        message.refusal.map_or(Ok(message.batches), Err)
    }
}
