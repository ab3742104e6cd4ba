#!/usr/bin/env bash
# A Python program on a 20 Mbit/s link stores 300 pages of 100 KB at once. The link carries them in 13 s, and the timeout is 30 s.
# Right: all commit. CONTROL_RUN=1 stores the same pages 16 at a time. Run it as root, in a network namespace of its own (ns).
PORT=${PORT:-7400}; . known-issues/lib/lib.sh; . "$FAULTS/client-lib.sh"
python_client; ip link set lo mtu 1500; cluster 3
echo 'table ip s { chain m { type filter hook output priority 0; meta skgid 2004 meta priority set "1:10"; }; }' | nft -f - &&
  tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:10 htb rate 20mbit quantum 60000 || finish 2 "no shaping"
setpriv --regid 2004 --clear-groups "$PY" "$HERE/python_slow_link.py" "$LHSTORE_CLUSTER" 300 100000 "$([ -n "${CONTROL_RUN:-}" ] && echo 16 || echo 300)"; code=$?
tc -s class show dev lo | awk '/Sent/ { print "the client sent " $2 " bytes for 30000000 of pages" }'
((code == 0)) || finish 1 "WRONG: commits failed although nothing is down, and the link carries them in under half of the timeout"
finish 0 right
