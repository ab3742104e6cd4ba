#!/usr/bin/env bash
# One node of four can't reach the shared folder: its opens there block, as on a hard NFS mount. Its own disk is sound.
# Right: the others do its share, or the command exits 3 and `status` gives the reason. ERRAND=backup tries a backup instead.
. "$(dirname "$0")/../lib/lib.sh"; source "$FAULTS/recover-lib.sh"
gcc -shared -fPIC -o "$D/stuck.so" "$HERE/stuck-mount.c" -ldl || finish 2 "gcc failed"
up 4 --buckets 16
lose 4; LD_PRELOAD=$D/stuck.so STUCK_DIR=$D/shared STUCK_FLAG=$D/stuck boot 4; healthy
fill 2000; ERRAND=${ERRAND:-restore}
[[ $ERRAND == backup ]] || { must $L backup "file://$D/shared/b"; must $L delete --row-prefix k; }
[[ -n ${CONTROL_RUN:-} ]] || touch "$D/stuck"
timeout "${WAIT:-120}" $L "$ERRAND" "file://$D/shared/b" --timeout 10s >"$D/errand.out" 2>&1; code=$?
((code == 0 || code == 3)) && finish 0 "RIGHT: $ERRAND exited $code: $(tail -1 "$D/errand.out")"
((code == 124)) || finish 2 "$ERRAND exited $code: $(tail -1 "$D/errand.out")"
tail -1 "$D/errand.out"; $L status | grep -E '^(health|!)'; $L hold list
finish 1 "WRONG: with --timeout 10s, $ERRAND stood still for ${WAIT:-120} s on one node's mount"
