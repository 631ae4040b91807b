#!/usr/bin/env bash
# Runs the benchmark on a new cluster of six nodes, compares their replicas, and leaves nothing behind.
#
#     cargo build --release && scripts/bench-shard.sh [arguments of `trefoil bench`]
#
# TREFOIL_BIN names another binary, BASE_PORT the first of 24 free ports, and TMPDIR the disk to use.
set -euo pipefail

trefoil=${TREFOIL_BIN:-$(dirname "$0")/../target/release/trefoil}
port=${BASE_PORT:-5432}
export TREFOIL_URL=postgres://trefoil@127.0.0.1:$port/trefoil

dir=$(mktemp -d)
: >"$dir/up.out"
"$trefoil" up --nodes 6 --dir "$dir/cluster" --base-port "$port" >"$dir/up.out" 2>&1 &
cluster=$!
trap 'kill "$cluster" 2>/dev/null || true; wait "$cluster" || true; rm -rf "$dir"' EXIT

until grep -q '^ready' "$dir/up.out"; do
    if ! kill -0 "$cluster" 2>/dev/null || ((SECONDS > 120)); then
        echo "The cluster did not start:" >&2
        cat "$dir/up.out" >&2
        exit 1
    fi
    sleep 0.2
done

# The replicas and the logs matter most after a run that failed.
status=0
"$trefoil" bench --profile shard --scenario steady "$@" || status=$?
"$trefoil" verify || status=$?

grep -hE ' (WARN|ERROR) ' "$dir"/cluster/node-*/log >"$dir/trouble" || true
echo "warnings and errors in the nodes' logs: $(wc -l <"$dir/trouble")"
tail -n 5 "$dir/trouble"
exit "$status"
