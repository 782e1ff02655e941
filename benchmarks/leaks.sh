#!/usr/bin/env bash
# Runs the `host` load with 30 minutes of leaks, once per mix. Usage: benchmarks/leaks.sh TIDEMARK_BINARY [DEMO_FLAGS...]
# Exits with 1 if an answer is wrong, or if a limit on memory or latency is missed.
set -uo pipefail
binary=$1
shift
exit_code=0
for mix in rollups operations; do
    # 2,220 seconds are 6 minutes without leaks, 30 with them and 1 of recovery. The warm-up fills the 60 s of history.
    report=$("$binary" demo --profile host --mix "$mix" --scenario leaks --warmup-seconds 70 --seconds 2220 "$@") || exit_code=1
    printf '%s\n%s\n' "--mix $mix" "$report"
    if grep -q 'the limit on the' <<<"$report"; then exit_code=1; fi
done
exit "$exit_code"
