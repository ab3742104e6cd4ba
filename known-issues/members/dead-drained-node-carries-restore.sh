#!/usr/bin/env bash
# Node 1 of four is drained, and switched off before `node remove`. Then a backup is restored from a shared folder.
# Right: a live node directs the restore. CONTROL_RUN=1: the node is switched off without the drain.
. "$(dirname "$0")/../lib/lib.sh"; source "$FAULTS/recover-lib.sh"
up 4 --buckets 4
fill 2000; must $L backup "file://$D/backup"; must $L delete --row-prefix k
if [[ -z ${CONTROL_RUN:-} ]]; then
  must $L node drain 1
  drained() { $L status --json | jq -e '.nodes[] | select(.id == 1) | .replicas == 0'; }
  within 60 drained || finish 2 "node 1 was not drained"
fi
signal TERM 1; wait "${PID[n1]}"; unset 'PID[n1]'; use 2 3 4; sleep 6
timeout "${WAIT:-75}" $L restore "file://$D/backup" >"$D/restore.out" 2>&1; code=$?
count --timeout 5s
((code == 0 && KEYS == 2000)) && finish 0 "RIGHT: all 2000 keys are restored"
tail -2 "$D/restore.out"; $L status
((code == 124)) || finish 2 "restore exited $code"
$L node remove 1; sleep 10; count --timeout 10s
finish 1 "WRONG: the restore stood still for ${WAIT:-75} s with the cluster closed; after \`node remove 1\` there are $KEYS keys"
