//! The fixed durations that all roles share, one for each job.
//!
//! None of them is on the path of a healthy read or write. Whatever is, such as a hedge or a stall timeout, derives from
//! measured delays instead.

use std::time::Duration;

use tokio::time::{Instant, Sleep};

use crate::ProcessLocal;

/// The pause before a failed operation is repeated. Twenty attempts per second cost nothing, and add little to a failover.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// The interval of periodic work that a recovery or the release of memory waits for.
pub const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);

/// The interval of periodic work that costs a handshake, a transfer or an fsync, or that nothing urgent waits for.
pub const BACKGROUND_INTERVAL: Duration = Duration::from_secs(1);

/// An idle connection or node sends a message this often, which is five times per node timeout.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(400);

/// A lasting condition is logged this often. Nodes start in any order, so a shorter wait is normal.
pub const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// The longest wait for a peer that the caller can leave out. It is below the 1 s that health probes usually allow.
pub const STATUS_TIMEOUT: Duration = Duration::from_millis(750);

/// The longest wait for one handshake or small request, which covers several round trips between continents.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The longest wait for memory. Changes can move to disk 2 s after their commit.
pub const SPILL_TIMEOUT: Duration = Duration::from_secs(5);

/// The longest wait for a request that carries megabytes, or that may span a change of leader.
pub const LONG_CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// The limit of an operation with all its retries. It outlasts several failovers and the replacement of a log replica.
pub const OPERATION_TIMEOUT: Duration = Duration::from_secs(30);

/// The longest wait to send the last bytes to a client, which blocks only while the client does not read.
pub const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the first tick after `time` of this process's clock with `period`. Timers that expire at the same tick share
/// one wake-up, and their messages to one peer share a packet.
pub fn find_next_tick(time: Instant, period: Duration) -> Instant {
    static FIRST_TICK: ProcessLocal<Instant> = ProcessLocal::new(Instant::now);
    let elapsed_ns = time.duration_since(*FIRST_TICK).as_nanos() % period.as_nanos();
    time + (period - Duration::from_nanos(elapsed_ns as u64))
}

/// Sleeps until the [next tick](find_next_tick), for at most `period`. It suits a loop that a node runs once per log.
pub fn sleep_until_tick(period: Duration) -> Sleep {
    tokio::time::sleep_until(find_next_tick(Instant::now(), period))
}
