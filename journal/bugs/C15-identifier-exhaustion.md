# C15: rolled-back DDL uses up all identifiers

**Found by** the testers of guards.

## How it showed

A transaction with 30,000 statements without an effect repeated `CREATE TABLE` and `ROLLBACK TO`. A dozen sessions used all
2^32 item identifiers in 153 s. Later items got identifiers that stand for exchanges, and views of them never hydrated.

## Cause

A reservation had one identifier for each statement so far, and `ROLLBACK TO` forgot it. Nothing stopped the sequence
below the identifiers of exchanges.

## Fix

Savepoints share the transaction's reservations. A reservation is as large as all earlier ones together, from 8 to 64. So
a rolled-back object costs one identifier, as a committed one does. The leader refuses, with 54000, DDL that would take one of
the last 65,536.

Reusing rolled-back identifiers was rejected: the client has seen them, and an item's must exceed those of its dependencies.

## Cost

A transaction that creates many objects waits for one more cut for every 64 of them.

## Still open

The sequence is finite. Sessions that do nothing but create and discard objects still use it up, at 64 identifiers for each
session and cut at most.

## Tests

- `access`: `rolled_back_ddl_uses_about_one_identifier_for_each_object`
- `catalog`: `no_identifier_of_an_exchange_is_reserved`

**No expected failure.** The sequence has 2^32 identifiers, and a session takes at most 64 per cut. Even 1,000 sessions would need over ten minutes.
