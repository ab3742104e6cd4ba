"""Prints the nodes' microseconds by thread, and their bytes. With DROP at 1, it drops their cached files each second.

Arguments: FOLDER DROP SKIPPED_SECONDS SECONDS PID...
"""

import collections
import contextlib
import json
import os
import re
import sys
import time
from pathlib import Path


def sample(pids: list[str]) -> collections.Counter[str]:
    total: collections.Counter[str] = collections.Counter()
    for pid in pids:
        for task in Path("/proc", pid, "task").iterdir():
            with contextlib.suppress(OSError):
                name = re.sub(r"[-#]?\d*$", "", (task / "comm").read_text().strip())
                total[name] += int((task / "schedstat").read_text().split()[0]) // 1000
        for line in Path("/proc", pid, "io").read_text().splitlines():
            name, count = line.split(": ")
            if name in ("read_bytes", "write_bytes"):
                total[name] += int(count)
    return total


def drop_cached(folder: Path) -> None:
    for path in folder.glob("node-*/data/current/*/*"):
        if path.suffix in (".sst", ".values"):
            with contextlib.suppress(OSError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def wait(seconds: int) -> None:
    end = time.time() + seconds
    while time.time() < end:
        if sys.argv[2] == "1":
            drop_cached(Path(sys.argv[1]))
        time.sleep(max(0, min(1, end - time.time())))


wait(int(sys.argv[3]))
before = sample(sys.argv[5:])
wait(int(sys.argv[4]))
print(json.dumps(dict((sample(sys.argv[5:]) - before).most_common(13))))
