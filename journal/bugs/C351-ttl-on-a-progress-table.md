# A progress table accepted a TTL

The rule that lets the tables of a Kafka source have a `TTL` also covered its progress table, whose `upstream_time` is a `timestamptz`. Expiry would have deleted the
offsets. Found by reading the code; the statement now fails with 42809.
