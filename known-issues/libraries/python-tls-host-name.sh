#!/usr/bin/env bash
# A TLS node is known as db_1, or by the name in NAME, such as "db1.example." with its last dot. With CONTROL_RUN=1 it is db-1.
# Right: Python reads a key, as the command line does.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/own-lib.sh"
python_client

name=${NAME:-db_1}; [ -z "${CONTROL_RUN:-}" ] || name=db-1
echo "127.0.0.1 localhost $(hostname) $name" >"$D/hosts" && mount --bind "$D/hosts" /etc/hosts || finish 2 "SETUP: no name"
$L certs --dir "$D/certs" >/dev/null 2>&1 || finish 2 "SETUP: no certificates"
export LHSTORE_CLUSTER=$name:$((PORT + 1)) LHSTORE_TLS=$D/certs/admin
start n1 "$LHSTORE_CLUSTER" "$LHSTORE_CLUSTER" --tls "$D/certs/node"
found
$L put a 1 >/dev/null 2>&1 || finish 2 "SETUP: the command line is not served"
"$PY" -c '
import sys, lhstore
with lhstore.connect(sys.argv[1], tls=sys.argv[2], timeout=10) as store, store.snapshot() as snapshot:
    assert snapshot.get("a") == b"1"' "$LHSTORE_CLUSTER" "$D/certs/client" 2>"$D/python.log" && finish 0 "RIGHT: Python is served at $name"
finish 1 "WRONG: the command line is served at $name, and Python is not: $(tail -1 "$D/python.log" | cut -c1-220)"
