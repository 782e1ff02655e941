//! The parameters of a workload.

use serde::{Deserialize, Serialize};

use crate::freight::operations::list_family_members;

/// A named set of parameters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ProfileName {
    /// Runs on 2 cores.
    Demo,
    /// Runs on one 32-core machine, the load included.
    Host,
    /// The reference customer's load, on separate machines.
    Hiloft,
    /// `host` with three times the changes, and with the reads, sessions and subscribers of `hiloft`.
    Dense,
    /// `hiloft` with ten times the reads, sessions and subscribers.
    Tenfold,
}

/// The set of views and reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Mix {
    /// Filtered rollups of at most 5,000 rows each.
    #[default]
    Rollups,
    /// Also rollups of whole feeds, temporal filters, lists, and views with a row per shipment.
    Operations,
}

macro_rules! define_parameters {
    ($(#[doc = $doc:literal] $name:ident: $type:ty = $values:expr,)*) => {
        /// Every parameter of a workload.
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
        pub struct Profile {
            /// The set of views and reads. [`crate::RunRecord::save`] encodes it outside the profile.
            #[serde(skip)]
            pub mix: Mix,
            /// See [`WorkloadOptions::keyed_subscriber_percent`]. No check depends on it, so a record omits it.
            #[serde(skip)]
            pub keyed_subscriber_percent: u8,
            $(#[doc = $doc] pub $name: $type,)*
        }

        /// A profile with overrides.
        #[derive(Clone, Debug, clap::Args)]
        pub struct WorkloadOptions {
            /// The defaults of the workload parameters.
            #[arg(long, value_enum, default_value = "demo")]
            pub profile: ProfileName,
            /// The set of views and reads. A run needs the mix that was installed.
            #[arg(long, value_enum, default_value_t)]
            pub mix: Mix,
            /// The share of the subscribers that follow one key, with idle progress rows once a second. The others are those of the mix.
            #[arg(long, value_parser = clap::value_parser!(u8).range(..=100))]
            pub keyed_subscriber_percent: Option<u8>,
            $(#[doc = $doc] #[arg(long)] pub $name: Option<$type>,)*
        }

        impl WorkloadOptions {
            fn merge(&self) -> Profile {
                let default_percent = if self.profile == ProfileName::Tenfold { 95 } else { 0 };
                Profile {
                    mix: self.mix,
                    keyed_subscriber_percent: self.keyed_subscriber_percent.unwrap_or(default_percent),
                    $($name: self.$name.unwrap_or($values[self.profile as usize]),)*
                }
            }
        }
    };
}

define_parameters! {
    /// Seeds the data, the views and the reads.
    seed: u64 = [1, 1, 1, 1, 1],
    /// The number of materialized views.
    views: usize = [30, 450, 450, 450, 450],
    /// The largest number of clusters that get views.
    view_clusters: usize = [2, 6, 6, 6, 6],
    /// The number of live rows in the feed tables.
    rows: u64 = [100_000, 4_000_000, 20_000_000, 4_000_000, 20_000_000],
    /// The number of partitions of each feed table.
    partitions: u64 = [2, 4, 12, 4, 12],
    /// The number of writing connections. Each owns a set of keys in one partition.
    writers: u64 = [4, 48, 900, 144, 900],
    /// The row changes in one transaction.
    batch_changes: u64 = [100, 500, 1000, 500, 1000],
    /// The mean row changes per second. The rate doubles for one second in every twenty.
    changes_per_second: u64 = [5_000, 200_000, 1_500_000, 600_000, 1_500_000],
    /// The read transactions per second.
    reads_per_second: u64 = [200, 8_000, 25_000, 25_000, 250_000],
    /// The number of reading sessions.
    sessions: usize = [40, 2_000, 4_000, 4_000, 40_000],
    /// The number of subscribers.
    subscribers: usize = [8, 400, 800, 800, 8_000],
    /// The number of sessions that aggregate whole views in a loop.
    analysts: usize = [2, 2, 2, 2, 2],
    /// An analyst's pause between two queries.
    analyst_pause_ms: u64 = [100, 0, 0, 0, 0],
    /// The seconds of load before the measurement.
    warmup_seconds: u64 = [2, 10, 20, 10, 20],
    /// The seconds that are measured.
    seconds: u64 = [20, 60, 600, 60, 600],
    /// In each interval of this length, all reads at its first timestamp or in its first 10 ms are recomputed.
    check_interval_ms: u64 = [100, 2_000, 10_000, 2_000, 10_000],
}

impl WorkloadOptions {
    /// Returns the parameters, or an error that names the invalid one.
    pub fn resolve(&self) -> anyhow::Result<Profile> {
        let profile = self.merge();
        let Profile { views, rows, partitions, writers, batch_changes, sessions, seconds, .. } = profile;
        let min_view_count = match profile.mix {
            Mix::Rollups => 10,
            Mix::Operations => 10 + list_family_members(views).count(),
        };
        anyhow::ensure!(views >= min_view_count, "--views {views} is below the minimum of {min_view_count}");
        anyhow::ensure!((1..=64).contains(&partitions), "--partitions {partitions} is not between 1 and 64");
        anyhow::ensure!(
            writers >= 1 && rows >= 40 * writers,
            "--rows {rows} is below 40 for each of {writers} writers"
        );
        anyhow::ensure!(
            batch_changes > 0 && batch_changes % 5 == 0,
            "--batch-changes {batch_changes} is not a positive multiple of 5"
        );
        anyhow::ensure!(sessions >= 1 && seconds >= 1, "--sessions and --seconds must be at least 1");
        anyhow::ensure!(profile.check_interval_ms >= 10, "--check-interval-ms must be at least 10");
        Ok(profile)
    }
}

/// Returns the profile that `flags` select.
#[cfg(test)]
pub(crate) fn parse_profile(flags: &str) -> Profile {
    use clap::{Args, FromArgMatches};
    let command = WorkloadOptions::augment_args(clap::Command::new("bench").no_binary_name(true));
    let matches = command.try_get_matches_from(flags.split_whitespace()).unwrap();
    WorkloadOptions::from_arg_matches(&matches).unwrap().resolve().unwrap()
}
