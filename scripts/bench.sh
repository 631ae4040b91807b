#!/usr/bin/env bash
# Runs the benchmark on a new local cluster, compares its replicas, and leaves nothing behind.
# The last thing printed is the report's summary.
#
#     cargo build --release && scripts/bench.sh [arguments of `trefoil bench`]
#
# TREFOIL_BIN     the server, which may be an older version (default: the driver)
# TREFOIL_DRIVER  the driver (default: target/release/trefoil)
# NODES           how many (default: 6)
# ZONES           how many zones they are dealt to (default: none)
# PIN             gives each node so many cores of its own, which are lost with it (default: all share all)
# BASE_PORT       the first of four free ports for each (default: 5432)
# GRACE           how long a lost node is waited for (default: 10s, where a node's own is 5m)
# TMPDIR          the disk to use
#
# The nodes also take their own variables, such as TREFOIL_QUERY_MEMORY.
set -euo pipefail

scripts=$(cd "$(dirname "$0")" && pwd)
driver=${TREFOIL_DRIVER:-$scripts/../target/release/trefoil}
server=${TREFOIL_BIN:-$driver}
nodes=${NODES:-6}
port=${BASE_PORT:-5432}
url() { echo "postgres://trefoil@127.0.0.1:$((port + 4 * ($1 - 1)))/trefoil"; }

dir=$(mktemp -d)
: >"$dir/up.out"
"$server" up --nodes "$nodes" --dir "$dir/cluster" --base-port "$port" --grace "${GRACE:-10s}" \
    ${ZONES:+--zones "$ZONES"} ${PIN:+--threads "$PIN"} >"$dir/up.out" 2>&1 &
cluster=$!
clean_up() {
    kill "$cluster" 2>/dev/null || true
    wait "$cluster" || true
    # Nodes that were started again are not the children of `up`.
    [[ ! -e $dir/cluster/restarted ]] || "$scripts/cold.sh" "$dir/cluster" stop || true
    rm -rf "$dir"
}
trap clean_up EXIT

until grep -q '^ready' "$dir/up.out"; do
    if ! kill -0 "$cluster" 2>/dev/null || ((SECONDS > 120)); then
        echo "The cluster did not start:" >&2
        cat "$dir/up.out" >&2
        exit 1
    fi
    sleep 0.2
done

if [[ ${PIN:-} ]]; then
    for ((node = 1; node <= nodes; node++)); do
        pid=$(cat "$dir/cluster/node-$node/pid")
        for process in "$pid" $(pgrep -P "$pid"); do
            taskset -apc "$((PIN * (node - 1)))-$((PIN * node - 1))" "$process" >/dev/null
        done
    done
fi

status=0
faults=$(printf '%q ' "$scripts/fault.sh" "$dir/cluster")
"$driver" bench --url "$(url 1)" --fault-command "$faults" "$@" >"$dir/report" || status=$?

# The replicas and the logs matter most after a run that failed.
for ((node = 1; node < nodes; node++)); do
    kill -0 "$(cat "$dir/cluster/node-$node/pid")" 2>/dev/null && break
done
"$server" verify --url "$(url "$node")" >"$dir/verify" 2>&1 || { status=$? && cat "$dir/verify" >&2; }
grep -hE ' (WARN|ERROR) ' "$dir"/cluster/node-*/log >"$dir/trouble" || true
{
    tail -n 1 "$dir/verify"
    echo "warnings and errors in the nodes' logs: $(wc -l <"$dir/trouble")"
    tail -n 5 "$dir/trouble"
    echo
} >&2

cat "$dir/report"
((status == 0)) || echo "FAILED: the run, or the comparison of the replicas" >&2
exit "$status"
