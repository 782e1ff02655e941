# Parallel CI

## The problem

`.ci/run` took 39 minutes on 32 cores, because each step waited for the previous one. The longest step, the fault schedule, keeps about
five cores busy. The 36 test binaries of `crates/tidemark` ran one after another, each as long as its slowest test. And 18 of the 35
known-issue scripts had `may_pass`, so CI accepted any outcome of them.

## What each part costs

All figures are from a machine with other builds and tests on it.

| Part | Elapsed | CPU time |
|---|--:|--:|
| Building all tests, with 36 end-to-end binaries | 3 min | 58 min |
| The 599 end-to-end tests in one binary, 24 at a time | 4 min | at least 24 min |
| The fault schedule on any core | 11 min | 106 min |
| The same on 8 cores, with a later build | 13.5 min | 64 min |
| One simulator seed at `opt-level = 1` | | 4 to 73 s |

## Decisions

- **One end-to-end binary.** The directories became modules, so no test changed. `cargo nextest` would also overlap the unit tests of the other
  crates, but they take only about 80 s, and the README's command would need another installation.
- **Reserved cores.** The simulator saturates what it gets, and tests on real processes have timeouts. An idle scheduling class for the simulator
  was not tried. For a build it failed: at idle priority beside the tests, the binary with planted bugs took 8 minutes.
- **One fault history, not three shorter ones.** Three would end sooner, but need three times the cores, and would lose what only an old
  deployment shows. So the build and this schedule bound the whole run.
- **Separate target directories** for Clippy and for the planted bugs. Cargo locks a directory, and the second build used to replace the executable.
- **`may_pass` is gone.** In two runs, each of those scripts showed its bug while that was open, so the guess that most were racy was wrong. The ones that
  sized their load by elapsed time now use the worker's CPU time (C75, K25). K20 repeats its partition if the leader changed meanwhile, C40 keeps
  the original's worker paused instead of racing a failover, and C2 has 20 slow views instead of 6.

## What failed

- `cargo test --no-run` does not build `tidemark-checker`. The sequential script got it from a later `cargo build` by accident.
- `opt-level = 0` rebuilds in 1.7 CPU-minutes instead of 5.4 after a change of the catalog, but the demo's servers then need 8.2 cores instead of 3.9.
  The tests would not pass on two cores.
- The repeated run of seed 0 had another trace. Six runs with the hash of each poll differed first in one poll of a frontend. The new cache of rewound
  catalogs had `quick_cache`'s default hasher, which is seeded from an address, and a shard count from the number of cores. Both are now explicit.
- The known issues and the ignored tests first ran beside the other tests, which put 32 clusters on 14 cores. In the same 30 s, a fault test could not start
  and a restore got 40003. The long fault schedule on its own cores had no slow checkpoint then, so the first guess, a stalled disk, was wrong. Those steps
  now follow the tests, and the fault tests run one cluster per four cores. Before the merge, their nine clusters had the 32 cores to themselves.
- At a load average of 190, `a_subscriber_that_stops_reading…` outlasted the idle timeout of its transaction, which it now disables.
  `each_statement_of_a_string_has_its_own_timeout` failed too, and still calibrates on elapsed time.
