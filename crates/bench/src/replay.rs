//! The driver's definitions and changes for a program that applies them without a server.

use crate::Profile;
use crate::freight::changes::{DimensionRow, Generator};
use crate::freight::schema::{DIMENSIONS, FEEDS, list_table_definitions};
use crate::freight::views::{format_definition, list_views};

/// A table's name, and lines of `COPY ... WITH (CHANGES)` for it.
pub type TableChanges = (&'static str, Vec<u8>);

/// The workload of a [`Profile`], without its reads.
pub struct WorkloadReplay(Generator);

impl WorkloadReplay {
    /// Creates the workload of `profile`.
    pub fn new(profile: &Profile) -> Self {
        Self(Generator::new(profile))
    }

    /// Lists the `CREATE TABLE` statements.
    pub fn list_tables(&self) -> Vec<String> {
        list_table_definitions(&self.0.profile)
    }

    /// Lists the name and the query of each view, after those of its inputs.
    pub fn list_views(&self) -> Vec<(String, String)> {
        let views = list_views(&self.0.profile);
        views.iter().map(|view| (view.name.clone(), format_definition(view, &views))).collect()
    }

    /// Lists the initial rows of all tables.
    pub fn list_initial_rows(&self) -> impl Iterator<Item = TableChanges> {
        let generator = &self.0;
        let dimensions = DIMENSIONS.iter().enumerate().flat_map(move |(index, dimension)| {
            (0..dimension.row_count).map(move |id| format_dimension_row(generator.build_dimension_row(index, id, 0)))
        });
        let windows =
            (0..generator.profile.writers).flat_map(|writer| (0..FEEDS.len()).map(move |feed| (writer, feed)));
        dimensions.chain(windows.map(move |(writer, feed)| {
            let mut lines = Vec::new();
            for change in generator.list_initial_rows(writer, feed) {
                generator.write_change(writer, feed, change, 0, &mut lines);
            }
            (FEEDS[feed].table, lines)
        }))
    }

    /// Lists the changes of the transaction at `index`, which is written at `event_ms`. The writers take turns.
    pub fn list_changes(&self, index: u64, event_ms: u64) -> impl Iterator<Item = TableChanges> {
        let (generator, mut lines) = (&self.0, Vec::new());
        let (writer, batch) = (index % generator.profile.writers, index / generator.profile.writers);
        let feed = generator.get_feed(writer, batch);
        for change in generator.list_changes(writer, batch) {
            generator.write_change(writer, feed, change, event_ms, &mut lines);
        }
        let dimension_change = generator.find_dimension_change(writer, batch).map(format_dimension_row);
        std::iter::once((FEEDS[feed].table, lines)).chain(dimension_change)
    }
}

fn format_dimension_row(row: DimensionRow) -> TableChanges {
    let mut line = Vec::new();
    row.write_upsert(&mut line);
    (DIMENSIONS[row.dimension].table, line)
}
