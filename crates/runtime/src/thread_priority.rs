//! Operating-system priorities for threads that do bulk work next to threads that answer reads.

use std::fmt;
use std::str::FromStr;

/// The time slice of a [`ThreadPriority::Batch`] thread. Since Linux 6.12 a waking thread preempts
/// one with a longer slice than its own, which is 3 ms at most by default.
#[cfg(target_os = "linux")]
const BATCH_SLICE_NS: u64 = 20_000_000;

/// The time slice with a nice increment. A waking batch thread never preempts, so this bounds how
/// long it waits for a thread of lower priority.
#[cfg(target_os = "linux")]
const NICE_BATCH_SLICE_NS: u64 = 4_000_000;

/// The time slice of a [`ThreadPriority::Interactive`] thread, which is below that of every other.
#[cfg(target_os = "linux")]
const INTERACTIVE_SLICE_NS: u64 = 200_000;

/// How a thread competes for a core. It has an effect on Linux only.
///
/// New threads inherit a lowered priority, and an unprivileged thread cannot raise its priority again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThreadPriority {
    /// `interactive`: preempts normal threads when it wakes, without a larger share of the processor.
    Interactive,
    /// `normal`: unchanged.
    Normal,
    /// `batch` or `batch+N`: never preempts when it wakes, and is preempted by normal threads. It keeps
    /// the share of the processor that the nice increment `N` gives it.
    Batch(u8),
    /// `idle`: its core counts as idle for other threads. It gets almost no share of a saturated machine.
    Idle,
}

impl ThreadPriority {
    /// Sets the priority of the calling thread. If the system refuses, the thread keeps its priority.
    pub fn apply_to_current_thread(self) {
        return_if_simulated!();
        #[cfg(target_os = "linux")]
        {
            let (policy, flags, nice_increment, slice_ns) = match self {
                Self::Interactive => (libc::SCHED_OTHER, libc::SCHED_FLAG_RESET_ON_FORK, 0, INTERACTIVE_SLICE_NS),
                Self::Normal => return,
                Self::Batch(0) => (libc::SCHED_BATCH, 0, 0, BATCH_SLICE_NS),
                Self::Batch(nice_increment) => (libc::SCHED_BATCH, 0, nice_increment, NICE_BATCH_SLICE_NS),
                Self::Idle => (libc::SCHED_IDLE, 0, 0, BATCH_SLICE_NS),
            };
            let attributes = libc::sched_attr {
                size: size_of::<libc::sched_attr>() as u32,
                sched_policy: policy as u32,
                sched_flags: flags as u64,
                // SAFETY: `getpriority` takes no pointer, and cannot fail for the calling thread.
                sched_nice: (unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) } + i32::from(nice_increment)).min(19),
                sched_priority: 0,
                sched_runtime: slice_ns,
                sched_deadline: 0,
                sched_period: 0,
            };
            // SAFETY: `attributes` is a valid `sched_attr` of the size that it declares.
            if unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } != 0 {
                let error = std::io::Error::last_os_error();
                tracing::debug!(%error, priority = %self, "cannot set the priority of a thread");
            }
        }
    }
}

impl FromStr for ThreadPriority {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "interactive" => Ok(Self::Interactive),
            "normal" => Ok(Self::Normal),
            "batch" => Ok(Self::Batch(0)),
            "idle" => Ok(Self::Idle),
            _ => match text.strip_prefix("batch+").map(str::parse) {
                Some(Ok(nice_increment @ 0..=19)) => Ok(Self::Batch(nice_increment)),
                _ => Err(format!("{text} is not interactive, normal, batch, batch+N with N up to 19, or idle")),
            },
        }
    }
}

impl fmt::Display for ThreadPriority {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Interactive => formatter.write_str("interactive"),
            Self::Normal => formatter.write_str("normal"),
            Self::Batch(0) => formatter.write_str("batch"),
            Self::Batch(nice_increment) => write!(formatter, "batch+{nice_increment}"),
            Self::Idle => formatter.write_str("idle"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn priorities_parse_as_they_are_displayed() {
        for priority in [
            ThreadPriority::Interactive,
            ThreadPriority::Normal,
            ThreadPriority::Batch(0),
            ThreadPriority::Batch(19),
            ThreadPriority::Idle,
        ] {
            assert_eq!(priority.to_string().parse(), Ok(priority));
        }
        assert!(["batch+20", "batch+", "low"].iter().all(|text| text.parse::<ThreadPriority>().is_err()));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_priority_applies_to_the_calling_thread_only() {
        // SAFETY: `sched_getscheduler` takes no pointer.
        let get_policy = || unsafe { libc::sched_getscheduler(0) };
        let original_policy = get_policy();
        let thread = std::thread::spawn(move || {
            ThreadPriority::Idle.apply_to_current_thread();
            get_policy()
        });
        assert_eq!((thread.join().unwrap(), get_policy()), (libc::SCHED_IDLE, original_policy));
    }
}
