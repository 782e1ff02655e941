//! `tidemark certificates`.

use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rcgen::{BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair};
use tidemark_rpc::NodeCredentials;

/// The options of `tidemark certificates`.
#[derive(clap::Args)]
pub struct CertificateOptions {
    /// The directory to create the files in. Existing files are never replaced.
    directory: PathBuf,
    /// The names and IP addresses under which clients reach the frontends.
    #[arg(long, value_delimiter = ',', default_value = "localhost,127.0.0.1")]
    hosts: Vec<String>,
}

/// Creates an authority, the certificate that nodes show each other and the one that clients see.
/// The authority's key is discarded, so these files are all that the deployment ever trusts.
pub fn create_certificates(CertificateOptions { directory, hosts }: &CertificateOptions) -> anyhow::Result<()> {
    let _lock = crate::files::lock_directory(directory)?;
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.distinguished_name.push(DnType::CommonName, "Tidemark deployment authority");
    authority.key_usages = vec![rcgen::KeyUsagePurpose::KeyCertSign];
    let authority_key = KeyPair::generate()?;
    write_new_file(&directory.join("ca.crt"), &authority.self_signed(&authority_key)?.pem())?;
    let issuer = Issuer::new(authority, authority_key);

    use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
    let node = ("node", vec![NodeCredentials::SERVER_NAME.to_owned()], vec![ServerAuth, ClientAuth]);
    for (name, hosts, usages) in [node, ("server", hosts.clone(), vec![ServerAuth])] {
        let mut parameters = CertificateParams::new(hosts)?;
        parameters.distinguished_name.push(DnType::CommonName, format!("Tidemark {name}"));
        parameters.extended_key_usages = usages;
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        write_new_file(&directory.join(format!("{name}.crt")), &parameters.signed_by(&key, &issuer)?.pem())?;
        write_new_file(&directory.join(format!("{name}.key")), &key.serialize_pem())?;
    }
    println!("Copy {} to every node. Clients need only ca.crt.", directory.display());
    Ok(())
}

fn write_new_file(path: &Path, contents: &str) -> anyhow::Result<()> {
    let file = std::fs::File::options().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| file.write_all(contents.as_bytes()))
        .with_context(|| format!("cannot create {}", path.display()))
}
