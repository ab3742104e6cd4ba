# A Python commit of over 24 MiB never got through

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, on 0.3.0. Another found it as `python-large-commit`.

**How it showed.** An idle node of 512 MiB hung up on the frame each time, and the client then asked about TLS.

**Cause.** All unfinished frames together could take 24 MiB, and one legal frame takes 32.

**Fix.** One client at a time may have a long frame that counts apart (`Connection.hold`). Raising the shared limit would have let that frame close the connections of small clients.

**Test.** `FullHeapTest.aCommitThatFillsAFrameIsCoordinated`. Without the fix the connection was reset.

**Cost.** Up to 36 MiB more of network buffers while such a frame arrives.
