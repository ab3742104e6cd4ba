# Python's timeouts said "no node answered", whatever the cause

**Group.** A report or advice was wrong.

A model tester of 0.7.0 read a bucket without a majority. None of 20 errors named the bucket, though three nodes had said what was wrong.

The error had the text of the last try. The last tries are too short for the coordinator to hear from the bucket. A first fix showed a second cause: a refused connection to a dead node also replaced the explanation.

A node's explanation is now replaced only by another, as in Java. All 20 errors name the bucket. The test is in `test_waiting.py`, and it costs nothing.
