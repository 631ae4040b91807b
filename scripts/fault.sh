#!/usr/bin/env bash
# Does harm to one node of a cluster that `trefoil up` runs, for `trefoil bench --fault-command`.
#
#     scripts/fault.sh DIR lose|restart|outage|lag|slow|starve NODE
#     scripts/fault.sh DIR restart-cold|reads|cpu all
#
# All but `lose` last until standard input ends. `starve` leaves the node KEEP of its cores (default: 2).
set -euo pipefail

[[ $3 != all ]] || exec "$(dirname "$0")/cold.sh" "$1" "$2"

node=$1/node-$3
pid=$(cat "$node/pid")

# Waits that many seconds, and fails if the input ends first.
lasts() { read -r -t "$1" || (($? > 128)); }

allowed_cores() { sed -n 's/^Cpus_allowed_list:\s*//p' "/proc/$pid/status"; }

# Holds the node and its workers to those cores. Threads and workers that start later inherit them.
pin() {
    taskset -apc "$1" "$pid" >/dev/null || taskset -apc "$1" "$pid" >/dev/null
    for worker in $(pgrep -P "$pid"); do taskset -apc "$1" "$worker" &>/dev/null || true; done
}

# Ends the node with that signal, starts it once the input ends, and waits until the cluster can spare another.
restart() {
    server=$(readlink "/proc/$pid/exe")
    cores=$(allowed_cores)
    port=$(sed -n 's/^base_port = //p' "$node/config.toml")
    kill "-$1" "$pid"
    while [[ -e /proc/$pid/exe ]]; do sleep 0.02; done
    cat >/dev/null
    touch "$node/../restarted"
    taskset -c "$cores" "$server" node --config "$node/config.toml" </dev/null >>"$node/log" 2>&1 &
    SECONDS=0
    until curl -fs -o /dev/null "http://127.0.0.1:$((port + 1))/ready"; do
        kill -0 $!
        ((SECONDS < 900))
        sleep 0.2
    done
}

case $2 in
lose)
    kill -KILL "$pid"
    ;;
restart)
    restart TERM
    ;;
outage)
    restart KILL
    ;;
lag)
    trap 'rm -f "$node/data/apply-delay"' EXIT
    echo 2000 >"$node/data/apply-delay"
    cat >/dev/null
    ;;
slow)
    # It runs for a quarter of the time, in turns far too short for its peers to give it up.
    trap 'kill -CONT "$pid"' EXIT
    while kill -STOP "$pid" && lasts 0.03 && kill -CONT "$pid" && lasts 0.01; do :; done
    ;;
starve)
    cores=$(allowed_cores)
    first=${cores%%[-,]*}
    trap 'pin "$cores"' EXIT
    pin "$first-$((first + ${KEEP:-2} - 1))"
    cat >/dev/null
    ;;
*)
    echo "no such fault: $2" >&2
    exit 2
    ;;
esac
