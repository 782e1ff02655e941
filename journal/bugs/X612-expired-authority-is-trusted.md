# X612: verify-full trusts an expired authority

**Found by** a test of the assumptions about PostgreSQL and TLS.

**How it showed.** A source connected under an expired root, and under a certificate with `CA:FALSE`, where libpq refused.

**Cause.** The trust anchors of `rustls` keep only a subject, a key and name constraints.

**Fix.** `postgres/certificates.rs` builds the chain by OpenSSL's rules, and checks the validity, constraints and usages of every member. A chain with
name constraints must also pass `rustls`. Linking OpenSSL would have been exact, but adds a system library to the build.

**Cost.** As in libpq, an intermediate authority without its root is no longer enough.

**Test.** `the_modes_accept_the_certificates_that_libpq_accepts` in `crates/tidemark/tests/sources/certificates.rs`. It compares 21 certificates in
three modes with `psql`, and fails on 86331099. A wider comparison by hand differed in 0 of 133 cases, against 16 before.
