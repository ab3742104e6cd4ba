#!/usr/bin/env bash
# Crashes at a standby only add to its lag, and after the first copy the source keeps no old values for it. One node of a
# standby is killed (it has one replica; with three it takes two nodes), and the source's workers go on overwriting 20 MB of keys on a
# disk of 500 MB. Right: the source keeps taking them. The control run kills the whole standby instead.
[[ -n ${OWN_MOUNTS:-} ]] || OWN_MOUNTS=1 exec unshare -m "$0" "$@"
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/../standby/sites-lib.sh"
export XDG_STATE_HOME=$D
eval "$(trap -p EXIT | sed 's,rm -rf,umount -l "$D/n1"; rm -rf,')"
mkdir "$D/n1"; must mount -t tmpfs -o size=500m tmpfs "$D/n1"
EAST=$(at 1) WEST=$(at 11 12 13)
east_node 1; for k in 11 12 13; do west_node $k; done
must east init --replicas 1 --retention 2s --timeout 120s
must west init --timeout 120s --buckets 6
must west configure --replicas 1
shrunk() { west status --json | jq -e '.resizing == 0 and .moving == 0'; }
within 90 shrunk || finish 2 "the standby did not shrink"
follow
python3 -c 'import os, base64
for i in range(200): print("{\"row\":\"page%d\",\"valueBase64\":\"%s\"}" % (i, base64.b64encode(os.urandom(100000)).decode()))' >"$D/pages"
must east import "$D/pages"; must east put last yes
within 60 has last yes || finish 2 "the standby does not follow"
unheld() { [[ -z $(east hold list) ]]; }
within 30 unheld || finish 2 "the first copy's hold stays"
if [[ -z ${CONTROL_RUN:-} ]]; then
  stop "n$(west status --json | jq '.controlLeader as $c | [.nodes[] | select(.replicas > 0 and .id != $c)][0].id + 10')"
else stop n11 n12 n13; fi
sleep 25
for round in $(seq 35); do
  if ! east import "$D/pages" --timeout 20s 2>"$D/err"; then
    sleep 30; east put probe 1 --timeout 5s 2>"$D/err" && continue
    east status; east hold list; east top | grep -i -A3 snapshot; west standby status
    finish 1 "a standby's dead node filled the source's disk ($(du -sm "$D/n1" | cut -f1) MB for 20 MB of keys) after $round rounds: $(tail -1 "$D/err")"
  fi
  ((round % 5)) || echo "round $round: $(du -sm "$D/n1" | cut -f1) MB"
  sleep 2
done
finish 0 "the source took 700 MB of overwrites, and has $(du -sm "$D/n1" | cut -f1) MB"
