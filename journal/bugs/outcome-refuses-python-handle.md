# `lhstore outcome` refused a handle from Python

**Group.** A rule missed a path or another feature.

**Found by** a model tester. An operator could not settle a Python worker's commit.

**Cause.** Each client had a format of its own.

**Fix.** Python writes and reads Java's.

**Test.** `test_the_command_takes_a_handle_from_python` in `test_long_transactions.py`. It failed without the fix.

**Cost.** Handles from Python's 0.5.0 can be settled only by that version.
