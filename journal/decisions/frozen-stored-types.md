# Freezing the stored types of the coordinators

**Problem.** Commands, snapshots and the catalog of a backup were serialized from live types, and decoding ignored unknown fields. Renaming a field that has a default
compiled, passed the tests and dropped its data. Commands had no version.

| Option | For | Against |
|---|---|---|
| A copy of each type for each version, with conversions | The compiler checks it | Most of the stored types are plan nodes. Each field is written three times, and format 3 still changes daily |
| Golden bytes | No code | Covers only the variants of the sample |
| A schema traced by `serde-reflection` | Every field and variant, one line each | A change of meaning under the same name and type passes; only the fixtures see it |

The third is in use. Migration modules hold frozen types where a shape did change.

**What failed.** Refusing unknown fields at run time with `serde_ignored`: it gives "non-string key" for any map whose key is a struct, such as the decisions of
transactions. The fixtures found that at once. A later release's fields are instead excluded by the version on every command and snapshot.

**Earlier log entries** are replayed by today's `Catalog::apply`, so an operation's effect must not change. The fixture of a32ec70 has its DDL both in a snapshot and in
the log's tail, with that release's own answers.

**The results version** was the earliest protocol version. It is now its own constant, which the handshake compares, so that a new message does not plan all views
again and end subscriptions.
