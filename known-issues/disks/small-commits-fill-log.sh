#!/usr/bin/env bash
# Four threads rewrite four keys of a few bytes, on a disk of 1 GiB with 230 MiB free. The log may take a sixteenth: 64 MiB.
# With CONTROL_RUN=1 more bytes are written, but in large transactions.
# Right: the log stays near its bound, and puts go on.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/disk-lib.sh"

: "${NODES:=1}"
for k in $(seq "$NODES"); do disk "n$k" 1024; leave "n$k" 230; done
cluster "$NODES" --replicas "$NODES"
if [ -n "${CONTROL_RUN:-}" ]; then
  for _ in 1 2 3; do keys put 0 40000 24 500 >/dev/null; done; result="240 large"
else
  result=$(keys count 100 4)
fi
log=$(mib "$D/n1/current/log") commits=${result%% *}
within 50 $L put probe value --timeout 3s ||
  finish 1 "WRONG: after $commits commits the log takes $log MiB and the rows $(mib "$D/n1/current/rows"); 50 s later it has $(mib "$D/n1/current/log") MiB, and puts are still refused"
((log <= 100)) || finish 1 "WRONG: after $commits commits the log takes $log MiB of a disk of 1,024"
[ -n "${CONTROL_RUN:-}" ] || ((commits >= 15000)) || finish 2 "NOT REACHED: only $commits commits"
finish 0 "RIGHT: after $commits commits the log takes $log MiB, and puts go on"
