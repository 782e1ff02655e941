//! Replays the segments of a directory.
//!
//! Replay stops at the first invalid frame and discards everything after it, so the result is a
//! state that the replica once had. The rejoin rule makes any such state safe to start from.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;

use super::WalConfig;
use super::index::LogIndex;
use super::record::{Record, SegmentHeader, decode_body, has_following_frame, split_frame};
use super::segment::{Location, Segment, get_segment_path, list_segments, sync_directory};

/// The state that replay has reached.
#[derive(Default)]
pub struct Recovered {
    pub index: LogIndex,
    pub segments: VecDeque<Segment>,
    /// The valid bytes of the last segment in `segments`.
    pub last_length: u64,
}

/// How a segment ends.
#[derive(PartialEq)]
enum Ending {
    /// With a complete frame, possibly followed by zero padding.
    Clean,
    /// With an invalid frame, as an interrupted write leaves it.
    Torn,
    /// Valid frames follow an invalid or missing one.
    Corrupt,
}

pub fn recover_segments(config: &WalConfig) -> io::Result<Recovered> {
    let sequences = list_segments(&config.directory)?;
    let mut recovered = Recovered::default();
    for (offset, &sequence) in sequences.iter().enumerate() {
        let ending = recovered.replay_segment(config, sequence)?;
        if ending == Ending::Clean {
            continue;
        }
        let path = get_segment_path(&config.directory, sequence);
        if ending == Ending::Corrupt || offset + 1 < sequences.len() {
            if !config.has_peers {
                let message = format!("{} is corrupt and the group has no peer", path.display());
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            tracing::error!(path = %path.display(), "corrupt log; recovering the rest from peers");
            // The copy is for diagnosis only, so a full disk must not stop the recovery.
            fs::copy(&path, path.with_extension("corrupt")).ok();
        } else {
            tracing::warn!(path = %path.display(), "discarding an incomplete log record");
        }
        break;
    }
    let valid_count = recovered.segments.len();
    for &sequence in sequences[valid_count..].iter().rev() {
        let path = get_segment_path(&config.directory, sequence);
        fs::rename(&path, path.with_extension("corrupt"))?;
        sync_directory(&config.directory)?;
    }
    recovered.seal_last_segment(&config.directory)?;
    Ok(recovered)
}

impl Recovered {
    fn replay_segment(&mut self, config: &WalConfig, sequence: u64) -> io::Result<Ending> {
        let file = Arc::new(File::open(get_segment_path(&config.directory, sequence))?);
        let mut bytes = Vec::new();
        file.as_ref().read_to_end(&mut bytes)?;
        let Some((body, mut offset)) = split_frame(&bytes) else {
            return Ok(if has_following_frame(&bytes) { Ending::Corrupt } else { Ending::Torn });
        };
        config.identity.check_header(body)?;
        let header: SegmentHeader = decode_body(body)?;
        if let Some(previous) = self.segments.back()
            && (previous.sequence + 1, self.last_length) != (sequence, header.previous_length)
        {
            return Ok(Ending::Corrupt);
        }
        self.index.vote = self.index.vote.max(header.vote);
        let mut end_index = 0;
        while let Some((body, length)) = split_frame(&bytes[offset..]) {
            match decode_body(body)? {
                Record::Vote(vote) => self.index.vote = Some(vote),
                Record::Truncate { first_index } => self.index.truncate_entries(first_index),
                Record::Entry(entry) => {
                    let index = entry.position.index;
                    if self.index.get_last().is_some_and(|last| last.index + 1 != index) {
                        break;
                    }
                    end_index = end_index.max(index + 1);
                    let location = Location { file: file.clone(), offset: offset as u64, length };
                    self.index.push_entry(entry, Some(location));
                    self.index.evict_bodies(config.options.cache_bytes);
                }
            }
            offset += length;
        }
        self.segments.push_back(Segment { sequence, end_index });
        self.last_length = offset as u64;
        Ok(classify_ending(&bytes[offset..]))
    }

    /// Cuts off the invalid bytes, and fsyncs records that a killed process left in the page cache.
    fn seal_last_segment(&self, directory: &Path) -> io::Result<()> {
        let Some(last) = self.segments.back() else { return Ok(()) };
        let file = File::options().write(true).open(get_segment_path(directory, last.sequence))?;
        file.set_len(self.last_length)?;
        file.sync_all()?;
        sync_directory(directory)
    }
}

fn classify_ending(rest: &[u8]) -> Ending {
    if rest.iter().all(|byte| *byte == 0) {
        Ending::Clean
    } else if has_following_frame(rest) {
        Ending::Corrupt
    } else {
        Ending::Torn
    }
}
