#!/usr/bin/env bash
# The cluster adds a point every --every, "and carries on whichever nodes fail". Three nodes have a continuous backup to S3 with a
# point a second. One node's way to S3 falls silent, as behind a firewall that drops packets: its proxy is paused. The other two reach S3.
# Right: a new point comes within 150 s. In the control run that node is killed instead.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/../points/points-lib.sh"
place=s3://backups/live
start_s3
python3 -c '
import asyncio, sys
async def pipe(source, target):
    try:
        while data := await source.read(65536): target.write(data); await target.drain()
    except OSError: pass
    target.close()
async def serve(reader, writer):
    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", int(sys.argv[2]))
    await asyncio.gather(pipe(reader, far_writer), pipe(far_reader, writer))
async def main(): await (await asyncio.start_server(serve, "127.0.0.1", int(sys.argv[1]))).serve_forever()
asyncio.run(main())' $((PORT + 18)) $((PORT + 19)) 2>/dev/null & PID[proxy]=$!
for k in 1 2; do start n$k "$(at $k)" "$(at 1 2 3)"; done
AWS_ENDPOINT_URL=http://127.0.0.1:$((PORT + 18)) start n3 "$(at 3)" "$(at 1 2 3)"
setup env LHSTORE_CLUSTER="$(at 1 2 3)" $L init --timeout 120s
setup within 90 on 1 status --check
fill 1 1000
setup on 1 backup $place --continuous --every 1s
next_point 1 $place
if control; then stop n3; else kill -STOP "${PID[proxy]}"; fi
sleep 5; fill 1 1000 new
now=$(on 1 hold create now --for 1m 2>/dev/null) && on 1 hold release now 2>/dev/null || finish 2 "no timestamp"
began=$SECONDS
later() { POINT=$(newest $place); ((${POINT:-0} > now)); }
within "${WAIT:-150}" later && finish 0 "a point came after $((SECONDS - began)) s"
finish 1 "no restore point for ${WAIT:-150} s, though two nodes of three reach S3: $(on 1 status | grep -i 'backup' | xargs -d '\n')"
