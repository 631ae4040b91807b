#!/usr/bin/env bash
# Empties the caches of a cluster that `trefoil up` has started, and counts what its nodes do, for the
# benchmark's `cold` scenario. It needs Linux, and strace with the right to attach to the nodes.
#
#     scripts/cold.sh DIR restart-cold   restart every node, with its files out of the page cache
#     scripts/cold.sh DIR reads          print the offset, length and file of each read of a replica
#     scripts/cold.sh DIR cpu            print the nanoseconds that the nodes and their workers ran for
#     scripts/cold.sh DIR stop
#
# `reads` and `cpu` print a line once they are counting, and count until standard input ends.
set -euo pipefail

dir=$(cd "$1" && pwd -P)
mapfile -t pids < <(awk 1 "$dir"/node-*/pid)

is_running() { [[ -e /proc/$1/exe ]]; }

stop() {
    kill "${pids[@]}" 2>/dev/null || true
    for pid in "${pids[@]}"; do
        while is_running "$pid"; do sleep 0.02; done
    done
}

cpu() {
    local processes
    processes=$(IFS=, && pgrep -P "${pids[*]}" || true)
    # A thread may end between being listed and being read.
    for pid in "${pids[@]}" $processes; do cat /proc/"$pid"/task/*/schedstat 2>/dev/null || true; done |
        awk '{ sum += $1 } END { printf "%.0f\n", sum }'
}

case $2 in
stop)
    stop
    ;;
restart-cold)
    server=$(readlink "/proc/${pids[0]}/exe")
    stop
    sync -f "$dir"
    find "$dir"/node-*/data/replicas -type f -print0 |
        xargs -0 -P 8 -I {} dd if={} iflag=nocache count=0 status=none
    touch "$dir/restarted"
    for node in "$dir"/node-*; do
        setsid -f "$server" node --config "$node/config.toml" </dev/null >>"$node/log" 2>&1
    done
    port=$(sed -n 's/^base_port = //p' "$dir/node-1/config.toml")
    url=postgres://trefoil@127.0.0.1:$port/trefoil
    for ((tries = 0; tries < 600; tries++)); do
        "$server" status --url "$url" --json 2>/dev/null | grep -q '"healthy": true' && exit
        sleep 0.1
    done
    echo "the cluster did not come back" >&2
    exit 1
    ;;
reads)
    traces=$(mktemp -d)
    trap 'rm -rf "$traces"' EXIT
    : >"$traces/messages"
    strace -ff -y -s 0 -e trace=read,pread64 -o "$traces/thread" "${pids[@]/#/-p}" 2>"$traces/messages" &
    tracer=$!
    until (($(grep -c attached "$traces/messages") >= ${#pids[@]})); do
        is_running "$tracer" || { cat "$traces/messages" >&2 && exit 1; }
        sleep 0.01
    done
    echo counting
    cat >/dev/null
    kill "$tracer"
    wait "$tracer" || true
    file='[0-9]+<(.*/data/replicas/.*)>'
    cat "$traces"/thread.* | sed -nE \
        -e "s|^pread64\($file, .*, ([0-9]+)\) += ([0-9]+)$|\2 \3 \1|p" \
        -e "s|^read\($file, .*\) += ([0-9]+)$|- \2 \1|p"
    ;;
cpu)
    before=$(cpu)
    echo counting
    cat >/dev/null
    echo $(($(cpu) - before))
    ;;
*)
    echo "no such action: $2" >&2
    exit 2
    ;;
esac
