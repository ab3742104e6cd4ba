#!/usr/bin/env bash
# One connection to S3 breaks in the middle of the answer to a listing. With CONTROL_RUN=1 none does.
# Right: the listing is asked for again, and the backup ends well. It needs python3.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/own-lib.sh"
. "$FAULTS/backup-lib.sh"

cuts=1; [ -z "${CONTROL_RUN:-}" ] || cuts=0
start_s3
python3 "$HERE/cut_listing.py" $((PORT + 18)) $((PORT + 19)) $cuts >"$D/cuts" & PID[proxy]=$!
AWS_ENDPOINT_URL=http://127.0.0.1:$((PORT + 18)) alone 1
fill 1 10
on 1 backup s3://backups/first >"$D/backup.log" 2>&1; code=$?
(($(wc -l <"$D/cuts") == cuts)) || finish 2 "NOT REACHED: no listing was cut"
((code == 0)) && finish 0 "RIGHT: the backup ended well"
finish 1 "WRONG: after one broken connection the backup exits $code: $(last "$D/backup.log")"
