# C1123: a source refuses signature algorithms that libpq accepts

**Found by** a test of sources on real processes. It is C631 with other inputs, and 86331099 has it too.

**How it showed.** `verify-ca` and `verify-full` gave `UnknownIssuer` for a P-256 or P-384 authority that signs with SHA-512, and for RSA-PSS with the salt length that OpenSSL 3.0 uses by default.

These were refused once each: SHA-224, SHA3-256, an authority with an RSA-PSS, Ed448 or secp256k1 key, a `TRUSTED CERTIFICATE` PEM, and an alternative name with `RID:1.2.3`. Even `require` refused a server with an
RSA-PSS key, or with a serial number of 24 bytes.

**Cause.** The verifier had only the algorithms of `ring` and P-521, and took an unknown one for a wrong issuer.

**Partial fix.** It verifies SHA-512 on P-256 and P-384, and the error names an unknown algorithm.

**Cost.** The dependencies `p256` and `p384`.

**Test.** The cases `p256_sha512` and `p384_sha512` of `crates/tidemark/tests/sources/certificates.rs`. The first fails on a06c800f.

**Open.** All the others. `ring` accepts only a salt as long as the hash and has no raw RSA operation, so each needs a further cryptographic library, or a verifier of our own. That risk outweighs a refusal with its cause.
`tests/known_issues/long_pss_salt_refuses_source.py` is the expected failure.
