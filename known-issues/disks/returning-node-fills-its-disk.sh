#!/usr/bin/env bash
# Needs root. Node 3 has a disk of 1 GiB, whose reserve is 64 MiB, with about 78 MiB free. While it is down, 300 MB
# are put in values of 4 MB. It starts again with 4 GiB of memory, and then all those keys are deleted.
# Right: it stops catching up before its last byte, or else frees space once the keys are gone.
# The control puts the same bytes in values of 50 KB.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/disk-lib.sh"
export MEMORY=1GiB
size=${VALUE:-4000000}; [ -z "${CONTROL_RUN:-}" ] || size=50000
count=$((300000000 / size))
disk n3 "${DISK:-1024}"; leave n3 "${LEAVE:-80}"
cluster 3 --retention 5s --buckets "${BUCKETS:-64}"
before=$(free_mib n3)
stop n3
(($(keys put 0 "$count" 24 "$size") == count)) || finish 2 "SETUP: the keys were not stored: $(tail -1 "$D/keys.log")"
MEMORY=4GiB node 3
least=$before
for _ in $(seq 100); do free=$(free_mib n3); ((free >= least)) || least=$free; sleep 0.2; done
$L status 2>/dev/null | grep -q 'disk full' || finish 2 "NOT REACHED: node 3 is not full"
(($(keys delete 0 "$count" 24) == count)) || finish 2 "SETUP: the keys were not deleted: $(tail -1 "$D/keys.log")"
has_room() { (($(free_mib n3) > 8)); }
within 60 has_room && finish 0 "RIGHT: node 3 went from $before MiB free to $least, and has $(free_mib n3) now"
finish 1 "WRONG: node 3 went from $before MiB free to $least, and 60 s after all keys were deleted it has $(free_mib n3). Its log has $(grep -c 'writes wait' "$D/n3.log") 'writes wait until there is room'"
