# Keeping a stale mode with its client in a transaction pool

## Problem

Through pgbouncer, `BEGIN; SET transaction_isolation = 'serializable'; COMMIT` left the pooled session in a stale mode, and another
client missed an acknowledged insert. In PostgreSQL that setting ends with its transaction, and so it does here now.

The same statement outside a block leaked as well, and that is the documented way to select a stale mode.

## Options

| Option | Verdict |
|---|---|
| Report the setting in `ParameterStatus` | Done, but it was a wrong guess that this suffices. Debian's pgbouncer 1.18 tracks five fixed settings, and later versions need `track_extra_parameters`. |
| End the setting with every transaction, as PostgreSQL does | Safe, but every program that follows the docs would silently wait for lagging views again. |
| Document that session settings leak in a transaction pool | That is pgbouncer's own position, but the victim is a client that set nothing. |
| Append the mode to the reported `application_name` | Pools set that name at each checkout, which would reset the mode. |
| Append the mode to the reported `DateStyle` | Chosen. It has one valid value here, and drivers set it only when they connect. |

The price is that `SET DateStyle` outside a block returns a session to the strict mode, because the server cannot tell it from the pooler's. That costs
a wait, never an answer. A mode from a connection option is left alone, since resetting to it could weaken the session.

Checked with pgbouncer 1.18 and a pool of one session: the client that set a mode keeps it, and an earlier and a later client stay strict.

## Found on the way

`BEGIN ISOLATION LEVEL STRICT SERIALIZABLE` was parsed and ignored, so it read stale data in a stale session. Tightening the staleness
bound after the first read was accepted without effect.
