#!/usr/bin/env bash
# "Start [the old source] with no workers, and run `lhstore changes --from SNAPSHOT` there, with the number that
# `promote` printed. That lists the changes that the standby never got." The sites are cut apart, the source commits a put
# and a deletion, and the standby is promoted. The link returns right after that. Later, beyond the retention time (10 s here),
# the operator asks the old source. Right: it lists both changes. In the control, the link stays down.
[[ -n ${OWN_NETWORK:-} ]] || OWN_NETWORK=1 exec unshare -n bash -c 'ip link set lo up && exec "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/sites-lib.sh"
sites 1 1 --retention 10s
must east put gone 1
follow
within 60 has gone 1 || finish 2 "the standby does not follow"
cut_sites
must east put order 1
must east delete gone
west standby promote >"$D/promoted" 2>&1 &
PID[promote]=$!
promoting() { [[ $(field state) == promot* ]]; }
within 60 promoting || finish 2 "no promotion"
[[ -n ${CONTROL_RUN:-} ]] || join_sites
wait "${PID[promote]}" || finish 2 "promote failed: $(<"$D/promoted")"
cat "$D/promoted"
snapshot=$(grep -oP 'snapshot \K\d+' "$D/promoted")
has gone 1 || finish 2 "the standby got the last commits"
sleep 45
echo "feeds at the source: $(east feed list --json | jq length)"
east changes --from "$snapshot" >"$D/changes" 2>"$D/changes.err"; code=$?
[[ $code == 0 && $(wc -l <"$D/changes") == 2 ]] && finish 0 "the old source lists both changes"
((code == 0 || code == 2)) || finish 2 "changes failed: $(tail -1 "$D/changes.err")"
finish 1 "the old source can't say what the standby never got: exit $code, $(tail -1 "$D/changes.err")"
