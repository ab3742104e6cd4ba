#!/usr/bin/env bash
# The mark of a reader that has died runs out after 30 minutes. An `export --from-backup` is interrupted, so no
# point is dropped, and the place, which is large enough for --keep, fills up. The writes stop, and 36 minutes pass.
# Right: old points are dropped, and new ones come. The control run has a place that is too large to fill.
# The node's monotonic clock is put forward in steps, by skip_time.c. With REAL_TIME=1 the script waits instead.
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare -m "$0" "$@"
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/points-lib.sh"
trap '{ for p in "${PID[@]}"; do kill -9 "$p"; done; wait; umount -l "$D/disk"; rm -rf "$D"; } 2>/dev/null' EXIT
python_client
size=24m; control && size=200m
mkdir "$D/disk" && mount -t tmpfs -o size=$size none "$D/disk" || finish 2 "no tmpfs"
place=file://$D/disk/live
setup gcc -O2 -shared -fPIC -o "$D/skip.so" "$HERE/skip_time.c" -ldl
preload=$D/skip.so; [ -z "${REAL_TIME:-}" ] || preload=
LD_PRELOAD=$preload SKIP_FILE=$D/skipped start n0 "$(at 0)" "$(at 0)"
setup on 0 init --replicas 1 --timeout 90s
fill 0 20000
setup on 0 backup "$place" --continuous --every 1s --keep 5s
next_point 0 "$place"
mkfifo "$D/pipe"; exec 3<>"$D/pipe"
$L export - --from-backup "$place" >"$D/pipe" 2>"$D/export.log" & PID[export]=$!
read -r -t 60 -u 3 _ || finish 2 "the export did not begin"
kill -TERM "${PID[export]}"; sleep 1; stop export
"$PY" - "$(at 0)" <<'P' || finish 2 "the writes failed"
import lhstore, os, sys, time
with lhstore.connect(sys.argv[1]) as store:
    for i in range(70):
        store.transact(lambda tx: tx.put("page%d" % i, "", os.urandom(250_000)))
        time.sleep(0.7)
P
control || within 30 eval 'on 0 status | grep -q "No space"' || finish 2 "NOT REACHED: the place did not fill"
sleep 5
first=$(points "$place" | head -1) last=$(newest "$place")
for minutes in 6 12 18 24 30 36; do
  if [ -n "${REAL_TIME:-}" ]; then sleep 360; else truncate -s $((minutes * 60)) "$D/skipped"; sleep 12; fi
done
goes_on() { (($(newest "$place") > last && $(points "$place" | head -1) > first)); }
within 30 goes_on || finish 1 "36 minutes after the export died, no point has been dropped or added: $(on 0 status | grep -m1 -o 'keeps trying.*' | sed "s|$D/||g")"
finish 0 "old points were dropped, and new ones come"
