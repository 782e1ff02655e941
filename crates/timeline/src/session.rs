//! The floor of a session, below which it selects no timestamp.
//!
//! What a client has observed only rises, and every transaction reads at or above it. Across a reconnect, the read
//! timestamp at the time of the connection stands in for it, because a client observes only published times. A client
//! that states its own floor with `min_timestamp` replaces that estimate, and may then read older times.

use tidemark_repr::Timestamp;

use crate::PublishedTimestamp;

/// The lower bounds of one session's timestamps.
#[derive(Debug)]
pub struct SessionFloor {
    /// The highest timestamp that the session has observed or written.
    observed: Timestamp,
    /// The read timestamp when the client connected, or 0 once it has set `min_timestamp`.
    connected_at: Timestamp,
    /// The highest `min_timestamp` that is not part of `observed` yet.
    requested: Timestamp,
}

impl SessionFloor {
    /// Starts the floor of a client that connected at `read_timestamp`.
    pub fn new(read_timestamp: PublishedTimestamp, min_timestamp: Option<Timestamp>) -> Self {
        let mut floor = Self { observed: 0, connected_at: read_timestamp.get_timestamp(), requested: 0 };
        floor.record_min_timestamp(min_timestamp);
        floor
    }

    /// Records that the client has observed or written `timestamp`.
    pub fn record_observation(&mut self, timestamp: Timestamp) {
        self.observed = self.observed.max(timestamp);
    }

    /// Records a value of the setting `min_timestamp`, so that no reset forgets it.
    pub fn record_min_timestamp(&mut self, min_timestamp: Option<Timestamp>) {
        if let Some(min_timestamp) = min_timestamp {
            self.connected_at = 0;
            self.requested = self.requested.max(min_timestamp);
        }
    }

    /// Makes the published part of the recorded settings permanent, and returns the floor of a selection. A requested
    /// time beyond `read_timestamp` binds only for as long as it is the current `min_timestamp`.
    pub fn advance_floor(&mut self, read_timestamp: PublishedTimestamp, min_timestamp: Option<Timestamp>) -> Timestamp {
        let requested = std::mem::take(&mut self.requested);
        self.record_observation(requested.min(read_timestamp.get_timestamp()));
        self.observed.max(self.connected_at).max(min_timestamp.unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn publish_timestamp(timestamp: Timestamp) -> PublishedTimestamp {
        PublishedTimestamp::from_oracle_answer(timestamp)
    }

    #[test]
    fn min_timestamp_replaces_the_connection_time_but_no_observation() {
        let mut floor = SessionFloor::new(publish_timestamp(100), None);
        assert_eq!(floor.advance_floor(publish_timestamp(200), None), 100);
        floor.record_min_timestamp(Some(40));
        assert_eq!(floor.advance_floor(publish_timestamp(200), None), 40);
        floor.record_observation(150);
        floor.record_observation(60);
        floor.record_min_timestamp(Some(10));
        assert_eq!(floor.advance_floor(publish_timestamp(200), Some(10)), 150);
    }

    #[test]
    fn a_future_min_timestamp_binds_only_while_it_is_set() {
        let mut floor = SessionFloor::new(publish_timestamp(100), Some(900));
        assert_eq!(floor.advance_floor(publish_timestamp(200), Some(900)), 900);
        assert_eq!(floor.advance_floor(publish_timestamp(300), None), 200);
    }
}
