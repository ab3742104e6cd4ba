#!/usr/bin/env bash
# A Java program on a 20 Mbit/s link stores 80 pages of 600 KB at once, under keys of their own. The link carries them in 22 s, and the
# timeout is 30 s. Right: all commit. CONTROL_RUN=1 stores them 2 at a time. Run it as root, in a network namespace of its own (ns).
PORT=${PORT:-7400}; . known-issues/lib/lib.sh; . "$FAULTS/client-lib.sh"
ip link set lo mtu 1500; MEMORY=1GiB cluster 3
echo 'table ip s { chain m { type filter hook output priority 0; meta skgid 2004 meta priority set "1:10"; }; }' | nft -f - &&
  tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:10 htb rate 20mbit quantum 60000 &&
  tc qdisc add dev lo parent 1:10 bfifo limit 300000 || finish 2 "no shaping"
setpriv --regid 2004 --clear-groups "$JAVA_HOME/bin/java" -XX:-UsePerfData -Xmx1g -cp "$JAR" "$HERE/SlowUplink.java" page 80 600000 \
  "$([ -n "${CONTROL_RUN:-}" ] && echo 2 || echo 80)" 2>"$D/err" | tee "$D/out"
grep -q resends "$D/out" || finish 2 "the program failed: $(tail -1 "$D/err")"
tc -s class show dev lo | awk '/Sent/ { print "the client sent " $2 " bytes for 48000000 of pages" }'
grep -q Exception "$D/out" && finish 1 "WRONG: commits failed although nothing is down, and the link carries them within the timeout"
finish 0 right
