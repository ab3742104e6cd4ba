#!/usr/bin/env python3
"""Prints a line a second for each node process on this machine, until it is ended. It judges nothing.

Fields: Unix time, pid, address, --memory, resident and peak MiB, whether the thread that makes the heap resident is alive,
and the MiB that RocksDB's flushes and merges have written.
"""
import time
from pathlib import Path


def field(path, name):
    return int(path.read_text().split(name + ":")[1].split()[0])


def describe(process):
    words = (process / "cmdline").read_text().replace("=", "\0").split("\0")
    if not words[0].endswith("java") or "--listen" not in words or "io.lhstore.server.NodeJvm" in words:
        return
    threads = [(thread, (thread / "comm").read_text()) for thread in process.glob("task/*")]
    written = [sum(field(thread / "io", "wchar") for thread, name in threads if name.startswith(pool)) / 2**20
               for pool in ("rocksdb:high", "rocksdb:low")]
    print(int(time.time()), process.name, *(words[words.index(option) + 1] for option in ("--listen", "--memory")),
          *(field(process / "status", name) >> 10 for name in ("VmRSS", "VmHWM")),
          int(any(name.startswith("heap-pages") for _, name in threads)), *(f"{n:.1f}" for n in written), flush=True)


while True:
    for process in Path("/proc").glob("[0-9]*"):
        try:
            describe(process)
        except (OSError, IndexError, ValueError):
            pass  # It ended meanwhile.
    time.sleep(1)
