//! `tidemark certificates`.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rcgen::{BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair};
use tidemark_runtime::NodeCredentials;

/// The certificate that SQL and HTTP clients see.
pub const SERVER_CERTIFICATE_FILE: &str = "server.crt";
/// The private key of [`SERVER_CERTIFICATE_FILE`].
pub const SERVER_KEY_FILE: &str = "server.key";
/// The bearer token of `/metrics`.
pub const METRICS_TOKEN_FILE: &str = "metrics.token";

/// The options of `tidemark certificates`.
#[derive(clap::Args)]
pub struct CertificateOptions {
    /// The directory to create the files in. Existing files are never replaced.
    directory: PathBuf,
    /// The names and IP addresses under which SQL and HTTP clients reach the nodes.
    #[arg(long, value_delimiter = ',', default_value = "localhost,127.0.0.1")]
    hosts: Vec<String>,
}

/// Creates an authority, the certificate that nodes show each other, the one that clients see, and a token.
/// The authority's key is discarded, so these files are all that the deployment ever trusts.
pub fn create_certificates(CertificateOptions { directory, hosts }: &CertificateOptions) -> anyhow::Result<()> {
    let _lock = crate::files::lock_directory(directory)?;
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.distinguished_name.push(DnType::CommonName, "Tidemark deployment authority");
    authority.key_usages = vec![rcgen::KeyUsagePurpose::KeyCertSign];
    let authority_key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    write_new_file(&directory.join("ca.crt"), &authority.self_signed(&authority_key)?.pem())?;
    let issuer = Issuer::new(authority, authority_key);

    use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
    let node = ("node", vec![NodeCredentials::SERVER_NAME.to_owned()], vec![ServerAuth, ClientAuth]);
    for (name, hosts, usages) in [node, ("server", hosts.clone(), vec![ServerAuth])] {
        let mut parameters = CertificateParams::new(hosts)?;
        parameters.distinguished_name.push(DnType::CommonName, format!("Tidemark {name}"));
        parameters.extended_key_usages = usages;
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        write_new_file(&directory.join(format!("{name}.crt")), &parameters.signed_by(&key, &issuer)?.pem())?;
        write_new_file(&directory.join(format!("{name}.key")), &key.serialize_pem())?;
    }
    write_new_file(&directory.join(METRICS_TOKEN_FILE), &format!("{:032x}\n", rand::random::<u128>()))?;
    let name = directory.display();
    println!("Copy {name} to every node. SQL clients need only ca.crt, and Prometheus also {METRICS_TOKEN_FILE}.");
    Ok(())
}

fn write_new_file(path: &Path, contents: &str) -> anyhow::Result<()> {
    let mut file = crate::files::create_private_file(path)?;
    file.write_all(contents.as_bytes()).with_context(|| format!("cannot write {}", path.display()))
}
