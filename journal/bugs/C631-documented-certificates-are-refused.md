# C631: a source refuses the certificates of PostgreSQL's manual

**Found by** a test of the assumptions about PostgreSQL and TLS.

**How it showed.** Version 1, a self-signed authority as the server's certificate, a host only in the common name, and P-521 keys all failed; the
first and the last even with `require`.

**Cause.** `rustls` applies the Web PKI profile, also to find the key of a handshake.

**Fix.** The verifier of X612, with libpq's rules for names. The crate `p521` verifies the signatures that `ring` lacks, and P-384 is offered for the
key exchange.

**Cost.** The dependencies `p521` and `x509-cert`.

**Test.** `the_modes_accept_the_certificates_that_libpq_accepts` in `crates/tidemark/tests/sources/certificates.rs`. It fails on 86331099.

**Second fix.** TLS 1.2 also requires the curve of the certificate among the key exchanges, so the client offers ECDH on P-521 (source/src/postgres/key_exchange.rs). The same
test has three such cases, and fails on f5b7a5d5.

**Third fix.** `postgres-protocol` refuses SCRAM verifiers of more than 100,000 iterations, with a constant. source/src/postgres/scram.rs is a client without that limit. Its key derivation yields, so the
10 s of a connection attempt bound it. Each connection pays for all iterations, as with libpq. `a_verifier_may_have_more_than_100000_iterations` in `crates/tidemark/tests/sources/access.rs` fails on a06c800f.
