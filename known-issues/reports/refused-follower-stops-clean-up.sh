#!/usr/bin/env bash
# Retention of 2 s. A follower's cursor has become too old, and its supervisor starts it again every 5 s. Each start is refused at once.
# Meanwhile a key is overwritten. Control: the follower is not started again.
# Right: no snapshot or hold can read the old value, so clean-up passes it.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/reports-lib.sh"
cluster 1 --replicas 1 --retention 2s
safe() { $L status --json 2>/dev/null | jq -r '.safePoint | tostring'; }
refused() { $L changes --from "$cursor" --follow >/dev/null 2>"$D/follower.err" & PID[follower]=$!
  within 10 eval '! kill -0 "${PID[follower]}"' || { stop follower; return 1; }
  wait "${PID[follower]}"; unset 'PID[follower]'; grep -q 'too old' "$D/follower.err"; }
cursor=$($L changes --from 0 2>&1 | sed -n 's/.*cursor //p')
within 60 eval '(($(safe) > ${cursor%@*}))' || finish 2 "clean-up never passed the cursor"
for i in 1 2 3 4 5; do $L put other k $i 2>/dev/null; sleep 2; done
refused || finish 2 "the follower was not refused: $(tail -1 "$D/follower.err")"
$L put page content old 2>/dev/null
then=$($L export - 2>&1 >/dev/null | sed -n 's/.*as of timestamp //p')
$L put page content new 2>/dev/null
starts=0 end=$((SECONDS + 80))
while ((SECONDS < end)); do
  [ -n "${CONTROL_RUN:-}" ] || { refused && ((++starts)); } || finish 2 "the follower was not refused"
  (($(safe) <= then + (1 << 32))) || finish 0 "clean-up passed the old value, beside $starts refused starts"
  sleep 5
done
$L status 2>/dev/null | grep '^!'
finish 1 "80 s after its overwrite, with a retention of 2 s and no hold, clean-up has not passed the old value: $starts refused starts held it back"
