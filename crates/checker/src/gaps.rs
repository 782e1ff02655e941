//! The longest intervals in which a session had no success.

use std::time::Duration;

/// What a probing session does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Probe {
    /// Strict reads of every table partition.
    TableRead,
    /// Strict reads of a view on the replicated cluster.
    ReplicatedViewRead,
    /// Strict reads of the views on the unreplicated cluster.
    UnreplicatedViewRead,
    /// Blind writes, with one session for each log.
    Write,
    /// The session of [`Self::Write`] with the shortest gap. It shows whether all logs stalled.
    LeastAffectedWrite,
    /// Progress rows of a table.
    TableProgress,
    /// Progress rows of a view on the replicated cluster.
    ReplicatedViewProgress,
    /// Progress rows of a view on the unreplicated cluster.
    UnreplicatedViewProgress,
}

impl Probe {
    /// All probes, in the order of [`Gaps`].
    pub const ALL: [Self; 8] = [
        Self::TableRead,
        Self::ReplicatedViewRead,
        Self::UnreplicatedViewRead,
        Self::Write,
        Self::LeastAffectedWrite,
        Self::TableProgress,
        Self::ReplicatedViewProgress,
        Self::UnreplicatedViewProgress,
    ];
}

/// The longest gap of each of [`Probe::ALL`].
pub type Gaps = [Duration; Probe::ALL.len()];

/// Returns the longest interval between `successes` that overlaps `start..end`, cut off at `end`.
pub fn find_longest_gap(successes: &[Duration], start: Duration, end: Duration) -> Duration {
    let first_index = successes.partition_point(|time| *time <= start);
    let mut previous = successes[..first_index].last().copied().unwrap_or(start);
    let times = successes[first_index..].iter().copied().take_while(|time| *time < end).chain([end]);
    times.map(|time| time.saturating_sub(std::mem::replace(&mut previous, time))).max().unwrap_or_default()
}

/// Formats a Markdown table in milliseconds, with one row for each label.
pub fn format_gap_table(title: &str, rows: impl IntoIterator<Item = (String, Gaps)>) -> String {
    let mut table = format!(
        "| {title} | Read table | Read RF 2 view | Read RF 1 view | Write, worst log | Write, best log \
         | Progress, table | Progress, RF 2 | Progress, RF 1 |\n|---|{}\n",
        "--:|".repeat(Probe::ALL.len())
    );
    for (label, gaps) in rows {
        table += &format!("| {label} | {} |\n", gaps.map(|gap| gap.as_millis().to_string()).join(" | "));
    }
    table
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_counts_if_it_overlaps_the_window() {
        let successes = [1, 2, 7, 8, 10].map(Duration::from_secs);
        for (start, end, expected) in [(0, 11, 5), (6, 9, 5), (7, 11, 2), (0, 4, 2), (10, 30, 20)] {
            let gap = find_longest_gap(&successes, Duration::from_secs(start), Duration::from_secs(end));
            assert_eq!(gap.as_secs(), expected, "{start}..{end}");
        }
    }
}
