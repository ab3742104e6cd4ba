#!/usr/bin/env bash
# The next file of S3 keys is written beforehand. A backup meets the old keys, which S3 no longer takes. The next file is then moved
# into place, which keeps its time of modification. With CONTROL_RUN=1 it is touched too. Right: the next backup uses the new keys.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/own-lib.sh"
. "$FAULTS/backup-lib.sh"

unset AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY
export AWS_SHARED_CREDENTIALS_FILE=$D/credentials
keys() { printf '[default]\naws_access_key_id = %s\naws_secret_access_key = madeup\n' "$1"; }
keys withdrawn >"$D/credentials"
keys madeup >"$D/credentials.next"
start_s3
alone 1
fill 1 10
on 1 backup s3://backups/first >"$D/first.log" 2>&1 && finish 2 "NOT REACHED: the withdrawn keys were accepted"
mv "$D/credentials.next" "$D/credentials"
[ -z "${CONTROL_RUN:-}" ] || touch "$D/credentials"
for try in 1 2 3; do
  sleep 3
  on 1 backup "s3://backups/next$try" >"$D/next.log" 2>&1 && finish 0 "RIGHT: the node uses the keys of the new file"
done
finish 1 "WRONG: the file has the right keys, and the node still signs with the old ones: $(last "$D/next.log")"
