//! Replays the segments of a directory.
//!
//! Replay stops at the first invalid frame, so the result is a state that the replica once had. What follows is a
//! **torn tail** if it was never fsynced, and so never acknowledged. It is **corruption** if one of these, each written
//! only after an fsync, shows that the log was longer: the sync mark, a frame of a later batch, or a later segment.
//!
//! A torn tail is discarded. Corruption is discarded only if peers hold the log, in which case the rejoin rule makes
//! the earlier state safe to start from. Either way a copy of the discarded bytes stays in the directory.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use tidemark_repr::LogPosition;
use tidemark_runtime::fs::{self, File};

use super::WalConfig;
use super::frame::decode_header_frame;
use super::index::LogIndex;
use super::record::Record;
use super::segment::{Location, Segment, SegmentFile, build_copy_path, get_segment_path, list_segments};
use super::stored::{SegmentHeader, StoredRecord};
use super::sync_mark::SyncMark;

/// The remedy for a corrupt file of a group with one replica.
pub const RESTORE_HINT: &str = "the group has no peer; repair the file, or restore a backup into a new deployment";
/// A write of at most this size is atomic.
const SECTOR_BYTES: usize = 512;

/// The state that replay has reached.
#[derive(Default)]
pub struct Recovered {
    pub index: LogIndex,
    pub segments: VecDeque<Segment>,
    /// The end of the last valid frame, which is in the last of `segments`.
    pub end: SyncMark,
    /// The bytes of that segment after `end`, without the zero padding.
    invalid_tail: Vec<u8>,
    /// Whether `invalid_tail` itself shows that its start was fsynced.
    is_tail_synced: bool,
    /// Replay stops before a truncation that removes this entry.
    retained: Option<LogPosition>,
}

/// Replays the log and removes what follows its valid prefix. It changes no file if it reports corruption.
pub fn recover_segments(config: &WalConfig) -> io::Result<Recovered> {
    let directory = &config.directory;
    let sequences = list_segments(directory)?;
    let mut recovered = Recovered::default();
    for &sequence in &sequences {
        let is_continuation = recovered.replay_segment(config, sequence)?;
        if !is_continuation {
            break;
        }
    }
    let unreplayed = &sequences[recovered.segments.len()..];
    let has_later_segment = match unreplayed {
        [] => false,
        [sequence] => !is_unwritten_segment(&get_segment_path(directory, *sequence))?,
        _ => true,
    };
    let is_mark_later = SyncMark::read_from(directory)? > recovered.end;
    let is_corrupt = is_mark_later || has_later_segment || recovered.is_tail_synced;
    if is_corrupt {
        let cause = recovered.describe_corruption(directory);
        if !config.has_peers {
            return Err(io::Error::new(io::ErrorKind::InvalidData, format!("{cause}, and {RESTORE_HINT}")));
        }
        tracing::error!("{cause}; recovering the rest from peers");
    }
    let extension = if is_corrupt { "corrupt" } else { "torn" };
    // Last to first, so that a crash leaves no gap.
    for &sequence in unreplayed.iter().rev() {
        let path = get_segment_path(directory, sequence);
        fs::rename(&path, build_copy_path(&path, extension))?;
        fs::sync_directory(directory)?;
    }
    recovered.seal_last_segment(directory, extension)?;
    if is_mark_later {
        SyncMark::remove_file(directory)?;
    }
    Ok(recovered)
}

/// Returns the log as it was before a truncation removed the entry at `position`, if the segments still have that entry.
/// It changes no file.
pub fn replay_until_truncation(config: &WalConfig, position: LogPosition) -> io::Result<Option<LogIndex>> {
    let mut recovered = Recovered { retained: Some(position), ..Recovered::default() };
    for sequence in list_segments(&config.directory)? {
        if !recovered.replay_segment(config, sequence)? {
            break;
        }
    }
    Ok(Some(recovered.index).filter(|index| index.get_position(position.index) == Some(position)))
}

/// Returns whether a crash interrupted the creation of the segment at `path`, which is not atomic in format 1.
fn is_unwritten_segment(path: &Path) -> io::Result<bool> {
    let bytes = fs::read(path)?;
    Ok(bytes.len() <= SECTOR_BYTES && bytes.iter().all(|byte| *byte == 0))
}

