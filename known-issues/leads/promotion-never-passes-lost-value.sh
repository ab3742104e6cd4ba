#!/usr/bin/env bash
# A standby with one replica has 200 pages. The source rewrites them all and dies, when the standby has copied only a
# part of that snapshot. One bit flips on the standby's disk, in the old value of one such page. The standby is promoted.
# Right: that key gives an error until it is written or deleted, which cures it, and scans work again. CONTROL_RUN=1 flips no bit.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/../reports/sites-lib.sh"
export XDG_STATE_HOME=$D/state
EAST=$(at 1) WEST=$(at 11)
site 1; site 11
pages() { python3 -c '
import base64, os, sys
for i in range(200): print("{\"row\":\"k%d\",\"valueBase64\":\"%s\"}" % (i, base64.b64encode(b"%s-page-%03d-" % (sys.argv[1].encode(), i) + os.urandom(200000)).decode()))' "$1" >"$D/pages"
  must $L import "$D/pages" --cluster "$EAST"; }
pages old
must $L standby start --of "$EAST" --cluster "$WEST"
within 90 is_standby "$WEST" following || finish 2 "the standby does not follow"
signal STOP 11; pages new
size() { du -sm --apparent-size "$D/n11/current/values" | cut -f1; }
old=$(size) end=$((SECONDS + 60)); signal CONT 11
while (($(size) < old + 4)); do ((SECONDS < end)) || finish 2 "NOT REACHED: the standby copied nothing of the next snapshot"; sleep 0.01; done
lose 1; sleep 3
copied() { cat "$D"/n11/current/values/*.values | grep -aoP 'new-page-\K\d+' | head -1; }
number=$(copied); row=k$((10#$number))
export LHSTORE_CLUSTER=$WEST
$L get "$row" --raw | grep -aq ^old-page || finish 2 "NOT REACHED: the standby has the whole next snapshot"
[[ -z $TRIGGER ]] || python3 - "old-page-$number-" "$D"/n11/current/values/*.values <<'PY' || finish 2 "the value is not on the disk"
import sys
for name in sys.argv[2:]:
    with open(name, "r+b") as file:
        data = file.read(); at = data.find(sys.argv[1].encode())
        if at >= 0:
            file.seek(at + 100); file.write(bytes([data[at + 100] ^ 1])); sys.exit(0)
sys.exit(1)
PY
must $L standby promote; cat "$D/must.out"
sleep 10
$L status | tail -8
$L put "$row" cured --timeout 20s 2>"$D/put.err"; put=$?
$L delete "$row" --timeout 20s 2>"$D/delete.err"; delete=$?
scan() { $L scan --json --timeout 15s "$@" >"$D/scan" 2>"$D/scan.err"; }
within 45 scan && ((put == 0 && delete == 0)) && finish 0 "the key could be written, and a scan gives $(wc -l <"$D/scan") keys"
echo "put: $(tail -1 "$D/put.err")"; echo "scan: $(tail -1 "$D/scan.err")"; $L standby status
scan --skip-unavailable; echo "scan --skip-unavailable gives $(wc -l <"$D/scan") of 200 keys"
$L backup "$D/backup" --timeout 15s 2>&1 | tail -1
$L standby abandon --timeout 10s 2>&1 | tail -1
finish 1 "after one flipped bit the promotion never ends: put exits with $put, delete with $delete, and scans fail: $(tail -1 "$D/delete.err")"
