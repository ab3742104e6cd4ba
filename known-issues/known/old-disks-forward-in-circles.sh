#!/usr/bin/env bash
# Of five nodes, two return from disk images that are older than some splits, and the third replica of their bucket dies.
# That bucket and its children rightly wait.
# Right: their reads time out, and none is sent round until it needs a third forward.
# CONTROL_RUN=1 leaves the splits out.
. "$(dirname "$0")/../lib/lib.sh"
C=$(at 0 1 2 3 4)
for k in 0 1 2 3 4; do start "n$k" "$(at $k)" "$C"; done
within 90 $L init --cluster "$C" --buckets 1 || finish 2 "no cluster"
$L configure --cluster "$C" --set early-split-bytes=1GiB >/dev/null
python_client
"$PY" - "$C" <<'PYTHON' || finish 2 "no data"
import os, sys, lhstore
with lhstore.connect(sys.argv[1]) as store:
    store.transact(lambda tx: [tx.put(f"row{i}", "c", os.urandom(1000)) for i in range(200)])
PYTHON
$L maintenance on --for 10m --cluster "$C" >/dev/null || finish 2 "no maintenance"
status() { $L status --cluster "$C" --json --timeout 5s | jq -er "$1"; }
read -r a b c < <(status "[.nodes[] | select(.replicas > 0) | (.address | split(\":\")[1] | tonumber) - $PORT] | join(\" \")")
for k in $a $b; do kill -STOP "${PID[n$k]}"; cp -a "$D/n$k" "$D/image$k"; kill -CONT "${PID[n$k]}"; done
if [[ ! ${CONTROL_RUN:-} ]]; then
  $L configure --cluster "$C" --bucket-size 32KiB >/dev/null
  within 60 status '.buckets >= 8 and .healthy' || finish 2 "the file did not grow"
fi
sleep 4
stop "n$a" "n$b"
for k in $a $b; do rm -rf "$D/n$k"; mv "$D/image$k" "$D/n$k"; start "n$k" "$(at $k)" "$C"; done
within 60 status '[.nodes[] | select(.up)] | length == 5' || finish 2 "the nodes did not return"
sleep 8
stop "n$c"
sleep 4

"$PY" - "$C" >"$D/errors" <<'PYTHON'
import asyncio, collections, re, sys, lhstore, lhstore.aio
async def read(i):
    async with lhstore.aio.connect(sys.argv[1], timeout=4) as store:
        try:
            await store.transact(lambda tx: tx.get(f"row{i}", "c"))
            return "answered"
        except lhstore.Error as error:
            return re.sub(r"[\d.:]*\d", "N", str(error))[:110]
async def main():
    for text, count in collections.Counter(await asyncio.gather(*map(read, range(40)))).items():
        print(count, text)
asyncio.run(main())
PYTHON
cat "$D/errors"
status '.leaderless > 0 and .oracleLeader > 0' >/dev/null || finish 2 "no read reached a bucket without a leader"
third=$(for k in 0 1 2 3 4; do curl -s "$(at $k)/metrics"; done | awk '/^lhstore_forwards_refused_third_total/ { n += $2 } END { print n }')
((third == 0)) || finish 1 "wrong: 40 reads were refused a third forward $third times, with a layout that stood still"
finish 0 "right: the reads failed with no third forward"
