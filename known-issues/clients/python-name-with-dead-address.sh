#!/usr/bin/env bash
# One host name has the addresses of all three nodes, and the machine at its first address is off: it drops every packet.
# Each new Python connection begins with that address again, so connect fails at its timeout, while the command line is served.
# In the control it is the machine at the last address. Needs root or user namespaces, and nft.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --map-root-user --mount --net "$0"
. "$(dirname "$0")/../lib/lib.sh"
python_client
. "$HERE/one-name-lib.sh"
victim=${order[0]}
[ -z "${CONTROL_RUN:-}" ] || victim=${order[2]}
stop "n$victim"
nft "add table ip off; add chain ip off in { type filter hook input priority 0; }; add rule ip off in ip daddr 127.0.0.$victim drop" ||
  finish 2 "nft failed"
export LHSTORE_CLUSTER=lhstore.test:$PORT
$L put key value 2>/dev/null || finish 2 "the command line is not served either"
result=$("$PY" -c '
import lhstore, os
try:
    with lhstore.connect(os.environ["LHSTORE_CLUSTER"]) as store:
        store.transact(lambda tx: tx.put("key", "", b"value"))
    print("committed")
except lhstore.Error as error:
    print(repr(error))')
[ "$result" = committed ] || finish 1 "WRONG: with one machine of three off, Python got $result after 30 s; the command line was served"
finish 0 "right: Python committed through another address"
