#!/usr/bin/env bash
# Runs a workload alternately without and with TLS (between nodes and for clients, with SCRAM), three times each.
# Usage: benchmarks/tls_cost.sh BINARY "FLAGS OF tidemark up" WORKLOAD_FLAGS...
set -euo pipefail
binary=$(realpath "$1") up_flags=$2
shift 2
directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$directory"' EXIT
cd "$directory"
"$binary" certificates certificates >/dev/null
echo secret >password

for mode in plain tls plain tls plain tls; do
  unset PGSSLROOTCERT PGPASSWORD
  security_flags=
  if [ $mode = tls ]; then
    security_flags="--certificates-dir certificates --set frontend.superuser-password-file=password"
    export PGSSLROOTCERT=certificates/ca.crt PGPASSWORD=secret
  fi
  # shellcheck disable=SC2086 # The variables hold several flags.
  "$binary" up --port 0 --data-dir data $up_flags $security_flags >/dev/null &
  until [ -f data/cluster.json ]; do kill -0 $! && sleep 0.1 || exit 1; done
  addresses=$(sed -n 's/.*"sql_address": "\(.*\)".*/\1/p' data/cluster.json | paste -sd,)
  "$binary" bench install --addresses "$addresses" "$@"
  echo "== $mode"
  "$binary" bench run --addresses "$addresses" --cluster-json data/cluster.json "$@" |
    grep -E 'transactions/s|Dashboard|acknowledgment|cores|wrong'
  kill $! && wait $!
  rm -rf data
done
