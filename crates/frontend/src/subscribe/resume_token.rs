//! Resume tokens: positions of a subscriber that identify the history which they belong to.
//!
//! A restored deployment, a copy of all data directories and a rollback of them use timestamps of another history again.
//! A token therefore has the subscriber's last complete time, and the [epoch](Lineage) in which a cut closed that time.
//!
//! # Invariant
//!
//! A token is accepted exactly if the subscriber's history is a prefix of this deployment's, unless its epoch has left the
//! lineage. Two histories that share an epoch share all cuts through the earlier of their last cuts of that epoch. So if
//! the epoch closes the time in both, they agree through that time. A token names the first such epoch, which every history
//! that has that cut also has.

use std::fmt;
use std::str::FromStr;

use tidemark_repr::{SqlError, SqlResult, SqlState, Timestamp, planted};
use tidemark_timeline::Lineage;

/// The position of a subscriber that has received all changes through `as_of`. Clients store its text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ResumeToken {
    /// The `AS OF` time of a resume.
    pub as_of: Timestamp,
    epoch: u64,
}

impl ResumeToken {
    /// Returns the token of `as_of`, or `None` if no cut of `lineage` has closed that time.
    pub fn new(as_of: Timestamp, lineage: &Lineage) -> Option<Self> {
        lineage.list_closing_epochs(as_of).next().map(|epoch| Self { as_of, epoch })
    }

    /// Fails with 72000 unless the token is a position in the history of `lineage`.
    pub fn check_lineage(self, lineage: &Lineage) -> SqlResult<()> {
        let closed_timestamp = if planted::is_active("token-past-end-of-epoch") { 0 } else { self.as_of };
        if lineage.list_closing_epochs(closed_timestamp).any(|epoch| epoch == self.epoch)
            || planted::is_active("token-without-epoch")
        {
            return Ok(());
        }
        let message = format!("resume token \"{self}\" is not a position in the history of this deployment");
        Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message)
            .with_detail(
                "It comes from another deployment, from changes that a rollback of the data directories has lost, or \
                 from before the last 1024 elections of a coordinator leader.",
            )
            .with_hint("Subscribe with a snapshot."))
    }
}

impl fmt::Display for ResumeToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:016x}", self.as_of, self.epoch)
    }
}

impl FromStr for ResumeToken {
    type Err = SqlError;

    /// Accepts only the output of `Display`, so a truncated token is malformed and does not pass for a foreign one.
    fn from_str(text: &str) -> SqlResult<Self> {
        let token = text.split_once('-').and_then(|(as_of, epoch)| {
            Some(Self { as_of: as_of.parse().ok()?, epoch: u64::from_str_radix(epoch, 16).ok()? })
        });
        token.filter(|token| token.to_string() == text).ok_or_else(|| {
            SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("invalid resume token \"{text:.64}\""))
                .with_hint("Pass a value of the column mz_resume_token unchanged.")
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const CUT_INTERVAL_MS: Timestamp = 4;

    #[test]
    fn parses_only_its_own_text() {
        let text = "1799224022960-00000000000000ff";
        assert_eq!(text.parse(), Ok(ResumeToken { as_of: 1_799_224_022_960, epoch: 255 }));
        for malformed in (0..text.len()).map(|length| text[..length].to_owned()).chain([format!("+{text}")]) {
            assert_eq!(malformed.parse::<ResumeToken>().unwrap_err().state, SqlState::INVALID_PARAMETER_VALUE);
        }
    }

    proptest! {
        /// Each step adds a cut to the last history, perhaps after an election, or to a fork of an earlier one. All
        /// histories use the same timestamps, and a history is the list of the steps that made its cuts.
        #[test]
        fn a_token_is_accepted_exactly_if_its_history_is_a_prefix(
            steps in prop::collection::vec((0..4u8, any::<prop::sample::Index>()), 1..20),
        ) {
            let mut histories = vec![(Lineage::default(), Vec::new())];
            for (step, (kind, fork_index)) in steps.into_iter().enumerate() {
                let (mut lineage, mut cuts) = histories[if kind == 0 { fork_index.index(step + 1) } else { step }].clone();
                if kind <= 1 || cuts.is_empty() {
                    lineage.enter_epoch(step as u64);
                }
                let previous = lineage.get_last_cut();
                lineage.record_cut(previous, previous + CUT_INTERVAL_MS).unwrap();
                cuts.push(step);
                histories.push((lineage, cuts));
            }
            for (source, source_cuts) in &histories[1..] {
                for as_of in (0..CUT_INTERVAL_MS).map(|offset| source.get_last_cut() + 1 - offset) {
                    let token = ResumeToken::new(as_of, source).unwrap();
                    for (target, target_cuts) in &histories {
                        prop_assert_eq!(token.check_lineage(target).is_ok(), target_cuts.starts_with(source_cuts));
                    }
                }
            }
        }
    }
}
