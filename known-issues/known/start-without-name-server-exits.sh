#!/usr/bin/env bash
# One node has a host name. It restarts while that name can't be looked up, which lasts 45 s.
# Right: it waits, and serves when the name is back.
. "$(dirname "$0")/../lib/lib.sh"

export LHSTORE_CLUSTER=one:$((PORT + 1)) LHSTORE_JAVA_OPTS=-Djdk.net.hosts.file=$D/hosts
names() { echo "127.0.0.1 localhost $HOSTNAME $*" >"$D/hosts"; }
names one
start n1 "$LHSTORE_CLUSTER" "$LHSTORE_CLUSTER"
$L init --timeout 60s --replicas 1 >"$D/init.log" 2>&1 || finish 2 "init failed: $(tail -1 "$D/init.log")"
stop n1
[[ -n ${CONTROL_RUN:-} ]] || names
start n1 "$LHSTORE_CLUSTER" "$LHSTORE_CLUSTER"
within 45 test ! -d "/proc/${PID[n1]}" && finish 1 "WRONG: the node has exited: $(tail -1 "$D/n1.log")"
names one
$L put row column value --timeout 60s >/dev/null || finish 2 "NOT REACHED: the node runs, but does not serve"
finish 0 "RIGHT: the node serves"
