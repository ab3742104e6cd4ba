#!/usr/bin/env bash
# A hold of 20 s. The control group's leader is restarted, each time 3 s after the cluster is healthy again. The group is without a
# leader only for moments. Control: no restarts. Right: the hold ends, since only time without a leader does not count (docs/commands.md).
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/reports-lib.sh"
cluster 3
$L hold create short --for 20s >/dev/null 2>&1 || finish 2 "the hold was refused"
began=$SECONDS restarts=0
while ((SECONDS - began < 100)); do
  sleep 3
  if [ -z "${CONTROL_RUN:-}" ]; then
    k=$($L status --json 2>/dev/null | jq .controlLeader)
    ((k > 0)) || finish 2 "the control group has no leader"
    kill "${PID[n$k]}"; wait "${PID[n$k]}"; node "$k"; ((++restarts))
    within 30 $L status --check || finish 2 "the cluster did not become healthy"
  fi
  holds=$($L hold list 2>/dev/null) || finish 2 "hold list failed"
  [ -n "$holds" ] || finish 0 "the hold had ended after $((SECONDS - began)) s and $restarts restarts"
done
finish 1 "a hold of 20 s is still there after $((SECONDS - began)) s and $restarts restarts, at $(date -u +%FT%TZ): $holds"
