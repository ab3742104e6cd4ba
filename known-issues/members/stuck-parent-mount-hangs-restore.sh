#!/usr/bin/env bash
# A full backup is on one shared mount, and its incremental one on another. One node of three can't reach the first:
# its opens there block, as on a hard NFS mount. Right (docs/backup.md): after 30 s the others do its share.
. "$(dirname "$0")/../lib/lib.sh"; source "$FAULTS/recover-lib.sh"
gcc -shared -fPIC -o "$D/stuck.so" "$HERE/stuck-mount.c" -ldl || finish 2 "gcc failed"
up 3 --buckets 12
lose 3; LD_PRELOAD=$D/stuck.so STUCK_DIR=$D/${STUCK:-weekly} STUCK_FLAG=$D/stuck boot 3; healthy
fill 2000; must $L backup "file://$D/weekly/sunday"
fill 2500; must $L backup "file://$D/daily/monday" --since "file://$D/weekly/sunday"
must $L delete --row-prefix k
[[ -n ${CONTROL_RUN:-} ]] || touch "$D/stuck"
began=$SECONDS
timeout "${WAIT:-120}" $L restore "file://$D/daily/monday" --timeout 10s >"$D/errand.out" 2>&1; code=$?
((code == 0 || code == 3)) && finish 0 "RIGHT: restore exited $code after $((SECONDS - began)) s: $(tail -1 "$D/errand.out")"
((code == 124)) || finish 2 "restore exited $code: $(tail -1 "$D/errand.out")"
tail -1 "$D/errand.out"; $L status | grep -E '^(health|!)'
finish 1 "WRONG: the restore stood still for ${WAIT:-120} s on one node's mount of the earlier link"
