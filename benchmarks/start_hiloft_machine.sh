#!/bin/bash
# Starts the nodes of one of the 39 machines of the `hiloft` layout in the background, with TLS on all connections.
#
#     benchmarks/start_hiloft_machine.sh BINARY ROLE INDEX HOST COORDINATOR_HOSTS CREDENTIALS DATA_DIRECTORY [FLAG...]
#
#     ROLE         INDEX    Nodes on the machine
#     coordinator  0 to 2   1. Pass --initialize as a FLAG on the first start
#     ingest       0 to 7   5
#     compute      0 to 15  5, in the 6 clusters in turn
#     serving      0 to 3   1
#     frontend     0 to 7   1, with SQL on port 6875
#
# HOST is the name under which the other machines reach this one, and COORDINATOR_HOSTS those of the coordinators,
# separated by commas. Node ports start at 7001 and HTTP ports at 8001. Each FLAG goes to every node of the machine.
# The logs and the files with the process identifiers go to $LOG_DIRECTORY, by default DATA_DIRECTORY.
# The nodes listen on $LISTEN_IP, by default on all addresses.
# Create CREDENTIALS once, and copy that directory to every machine:
#
#     tidemark certificates CREDENTIALS --hosts FRONTEND_HOSTS
#     (umask 077; head -c 24 /dev/urandom | base64 > CREDENTIALS/password)
set -euo pipefail
if (($# < 7)); then
  echo "usage: $0 BINARY ROLE INDEX HOST COORDINATOR_HOSTS CREDENTIALS DATA_DIRECTORY [FLAG...]" >&2
  exit 2
fi
binary=$1 role=$2 index=$3 host=$4 coordinators="${5//,/:7001,}:7001" credentials=$6 data_directory=$7
shift 7
log_directory=${LOG_DIRECTORY:-$data_directory} listen_ip=${LISTEN_IP:-0.0.0.0}
case $role in
  ingest | compute) node_count=5 ;;
  coordinator | serving | frontend) node_count=1 ;;
  *) echo "ROLE is \"$role\", expected coordinator, ingest, compute, serving or frontend" >&2 && exit 2 ;;
esac
mkdir -p "$data_directory" "$log_directory"
for ((offset = 0; offset < node_count; offset++)); do
  number=$((index * node_count + offset)) port=$((7001 + offset))
  name=$role-$number
  flags=(--role="$role" --name="$name" --data-dir="$data_directory/$name" --coordinators="$coordinators"
    --listen="$listen_ip:$port" --advertise="$host:$port" --http-listen="$listen_ip:$((port + 1000))"
    --certificates-dir="$credentials")
  case $role in
    ingest) flags+=(--threads=2) ;;
    compute) flags+=(--threads=2 --cluster="cluster_$((number % 6))") ;;
    frontend) flags+=(--sql-listen="$listen_ip:6875" --superuser-password-file="$credentials/password") ;;
  esac
  nohup "$binary" node "${flags[@]}" "$@" >>"$log_directory/$name.log" 2>&1 </dev/null &
  echo $! >"$log_directory/$name.pid"
done
