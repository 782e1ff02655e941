//! The shape of the two mixes.

use std::collections::BTreeSet;

use super::changes::Generator;
use super::operations::Family;
use super::reads::{Statement, list_dashboards};
use super::schema::list_table_definitions;
use super::views::{format_definition, list_views, select_views};
use crate::profile::parse_profile;
use crate::record::Digest;

/// Figures of different commits are comparable only while these digests stay the same.
#[test]
fn the_rollups_mix_is_unchanged() {
    let profile = parse_profile("--profile=host");
    let (generator, views) = (Generator::new(&profile), list_views(&profile));
    let dashboards = list_dashboards(&profile, &views);
    let mut data = Vec::new();
    for batch in 0..100 {
        for change in generator.list_changes(7, batch) {
            generator.write_change(7, generator.get_feed(7, batch), change, 1234, &mut data);
        }
    }
    let joined_statements = (0..dashboards.len()).map(Statement::Joined);
    let digests = [
        Digest::default().extend(list_table_definitions(&profile)),
        Digest::default().extend([data]),
        Digest::default().extend(views.iter().map(|view| format_definition(view, &views))),
        Digest::default().extend(joined_statements.map(|statement| statement.format_sql(&views, &dashboards))),
    ];
    assert_eq!(
        digests.map(|digest| digest.0),
        [1340279615057757899, 5366360717460672916, 11268311917831812236, 13185395187141749521]
    );
}

#[test]
fn the_operations_mix_has_four_families_of_distinct_views() {
    let views = list_views(&parse_profile("--profile=host --mix=operations"));
    assert_eq!(views.len(), 450);
    let sizes =
        [(Family::Shipment, 8, 4), (Family::WholeFeed, 16, 8), (Family::Temporal, 20, 0), (Family::List, 20, 0)];
    for (family, view_count, join_count) in sizes {
        let members = select_views(&views, |view| view.family == Some(family));
        let definitions: BTreeSet<_> = members.iter().map(|view| format_definition(&views[*view], &views)).collect();
        let joins = members.iter().filter(|view| views[**view].list_feed_inputs().len() == 2);
        assert_eq!((definitions.len(), joins.count()), (view_count, join_count), "{family:?}");
    }
}

#[test]
fn operations_dashboards_read_a_list_a_temporal_view_and_every_second_a_shipment() {
    let profile = parse_profile("--profile=host --mix=operations");
    let views = list_views(&profile);
    for (index, dashboard) in list_dashboards(&profile, &views).iter().enumerate() {
        assert!((10..=30).contains(&dashboard.list_statements().len()));
        assert!(dashboard.list_view.is_some());
        assert!(dashboard.views.iter().any(|view| views[*view].family == Some(Family::Temporal)));
        assert_eq!(dashboard.shipment_views.is_empty(), index % 2 == 0);
    }
}
