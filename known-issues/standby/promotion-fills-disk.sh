#!/usr/bin/env bash
# A standby has "room for the data": 300 MB on a disk of 560 MiB. While the sites are apart, the source
# writes every key once more, so its data stays as large. The link returns, and the standby tries to catch up. Then the
# source dies, and the standby is promoted. Right: it caught up, or else at least serves its last whole snapshot.
# The control has a disk of 1,500 MiB. NODES=3 gives the standby three such nodes. It needs root, for a file system in memory and nft.
[[ -n ${OWN_NETWORK:-} ]] || OWN_NETWORK=1 exec unshare -n -m bash -c 'ip link set lo up && exec "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/sites-lib.sh"
trap '{ for p in "${PID[@]}"; do kill -9 "$p"; done; wait; [ -z "${KEEP_LOGS:-}" ] || cp "$D"/*.log "$KEEP_LOGS"; umount "$D"/n1?; rm -rf "$D"; } 2>/dev/null' EXIT
nodes=${NODES:-1} size=560; [[ -z ${CONTROL_RUN:-} ]] || size=1500
for k in $(seq 11 $((10 + nodes))); do
  mkdir "$D/n$k" && mount -t tmpfs -o "size=${size}m" none "$D/n$k" || finish 2 "could not mount a disk"
done
free() { df -m --output=avail "$D/n11" | tail -1 | tr -d ' '; }
# write: 3,000 values of 100 kB
write() { head -c 225000000 /dev/urandom | base64 -w 100000 | awk '{ print "{\"row\":\"k" NR "\",\"value\":\"" $0 "\"}" }' | east import -; }
sites 1 "$nodes" --retention 5s
must write
must east put round 1
follow
within 60 has round 1 || finish 2 "the standby does not follow"
echo "following, with $(free) of $size MiB free"
cut_sites
must write
must east put round 2
join_sites
within 40 has round 2 && echo "it has caught up"
echo "$(free) MiB free: $(west standby status)"
stop n1
west standby promote --timeout 15s
scans() { [[ $(west scan --timeout 10s | wc -l) == 3001 ]]; }
within 45 scans && finish 0 "the promoted cluster serves all keys"
failed=0 error=
for k in 1 2 3; do west get "k$k" --timeout 4s >/dev/null 2>"$D/get.err" || { failed=$((failed + 1)); error=$(<"$D/get.err"); }; done
west delete k1 --timeout 4s; deleted=$?
west status | grep -A9 '^!'
kill -0 "${PID[n11]}" || echo "the node has ended: $(tail -1 "$D/n11.log")"
finish 1 "after the promotion, with $(free) MiB free, scans fail, $failed of 3 gets fail, and a deletion exits with $deleted: ${error:0:60}"
