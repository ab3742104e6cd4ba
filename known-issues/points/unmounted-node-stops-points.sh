#!/usr/bin/env bash
# A continuous backup "carries on whichever nodes fail", and if a node "can't write to the place, the others
# take over its work". One node of three restarts before its shared folder is mounted, so it sees an empty mount point.
# Right: the other two go on adding points. In the control run that node has the folder, but read-only.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/points-lib.sh"
mkdir "$D/shared"; place=file://$D/shared/live
for k in 1 2 3; do start "n$k" "$(at $k)" "$(at 1 2 3)"; done
setup env LHSTORE_CLUSTER="$(at 1 2 3)" $L init --timeout 120s
setup within 90 on 1 status --check
fill 1 1000
setup on 1 backup "$place" --continuous --every 1s
next_point 1 "$place"
stop n3
mount='mount -t tmpfs none "$0"'; control && mount='mount --bind "$0" "$0" && mount -o remount,ro,bind "$0"'
unshare -m sh -c "$mount"' && exec "$@"' "$D/shared" \
  $L node --data "$D/n3" --listen "$(at 3)" --join "$(at 1 2 3)" --machine n3 --memory 512MiB >>"$D/n3.log" 2>&1 & PID[n3]=$!
setup within 120 curl -fsS --noproxy "*" "http://$(at 3)/health"
sleep 10
before=$(newest "$place")
sleep 60
added=$(points "$place" | awk -v before="$before" '$1"" > before""' | wc -l)
((added > 0)) || finish 1 "no point in 60 s, at --every 1s: $(on 1 status | grep -m1 -o 'keeps trying.*' | sed "s|$D/||g")"
finish 0 "$added points were added in 60 s"
