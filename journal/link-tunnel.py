#!/usr/bin/env python3
"""For link.sh: a network on which packets are slow and costly. Each for 10.9.1.N comes to 10.9.0.N, so many ms later."""

import collections
import fcntl
import os
import select
import struct
import subprocess
import sys
import time

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001

tun = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"slow", TUN_WITHOUT_HEADER))
for command in (
    "link set lo up",
    "addr add 10.9.0.100/24 dev lo",
    "link set slow up mtu 60000 txqueuelen 20000",
    "route add 10.9.1.0/24 dev slow src 10.9.0.100",
):
    subprocess.run(["ip", *command.split()], check=True)
delay = float(sys.argv[1]) / 1000
packets: collections.deque[tuple[float, bytearray]] = collections.deque()
while True:
    if select.select(
        [tun], [], [], max(0.0, packets[0][0] - time.monotonic()) if packets else None
    )[0]:
        packet = bytearray(os.read(tun, 65536))
        # The sum of the two addresses stays, and so do the checksums.
        packet[14], packet[18] = 1, 0
        packets.append((time.monotonic() + delay, packet))
    while packets and packets[0][0] <= time.monotonic():
        os.write(tun, packets.popleft()[1])