impl Recovered {
    /// Replays the valid frames of a segment. Returns false, without an effect, unless its header continues `self.end`.
    /// It also returns false at a truncation of `self.retained`.
    fn replay_segment(&mut self, config: &WalConfig, sequence: u64) -> io::Result<bool> {
        let path = get_segment_path(&config.directory, sequence);
        let bytes = fs::read(&path)?;
        let Some((header, mut offset)) = decode_header_frame::<SegmentHeader>(&bytes)? else {
            return Ok(false);
        };
        let framing = header.get_framing();
        config.identity.check_identity(&header.identity.into())?;
        if !self.segments.is_empty() && (self.end.sequence + 1, self.end.length) != (sequence, header.previous_length) {
            return Ok(false);
        }
        self.index.vote = self.index.vote.max(header.vote.map(Into::into));
        let segment = Arc::new(SegmentFile { path, framing });
        let mut end_index = 0;
        while let Some((body, length)) = framing.split_frame(&bytes[offset..], offset as u64) {
            match framing.get_format().decode_value::<StoredRecord>(body)?.into() {
                Record::Vote(vote) => self.index.vote = Some(vote),
                Record::Truncate { first_index } if self.is_retained(first_index) => return Ok(false),
                Record::Truncate { first_index } => self.index.truncate_entries(first_index),
                Record::Entry(entry) => {
                    let index = entry.position.index;
                    if let Some(last) = self.index.get_last().filter(|last| last.index + 1 != index) {
                        let previous = last.index;
                        return Err(io::Error::other(format!(
                            "segment {sequence} has entry {index} after entry {previous}"
                        )));
                    }
                    end_index = end_index.max(index + 1);
                    let location = Location { segment: segment.clone(), offset: offset as u64, length };
                    self.index.push_entry(entry, Some(location));
                    self.index.evict_bodies(config.options.cache_bytes, u64::MAX);
                }
            }
            offset += length;
        }
        self.segments.push_back(Segment { sequence, end_index, file: segment });
        self.end = SyncMark { sequence, length: offset as u64 };
        let tail_length = bytes[offset..].iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1);
        self.invalid_tail = bytes[offset..][..tail_length].to_vec();
        self.is_tail_synced = tail_length > 0 && framing.has_later_batch(&bytes, offset);
        Ok(true)
    }

    /// Returns whether the log holds `self.retained` at or after `first_index`.
    fn is_retained(&self, first_index: u64) -> bool {
        self.retained
            .is_some_and(|entry| entry.index >= first_index && self.index.get_position(entry.index) == Some(entry))
    }

    fn describe_corruption(&self, directory: &Path) -> String {
        if self.segments.is_empty() {
            return format!("the log in {} is corrupt: its first segment is missing or invalid", directory.display());
        }
        let path = get_segment_path(directory, self.end.sequence);
        format!(
            "the log is corrupt: fsynced records after offset {} of {} are missing or invalid",
            self.end.length,
            path.display()
        )
    }

    /// Moves the invalid tail to a file with `extension`, and fsyncs records that a killed process left in the page cache.
    fn seal_last_segment(&self, directory: &Path, extension: &str) -> io::Result<()> {
        if self.segments.is_empty() {
            return Ok(());
        }
        let path = get_segment_path(directory, self.end.sequence);
        let file = File::options().write(true).open(&path)?;
        let copy_path = build_copy_path(&path.with_added_extension(format!("from-{}", self.end.length)), extension);
        match self.copy_invalid_tail(directory, &copy_path) {
            Ok(()) => file.set_len(self.end.length)?,
            // A full disk must not stop the recovery. The next segment's header says where this one ends.
            Err(error) => {
                tracing::warn!(path = %path.display(), %error, "cannot copy the invalid tail; it stays in the segment")
            }
        }
        file.sync_all()?;
        fs::sync_directory(directory)
    }

    fn copy_invalid_tail(&self, directory: &Path, copy_path: &Path) -> io::Result<()> {
        if self.invalid_tail.is_empty() {
            return Ok(());
        }
        let mut copy = fs::NamedTempFile::new_in(directory)?;
        copy.write_all(&self.invalid_tail)?;
        copy.as_file().sync_all()?;
        copy.persist(copy_path)?;
        tracing::warn!(copy = %copy_path.display(), byte_count = self.invalid_tail.len(), "discarding the end of the log");
        fs::sync_directory(directory)
    }
}
