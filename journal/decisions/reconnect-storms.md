# Reconnect storms

## Problem

When 4,000 sessions and 800 subscribers reconnected at once, the dashboards' p99 was over 100 ms, against a target of 5.4 ms. An earlier
profile was flat, so the time was taken to be unavoidable. A timeline of each connection in the driver (closed, connected, ready,
statements prepared) showed that most of it was waiting.

With a storm every 10 s, p99 holds only if fewer than 360 of the 36,000 dashboards in those 10 s are slow, those of the
undisturbed tail included. The time until the first few dozen sessions are usable matters, and the length of the storm does not.

## Result

```sh
benchmarks/sweep.py [--tls] --server-binary BUILD -- target/release/tidemark --scenario=reconnect \
    --workload='--seconds=20 --warmup-seconds=2 --sessions=4000 --subscribers=800 --check-interval-ms=10000'
```

The old server is `f455902` and the new one `5edf054`. The number in parentheses is the CPU time that the host stole during the run, in seconds.

| Server | Driver | Dashboard p99 in ms, quiet host | Busy host |
|---|---|---|---|
| Old | Old | 158 (`9d0eb8f`, 400,000 rows, 17 s) | 120 (74) |
| Old | New | 28 (12) | 57 (93), 54 (45), 506 (66) |
| New | New | 6.7 (12), 7.5 (13), 8.8 (3) | 47 (98), 68 (116), 65 (133) |
| New, no storm | New | 3.7 (12) | 26 (98) |
| Old, TLS and SCRAM | New | 389 (9) | |
| New, TLS and SCRAM | New | 21 (3) | 169 (139) |

The target is missed. No request failed and no answer was wrong. On a busy host the stolen time hides the difference between the servers.
The last session is back after 220 to 320 ms, which is no sooner than before (230 ms), and with TLS after 830 ms instead of 1,250 ms.

## The driver

| Finding | Change | Own gain |
|---|---|---|
| Every connect created an `anyhow` error in advance. Under `RUST_BACKTRACE=1` that takes a process-wide lock. | Create it on failure. | All sockets closed and reopened after 38 ms instead of 160 to 250 ms |
| All sessions shared one epoll instance, whose mutex serialized `epoll_ctl`. | One single-threaded runtime per core, in this scenario only, because it costs 0.5 cores in steady state. | Half of the sockets connected after 15 ms instead of 35 ms |
| A session that was executing a request when a storm began skipped the storm, and those few carried the load. | It reconnects after that request. | None; the storm is now complete |

## The server

| Change | Own gain |
|---|---|
| P-384 removed from the key exchange groups | It was about two thirds of the 1.45 ms of CPU per TLS connection. A TLS storm takes 0.6 to 0.8 s instead of 1.2 s. |
| At most 64 handshakes younger than 20 ms | With TLS, the first 80 sessions are usable after 31 to 43 ms instead of 75 to 110 ms. Without TLS, no measurable gain. |
| A handshake runtime at `batch+5`, with its own epoll instance; teardown on the background runtime; socket options inherited from the listener; the descriptor table grown at startup | Together, the first session is usable after 11 to 19 ms instead of 38 to 48 ms. The runs that separated them were lost to stolen CPU time. |

These ran with 100,000 rows, a tenth of the writes or less, and mostly three storms each.

## What failed, and wrong guesses

- **Sorting X25519 first** (`520ad53`) had no effect. A rustls server ranks P-384 above it whatever the order, and asks for it with a
  HelloRetryRequest. So the sort added a round trip between nodes too. A test now checks the negotiated group.
- **Yielding after each `accept`**, so that started handshakes run first, made a storm last 250 ms instead of 170 ms, with as many
  slow dashboards (58 to 98 against 76 to 110). A limit of 16 handshakes was no better than 64.
- **The oracle round per handshake and the session registry** were suspects. Neither was near the top of a profile, and neither was changed.

## Roofline and what is left

| Cost per connection | Now | Minimum |
|---|---|---|
| System calls of the frontend, counted from the code, without wakeups | 13 | 8: `accept`, `epoll_ctl`, three reads, two writes, `close` |
| CPU of the frontend, without TLS | About 150 µs, and 30 µs to close. Looking up 46 prepared statements takes 27 µs. | About 60 µs, the kernel's part |
| CPU of the driver to close and connect | About 55 µs | The same |

The driver closes and reopens all its sockets before it reads an answer. That is 0.26 s of CPU, or about 19 ms on the 14 cores that
`host` leaves free, and the first sessions are usable after 12 to 24 ms. So about 90 dashboards per storm are slow because of the driver's own
system calls, which is a quarter of the budget. With the full write load, the rest of the storm takes CPU time from the reads,
and with TLS the driver's half of 4,800 handshakes does too. Clients on other machines would have neither cost; that was not measured.

With TLS, subscribers wait in the same backlog as sessions, so the p99 from a write to its progress row was 680 ms.
