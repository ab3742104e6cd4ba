#!/usr/bin/env bash
# Crashes only add to the lag. A standby was started with the addresses of two nodes of its source. One of those
# is then replaced by a new one, and its machine is reused for an unrelated cluster. The standby's node restarts,
# while the other of the two nodes is paused for 15 s. (Without that pause it is a matter of chance.)
# Right: it goes on following its source, which is well. In the control nothing listens at the old address.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/sites-lib.sh"
sites 3 1
EAST=$(at 1 2)
follow
east_node 4
within 90 east status --check || finish 2 "the source is not healthy"
stop n2
EAST=$(at 1)
removed() { east node remove 2 --timeout 90s >"$D/remove" 2>&1; }
within 100 removed || finish 2 "node 2 was not removed: $(tail -1 "$D/remove")"
if [[ -z ${CONTROL_RUN:-} ]]; then
  start other "$(at 2)" "$(at 2)"
  must $L init --replicas 1 --cluster "$(at 2)" --timeout 90s
fi
stopped() { [[ $(field state) == stopped ]]; }
decided() { has after 1 || stopped; }
stop n11
kill -STOP "${PID[n1]}"
west_node 11
within 60 west standby status || finish 2 "the standby did not restart"
sleep 15
kill -CONT "${PID[n1]}"
must east put after 1 --timeout 60s
within 60 decided || finish 2 "the standby is only slow: $(west standby status)"
stopped || finish 0 "it follows: $(west standby status)"
west standby start --of "$EAST"
finish 1 "a restart ended the standby for good, though its source is well: $(west standby status)"
