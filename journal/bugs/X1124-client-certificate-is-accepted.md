# X1124: a source accepts two certificates that libpq refuses

**Found by** a test of sources on real processes. It is X612 with other inputs, and 86331099 has it too.

**How it showed.** `verify-full` accepted a certificate with `nsCertType = client`. `verify-ca` accepted one whose common name violates a name constraint of its root. Both came from the trusted authority.

**Cause.** The verifier did not read the Netscape certificate type, and left name constraints to `rustls`, which ignores the common name.

**Fix.** A server's certificate with that extension needs its server bit. Without an alternative DNS name, each common name that has the form of a host must meet the constraints on DNS names.

**Cost.** None.

**Test.** Five cases of `crates/tidemark/tests/sources/certificates.rs`, from `server_type` on, which compares each verdict with that of `psql`. On a06c800f it already fails at an earlier case, that of C1123.
The original script fails there, and passes with the fix.
