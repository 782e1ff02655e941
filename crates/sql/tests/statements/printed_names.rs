//! A string that takes the type `regclass` or `regnamespace` from its context is printed with the present name.

use tidemark_repr::Datum;
use tidemark_sql::build_system_rows;

use crate::Session;

/// Asserts that some text of the system `relation` contains `expected`.
fn assert_printed(session: &Session, relation: &str, expected: &str) {
    let rows = build_system_rows(&session.catalog, relation, "postgres").unwrap();
    let texts = Vec::from_iter(rows.iter().flat_map(|row| row.unpack()).filter_map(|datum: Datum<'_>| datum.as_text()));
    assert!(texts.iter().any(|text| text.contains(expected)), "no {expected} in {texts:?}");
}

#[test]
fn a_default_or_a_check_has_the_present_name_of_an_uncast_literal() {
    let mut session = Session::new();
    let statements =
        "CREATE TABLE scans (origin regclass DEFAULT 'notes', target oid DEFAULT regclass 'carriers', name text,
        CHECK (name = 'notes' OR origin IN ('notes', CAST('carriers' AS regclass))));
        ALTER TABLE notes RENAME TO old_notes; ALTER TABLE carriers RENAME TO notes";
    session.execute(statements).unwrap();
    for expected in [
        "DEFAULT 'public.old_notes'::regclass,",
        "DEFAULT regclass 'public.notes'::regclass,",
        "name = 'notes' OR origin IN ('public.old_notes'::regclass, CAST('public.notes' AS regclass))",
    ] {
        assert_printed(&session, "tidemark.objects", expected);
    }
}

#[test]
fn a_view_has_the_present_name_of_an_uncast_literal() {
    let mut session = Session::new();
    let statements = "CREATE SCHEMA site; CREATE TABLE scans (origin regclass);
        CREATE VIEW typed AS SELECT regclass 'notes' AS relation, regnamespace 'site' AS site, regclass 'notes'::text AS name;
        CREATE VIEW compared AS SELECT 'scans' AS name FROM scans WHERE origin = 'scans'";
    session.execute(statements).unwrap();
    assert_printed(&session, "tidemark.objects", "SELECT regclass 'notes' AS relation");
    assert_printed(&session, "tidemark.definitions", "SELECT regclass 'public.notes'::regclass AS relation");
    assert_printed(&session, "tidemark.definitions", "regclass 'public.notes'::regclass::text AS name");
    session.execute("ALTER TABLE scans RENAME TO old_scans; ALTER SCHEMA site RENAME TO depot").unwrap();
    for relation in ["tidemark.objects", "tidemark.definitions"] {
        assert_printed(&session, relation, "regnamespace 'depot'::regnamespace AS site");
        assert_printed(
            &session,
            relation,
            "'scans' AS name FROM public.old_scans scans WHERE origin = 'public.old_scans'::regclass",
        );
    }
}
