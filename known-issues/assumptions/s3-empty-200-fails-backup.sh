#!/usr/bin/env bash
# S3 sends the 200 of CompleteMultipartUpload before it has done the work, and only the body tells the outcome. Here one such reply
# ends with no body, and the upload is not completed. With CONTROL_RUN=1 none does. Right: the backup tries again, and is whole. It needs python3.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/own-lib.sh"
. "$FAULTS/backup-lib.sh"
start_s3
faults=1; [ -z "${CONTROL_RUN:-}" ] || faults=0
python3 "$HERE/empty_reply.py" $((PORT + 18)) $((PORT + 19)) $faults >"$D/proxy.log" 2>&1 & PID[proxy]=$!
AWS_ENDPOINT_URL=http://127.0.0.1:$((PORT + 18))

for k in 1 2 3; do start "n$k" "$(at $k)" "$(at 1 2 3)"; done
setup $L init --cluster "$(at 1 2 3)" --buckets 1 --timeout 90s
for column in 1 2 3 4; do echo "{\"row\":\"r\",\"column\":\"$column\",\"valueBase64\":\"$(head -c 3M /dev/urandom | base64 -w0)\"}"; done >"$D/rows.jsonl"
setup on 1 import "$D/rows.jsonl"

on 1 backup s3://backups/one >"$D/backup.log" 2>&1; code=$?
grep -q 'an upload ends' "$D/proxy.log" || finish 2 "NOT REACHED: there was no multipart upload: $(last "$D/backup.log")"
((code == 0)) || finish 1 "WRONG: the backup exits $code: $(last "$D/backup.log")"
on 1 restore s3://backups/one --check >"$D/check.log" 2>&1 || finish 1 "WRONG: the backup is not whole: $(last "$D/check.log")"
finish 0 "RIGHT: the backup is whole"
