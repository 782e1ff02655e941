//! The relations that `pg_dump` reads for kinds of objects that users cannot create. They have no rows.

use super::{Definition, define_empty};

pub(super) const DEFINITIONS: &[Definition] = &[
    define_empty(
        "pg_catalog.pg_init_privs",
        "objoid oid, classoid oid, objsubid int4, privtype char, initprivs text[]",
    ),
    define_empty(
        "pg_catalog.pg_cast",
        "oid oid, castsource oid, casttarget oid, castfunc oid, castcontext char, castmethod char",
    ),
    define_empty("pg_catalog.pg_transform", "oid oid, trftype oid, trflang oid, trffromsql regproc, trftosql regproc"),
    define_empty(
        "pg_catalog.pg_language",
        "oid oid, lanname name, lanowner oid, lanispl bool, lanpltrusted bool, lanplcallfoid oid, laninline oid, \
         lanvalidator oid, lanacl text[]",
    ),
    define_empty(
        "pg_catalog.pg_operator",
        "oid oid, oprname name, oprnamespace oid, oprowner oid, oprkind char, oprleft oid, oprright oid, oprcode regproc",
    ),
    define_empty("pg_catalog.pg_opfamily", "oid oid, opfmethod oid, opfname name, opfnamespace oid, opfowner oid"),
    define_empty(
        "pg_catalog.pg_ts_parser",
        "oid oid, prsname name, prsnamespace oid, prsstart regproc, prstoken regproc, prsend regproc, \
         prsheadline regproc, prslextype regproc",
    ),
    define_empty(
        "pg_catalog.pg_ts_template",
        "oid oid, tmplname name, tmplnamespace oid, tmplinit regproc, tmpllexize regproc",
    ),
    define_empty(
        "pg_catalog.pg_ts_dict",
        "oid oid, dictname name, dictnamespace oid, dictowner oid, dicttemplate oid, dictinitoption text",
    ),
    define_empty("pg_catalog.pg_ts_config", "oid oid, cfgname name, cfgnamespace oid, cfgowner oid, cfgparser oid"),
    define_empty(
        "pg_catalog.pg_foreign_data_wrapper",
        "oid oid, fdwname name, fdwowner oid, fdwhandler oid, fdwvalidator oid, fdwacl text[], fdwoptions text[]",
    ),
    define_empty(
        "pg_catalog.pg_foreign_server",
        "oid oid, srvname name, srvowner oid, srvfdw oid, srvtype text, srvversion text, srvacl text[], srvoptions text[]",
    ),
    define_empty("pg_catalog.pg_conversion", "oid oid, conname name, connamespace oid, conowner oid"),
    define_empty(
        "pg_catalog.pg_event_trigger",
        "oid oid, evtname name, evtevent name, evtowner oid, evtfoid oid, evtenabled char, evttags text[]",
    ),
    define_empty(
        "pg_catalog.pg_subscription",
        "oid oid, subdbid oid, subname name, subowner oid, subbinary bool, substream bool, subtwophasestate char, \
         subdisableonerr bool, subconninfo text, subslotname name, subsynccommit text, subpublications text[]",
    ),
    define_empty("pg_catalog.pg_largeobject_metadata", "oid oid, lomowner oid, lomacl text[]"),
    define_empty("pg_catalog.pg_amop", "oid oid, amopfamily oid"),
    define_empty("pg_catalog.pg_amproc", "oid oid, amprocfamily oid"),
    define_empty("pg_catalog.pg_seclabels", "objoid oid, classoid oid, objsubid int4, provider text, label text"),
];
