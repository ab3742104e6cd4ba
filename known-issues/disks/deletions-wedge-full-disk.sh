#!/usr/bin/env bash
# Puts fill a disk of 4 GiB (reserve: 256 MiB) with keys of 900 bytes until they are refused. Then the keys are deleted with
# `lhstore delete --row-prefix`, as docs/operations.md advises. Nothing else writes to the disk, and all settings are the defaults.
# With CONTROL_RUN=1 the same bytes are in the values, and the keys are short.
# Right: well after the retention time, puts have resumed, or clean-up still has room to work in.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/disk-lib.sh"

: "${NODES:=1}" "${KEY:=900}" "${VALUE:=10}" "${FREE:=1100}" "${PATIENCE:=100}"
[ -z "${CONTROL_RUN:-}" ] || KEY=24 VALUE=890
for k in $(seq "$NODES"); do disk "n$k" 4096; leave "n$k" "$FREE"; done
cluster "$NODES" --replicas "$NODES"
$L put other value >/dev/null 2>&1 || finish 2 "SETUP: a put failed"
stored=$(keys put 0 3000000 "$KEY" "$VALUE")
grep -q 'is full' "$D/keys.log" || finish 2 "NOT REACHED: the puts ended at $stored keys: $(tail -1 "$D/keys.log")"
before=$(free_mib n1)
$L get other >/dev/null 2>&1 || finish 2 "SETUP: a read failed before the deletion"
$L delete --row-prefix k >"$D/delete.log" 2>&1 & PID[delete]=$!
sleep "$PATIENCE"
$L put other again --timeout 5s >/dev/null 2>&1 && finish 0 "RIGHT: of $stored keys enough are deleted: puts have resumed"
(($(free_mib n1) < 100)) || finish 0 "RIGHT: $stored keys are being deleted, and the $(free_mib n1) MiB that are free let clean-up go on"
reads=work; $L get other --timeout 5s >/dev/null 2>&1 || reads=fail
finish 1 "WRONG: deleting $stored keys took the free space from $before MiB to $(free_mib n1); $PATIENCE s later puts are refused, reads $reads, and the deletion stands at '$(tail -1 "$D/delete.log")'"
