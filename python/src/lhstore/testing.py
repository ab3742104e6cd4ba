"""A real cluster for your own tests. Under pytest, ask for the fixture `lhstore_cluster` or `lhstore_store`."""

import contextlib
import os
import shutil
import subprocess
import threading
from typing import IO, Self, cast

from lhstore._blocking import Store, connect

__all__ = ["TestCluster"]


class TestCluster:
    """A process for each node, on free ports and in a temporary folder. It needs Linux, and is thread-safe.

    All of that is gone once it is closed, or soon after this process has ended in any way. Nodes count from 1. They run
    from the installation that `LHSTORE_HOME` names, or else from the `lhstore` on the `PATH`.
    """

    __test__ = False

    def __init__(self, nodes: int = 3) -> None:
        """Returns once it serves. Of three nodes or more, any one may be lost."""
        self._lock = threading.Lock()
        # In a session of its own, it is left to clean up when the tests' whole process group is killed.
        self._keeper = subprocess.Popen(
            [_launcher(), "cluster", "temp", "--nodes", str(nodes)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            bufsize=0,
            start_new_session=True,
        )
        self._unanswered = 1
        try:
            #: Of all nodes, with commas between them.
            self.addresses = self._last_answer()
        except BaseException:
            self.close()
            raise

    def connect(self) -> Store:
        """A new store, which the caller closes."""
        return connect(self.addresses)

    def kill(self, node: int) -> None:
        """As `kill -9` does. The node keeps its disk."""
        self._order(b"kill %d\n" % node)

    def restart(self, node: int) -> None:
        """Kills the node if it runs, starts it, and returns once it has caught up, so that another may be lost.

        While others are still killed, it does not wait, and the last restart waits for all.
        """
        self._order(b"restart %d\n" % node)

    def pause(self, node: int) -> None:
        """Freezes the node, with its connections open."""
        self._order(b"pause %d\n" % node)

    def resume(self, node: int) -> None:
        self._order(b"resume %d\n" % node)

    def close(self) -> None:
        """Returns once the nodes and their data are gone."""
        with self._keeper:
            # Its input would not end while a forked process still had it.
            self._keeper.terminate()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _order(self, line: bytes) -> None:
        with self._lock:
            if self._keeper.poll() is not None:
                raise RuntimeError("the test cluster is not running")
            with contextlib.suppress(BrokenPipeError):
                cast(IO[bytes], self._keeper.stdin).write(line)
            self._unanswered += 1
            self._last_answer()

    def _last_answer(self) -> str:
        """A test's timeout may have ended the wait for an earlier one."""
        output = "the test cluster is not running"
        while line := cast(IO[bytes], self._keeper.stdout).readline().decode(errors="replace"):
            word, _, rest = line.strip().partition(" ")
            self._unanswered -= word in ("ok", "error")
            if not self._unanswered:
                if word == "error":
                    raise RuntimeError(rest)
                return rest
            output += "\n" + line.rstrip()
        raise RuntimeError(output)


def _launcher() -> str:
    folders = f"{home}/bin" if (home := os.environ.get("LHSTORE_HOME")) else os.environ.get("PATH", "")
    if found := shutil.which("lhstore", path=folders):
        return found
    raise RuntimeError(f"there is no lhstore in {folders}: set LHSTORE_HOME to the folder that has bin/lhstore")
