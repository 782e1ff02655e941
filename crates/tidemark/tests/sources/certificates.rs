//! A source accepts exactly the certificates that libpq accepts. The program `openssl` creates them.

use std::path::Path;

use super::*;
use crate::common::query_error;

const P256: &str = "-newkey ec -pkeyopt ec_paramgen_curve:P-256";
const P384: &str = "-newkey ec -pkeyopt ec_paramgen_curve:P-384";
const P521: &str = "-newkey ec -pkeyopt ec_paramgen_curve:P-521";
const ADDRESS: &str = "subjectAltName=IP:127.0.0.1";
const AUTHORITY: &str = "basicConstraints=critical,CA:TRUE";

/// The name, the issuer, the options for the key, the days of validity and the extensions of a certificate.
type Definition = (&'static str, &'static str, &'static str, i32, &'static [&'static str]);

const AUTHORITIES: [Definition; 14] = [
    ("root", "root", P256, 9, &[AUTHORITY]),
    ("p521_root", "p521_root", P521, 9, &[AUTHORITY]),
    ("version_1_root", "version_1_root", P256, 9, &[]),
    ("expired_root", "expired_root", P256, -1, &[AUTHORITY]),
    ("end_entity", "end_entity", P256, 9, &["basicConstraints=CA:FALSE"]),
    ("intermediate", "root", P256, 9, &["basicConstraints=critical,CA:TRUE,pathlen:0"]),
    ("too_deep", "intermediate", P256, 9, &[AUTHORITY]),
    ("false_intermediate", "root", P256, 9, &[]),
    ("permitting", "root", P256, 9, &[AUTHORITY, "nameConstraints=critical,permitted;IP:127.0.0.0/255.0.0.0"]),
    ("excluding", "root", P256, 9, &[AUTHORITY, "nameConstraints=critical,permitted;IP:10.0.0.0/255.0.0.0"]),
    ("p384_root", "p384_root", P384, 9, &[AUTHORITY]),
    // The common name of the servers has the form of a DNS name.
    ("own_domain", "root", P256, 9, &[AUTHORITY, "nameConstraints=critical,permitted;DNS:0.1"]),
    ("other_domain", "root", P256, 9, &[AUTHORITY, "nameConstraints=critical,permitted;DNS:7.0.0.1"]),
    ("excluded_domain", "root", P256, 9, &[AUTHORITY, "nameConstraints=critical,excluded;DNS:.0.1"]),
];

/// The certificates of servers, each with the trusted one and whether `verify-full` accepts it. All have the host as their common name.
const SERVERS: [(Definition, &str, bool); 31] = [
    (("valid", "root", P256, 9, &[ADDRESS]), "root", true),
    (("version_1", "root", "-newkey rsa:2048", 9, &[]), "root", true),
    (("self_signed", "self_signed", P256, 9, &[AUTHORITY]), "self_signed", true),
    (("address_as_name", "root", P256, 9, &["subjectAltName=DNS:127.0.0.1"]), "root", true),
    (("p521", "p521_root", P521, 9, &[ADDRESS]), "p521_root", true),
    (("under_version_1", "version_1_root", P256, 9, &[ADDRESS]), "version_1_root", true),
    (("chained", "intermediate", P256, 9, &[ADDRESS]), "root", true),
    (("permitted", "permitting", P256, 9, &[ADDRESS]), "root", true),
    (("excluded", "excluding", P256, 9, &[ADDRESS]), "root", false),
    (("other_address", "root", P256, 9, &["subjectAltName=IP:127.0.0.2"]), "root", false),
    (("expired", "root", P256, -1, &[ADDRESS]), "root", false),
    (("client_only", "root", P256, 9, &[ADDRESS, "extendedKeyUsage=clientAuth"]), "root", false),
    (("revocation_only", "root", P256, 9, &[ADDRESS, "keyUsage=cRLSign"]), "root", false),
    (("unknown_extension", "root", P256, 9, &[ADDRESS, "1.2.3.4=critical,ASN1:NULL"]), "root", false),
    (("under_expired", "expired_root", P256, 9, &[ADDRESS]), "expired_root", false),
    (("under_end_entity", "end_entity", P256, 9, &[ADDRESS]), "end_entity", false),
    (("under_too_deep", "too_deep", P256, 9, &[ADDRESS]), "root", false),
    (("under_false", "false_intermediate", P256, 9, &[ADDRESS]), "root", false),
    (("without_root", "intermediate", P256, 9, &[ADDRESS]), "intermediate", false),
    (("impostor", "impostor", P256, 9, &[AUTHORITY]), "self_signed", false),
    (("under_impostor", "impostor", P256, 9, &[ADDRESS]), "self_signed", false),
    (("p521_with_tls_12", "p521_root", P521, 9, &[ADDRESS]), "p521_root", true),
    (("p521_exchange", "root", P256, 9, &[ADDRESS]), "root", true),
    (("p521_exchange_with_tls_12", "root", P256, 9, &[ADDRESS]), "root", true),
    (("p256_sha512", "root", P256, 9, &[ADDRESS]), "root", true),
    (("p384_sha512", "p384_root", P256, 9, &[ADDRESS]), "p384_root", true),
    (("server_type", "root", P256, 9, &[ADDRESS, "nsCertType=critical,server"]), "root", true),
    (("client_type", "root", P256, 9, &[ADDRESS, "nsCertType=client"]), "root", false),
    (("in_own_domain", "own_domain", P256, 9, &[ADDRESS]), "root", true),
    (("in_other_domain", "other_domain", P256, 9, &[ADDRESS]), "root", false),
    (("in_excluded_domain", "excluded_domain", P256, 9, &[ADDRESS]), "root", false),
];

fn create_certificate(directory: &Path, (name, issuer, key_options, days, extensions): Definition, common_name: &str) {
    std::fs::write(directory.join("extensions"), extensions.join("\n")).unwrap();
    let signer = if name == issuer {
        format!("-signkey {name}.key")
    } else {
        format!("-CA {issuer}.crt -CAkey {issuer}.key -CAcreateserial")
    };
    let extension_option = if extensions.is_empty() { "" } else { "-extfile extensions" };
    let digest_option = if name.ends_with("sha512") { "-sha512" } else { "" };
    for arguments in [
        format!("req -new -nodes {key_options} -keyout {name}.key -out request -subj /CN={common_name}"),
        format!("x509 -req -in request {signer} -days {days} {extension_option} {digest_option} -out {name}.crt"),
    ] {
        let output = std::process::Command::new("openssl")
            .args(arguments.split_whitespace())
            .current_dir(directory)
            .output()
            .unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn the_modes_accept_the_certificates_that_libpq_accepts() {
    let fixture = Fixture::connect_systems(TestCluster::start_small(), Upstream::start(""), &[]).await;
    let (upstream, directory) = (&fixture.upstream, tempfile::tempdir().unwrap());
    let read_file = |name: &str, extension: &str| {
        std::fs::read_to_string(directory.path().join(format!("{name}.{extension}"))).unwrap()
    };
    AUTHORITIES.into_iter().for_each(|definition| create_certificate(directory.path(), definition, definition.0));
    for (index, (definition @ (name, mut issuer, ..), trusted, expected)) in SERVERS.into_iter().enumerate() {
        create_certificate(directory.path(), definition, "127.0.0.1");
        let mut chain = read_file(name, "crt");
        while let Some((_, parent, ..)) =
            AUTHORITIES.iter().find(|(other, parent, ..)| *other == issuer && other != parent)
        {
            chain += &read_file(std::mem::replace(&mut issuer, parent), "crt");
        }
        upstream.write_file("server.crt", &chain);
        upstream.write_file("server.key", &read_file(name, "key"));
        upstream.write_file("trusted.crt", &read_file(trusted, "crt"));
        let version = if index % 4 == 1 || name.ends_with("tls_12") { "1.2" } else { "1.3" };
        let curve = if name.starts_with("p521_exchange") { "secp521r1" } else { "secp384r1" };
        // A new session has this `work_mem` only together with the new certificate.
        let work_mem = format!("{}kB", 100 + index);
        let settings = format!(
            "ssl = on\nssl_ecdh_curve = {curve}\nssl_max_protocol_version = 'TLSv{version}'\nwork_mem = {work_mem}\n"
        );
        upstream.write_file("postgresql.auto.conf", &settings);
        upstream.run_control(&["reload"]);
        wait_until(async || {
            (upstream.query_rows("SHOW work_mem").await[0] == work_mem).then_some(()).ok_or("no reload".into())
        })
        .await;
        for (mode, has_authority, expected) in
            [("require", false, Some(true)), ("verify-ca", true, None), ("verify-full", true, Some(expected))]
        {
            let root_file = if has_authority { "data/trusted.crt" } else { "absent" };
            let mut psql = upstream.build_command("psql");
            let output = psql
                .env("PGSSLMODE", mode)
                .env("PGSSLROOTCERT", root_file)
                .env("HOME", ".")
                .args(["-X", "-c", ""])
                .output()
                .unwrap();
            assert!(
                expected.is_none_or(|expected| expected == output.status.success()),
                "{name} with {mode}: {output:?}"
            );
            let authority = if has_authority {
                format!(", SSL CERTIFICATE AUTHORITY '{}'", read_file(trusted, "crt"))
            } else {
                String::new()
            };
            let options = format!(
                "HOST '127.0.0.1', PORT {}, USER 'postgres', DATABASE 'postgres', SSL MODE '{mode}'{authority}",
                upstream.port
            );
            query_rows(&fixture.client, &format!("ALTER CONNECTION tms TO POSTGRES ({options})")).await;
            let (_, message) = query_error(&fixture.client, CREATE_SOURCE).await;
            assert_eq!(
                message.contains("has no publication"),
                output.status.success(),
                "{name} with {mode}: {message}"
            );
        }
    }
}
