"""Reads until a timer's handler closes the store, again and again. Prints the stacks and exits if one round hangs."""

import contextlib
import faulthandler
import os
import signal
import sys

import lhstore


def work_until_signalled(seconds):
    stopped = []
    with lhstore.connect(sys.argv[1]) as store:

        def handle(*_):
            stopped.append(True)
            if not os.environ.get("CONTROL_RUN"):
                store.close()

        signal.signal(signal.SIGALRM, handle)
        signal.setitimer(signal.ITIMER_REAL, seconds)
        with contextlib.suppress(RuntimeError, lhstore.Error):
            while not stopped:
                store.transact(lambda tx: None)


for number in range(300):
    faulthandler.dump_traceback_later(10, exit=True)
    work_until_signalled(0.005 + number / 100_000)
