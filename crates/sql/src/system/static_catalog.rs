//! The relations of `pg_catalog` that are the same in every deployment. Many are empty, because Tidemark has no
//! object of their kind; clients still join them.

use tidemark_catalog::DATABASE_NAME;
use tidemark_repr::TYPE_DESCRIPTORS;

use super::types::{list_procedures, push_type};
use super::*;

pub(super) const HEAP_OID: u32 = 2;
pub(super) const BTREE_OID: u32 = 403;
const DATABASE_OID: u32 = 5;
const TABLESPACE_OID: u32 = 1663;
pub(super) const DEFAULT_COLLATION_OID: u32 = 100;
pub(super) const C_COLLATION_OID: u32 = 950;
pub(super) const PG_CATALOG_OID: u32 = SCHEMA_OIDS[0].1;
const UTF8_ENCODING: i32 = 6;

pub(super) const DEFINITIONS: &[Definition] = &[
    define_relation(
        "pg_catalog.pg_type",
        "oid oid, typname name, typnamespace oid, typowner oid, typlen int2, typbyval bool, typtype char, typcategory char, \
         typispreferred bool, typisdefined bool, typdelim char, typrelid oid, typsubscript regproc, typelem oid, typarray oid, \
         typinput regproc, typoutput regproc, typreceive regproc, typsend regproc, typalign char, typstorage char, \
         typnotnull bool, typbasetype oid, typtypmod int4, typndims int4, typcollation oid, typdefaultbin text, \
         typdefault text, typacl text[]",
        |_, rows| {
            for descriptor in TYPE_DESCRIPTORS {
                push_type(rows, descriptor.scalar_type, descriptor.name, descriptor.array_oid);
                if let Ok(array_type) = descriptor.scalar_type.to_array() {
                    push_type(rows, array_type, &format!("_{}", descriptor.name), 0);
                }
            }
        },
    ),
    define_relation(
        "pg_catalog.pg_database",
        "oid oid, datname name, datdba oid, encoding int4, datlocprovider char, datistemplate bool, datallowconn bool, \
         datconnlimit int4, dattablespace oid, datcollate text, datctype text, daticulocale text, datacl text[]",
        |_, rows| {
            push_row!(rows, {
                oid: DATABASE_OID, datname: DATABASE_NAME, datdba: SUPERUSER_OID, encoding: UTF8_ENCODING, datlocprovider: "c",
                datallowconn: true, datconnlimit: -1, dattablespace: TABLESPACE_OID, datcollate: "C", datctype: "C.UTF-8",
            });
        },
    ),
    define_relation("pg_catalog.pg_am", "oid oid, amname name, amhandler regproc, amtype char", |_, rows| {
        push_row!(rows, { oid: HEAP_OID, amname: "heap", amtype: "t" });
        push_row!(rows, { oid: BTREE_OID, amname: "btree", amtype: "i" });
    }),
    define_relation(
        "pg_catalog.pg_collation",
        "oid oid, collname name, collnamespace oid, collowner oid, collprovider char, collisdeterministic bool, \
         collencoding int4, collcollate text, collctype text, colliculocale text, collversion text",
        |_, rows| {
            push_row!(rows, {
                oid: DEFAULT_COLLATION_OID, collname: "default", collnamespace: PG_CATALOG_OID, collowner: SUPERUSER_OID,
                collprovider: "d", collisdeterministic: true, collencoding: -1,
            });
            push_row!(rows, {
                oid: C_COLLATION_OID, collname: "C", collnamespace: PG_CATALOG_OID, collowner: SUPERUSER_OID,
                collprovider: "c", collisdeterministic: true, collencoding: -1, collcollate: "C", collctype: "C",
            });
        },
    ),
    define_relation(
        "pg_catalog.pg_proc",
        "oid oid, proname name, pronamespace oid, proowner oid, prolang oid, prokind char, proretset bool, provolatile char, \
         pronargs int2, prorettype oid, proargtypes oid[], proallargtypes oid[], proargmodes char[], proargnames text[], \
         prosrc text, proacl text[]",
        |_, rows| {
            for (name, oid) in list_procedures() {
                push_row!(rows, { oid: oid, proname: &name, pronamespace: PG_CATALOG_OID, proowner: SUPERUSER_OID, prokind: "f" });
            }
        },
    ),
    define_relation(
        "pg_catalog.pg_description",
        "objoid oid, classoid oid, objsubid int4, description text",
        super::dependencies::build_descriptions,
    ),
    define_empty("pg_catalog.pg_shdescription", "objoid oid, classoid oid, description text"),
    define_relation(
        "pg_catalog.pg_depend",
        "classid oid, objid oid, objsubid int4, refclassid oid, refobjid oid, refobjsubid int4, deptype char",
        super::dependencies::build_dependencies,
    ),
    define_empty("pg_catalog.pg_enum", "oid oid, enumtypid oid, enumsortorder float4, enumlabel name"),
    define_relation(
        "pg_catalog.pg_extension",
        "oid oid, extname name, extowner oid, extnamespace oid, extversion text, extrelocatable bool, extconfig oid[], \
         extcondition text[]",
        |_, rows| {
            push_row!(rows, {
                oid: super::dependencies::EXTENSION_OID, extname: "tidemark", extowner: SUPERUSER_OID,
                extnamespace: PG_CATALOG_OID, extversion: env!("CARGO_PKG_VERSION"),
            });
        },
    ),
    define_empty(
        "pg_catalog.pg_opclass",
        "oid oid, opcmethod oid, opcname name, opcnamespace oid, opcowner oid, opcfamily oid, opcintype oid, \
         opcdefault bool, opckeytype oid",
    ),
    define_empty(
        "pg_catalog.pg_range",
        "rngtypid oid, rngsubtype oid, rngmultitypid oid, rngcollation oid, rngsubopc oid, rngcanonical regproc, rngsubdiff regproc",
    ),
    define_empty("pg_catalog.pg_inherits", "inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool"),
    define_empty(
        "pg_catalog.pg_partitioned_table",
        "partrelid oid, partstrat char, partnatts int2, partattrs int2vector, partclass oid[]",
    ),
    define_empty(
        "pg_catalog.pg_sequence",
        "seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8, seqcache int8, seqcycle bool",
    ),
    define_relation(
        "pg_catalog.pg_tablespace",
        "oid oid, spcname name, spcowner oid, spcacl text[], spcoptions text[]",
        |_, rows| {
            push_row!(rows, { oid: TABLESPACE_OID, spcname: "pg_default", spcowner: SUPERUSER_OID });
        },
    ),
    define_relation(
        "pg_catalog.pg_rewrite",
        "oid oid, rulename name, ev_class oid, ev_type char, ev_enabled char, is_instead bool, ev_qual text, ev_action text",
        super::dependencies::build_rules,
    ),
    define_empty(
        "pg_catalog.pg_trigger",
        "oid oid, tgrelid oid, tgparentid oid, tgname name, tgfoid oid, tgtype int2, tgenabled char, tgisinternal bool, \
         tgconstraint oid",
    ),
    define_empty(
        "pg_catalog.pg_policy",
        "oid oid, polname name, polrelid oid, polcmd char, polpermissive bool, polroles oid[], polqual text, polwithcheck text",
    ),
    define_empty(
        "pg_catalog.pg_statistic_ext",
        "oid oid, stxrelid oid, stxname name, stxnamespace oid, stxowner oid, stxstattarget int4, stxkeys int2vector, \
         stxkind char[], stxexprs text",
    ),
    define_empty(
        "pg_catalog.pg_publication",
        "oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool, pubupdate bool, pubdelete bool, \
         pubtruncate bool, pubviaroot bool",
    ),
    define_empty("pg_catalog.pg_publication_rel", "oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2[]"),
    define_empty("pg_catalog.pg_publication_namespace", "oid oid, pnpubid oid, pnnspid oid"),
    define_empty("pg_catalog.pg_foreign_table", "ftrelid oid, ftserver oid, ftoptions text[]"),
];
