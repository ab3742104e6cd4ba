# A slow function on many hot keys times out (open)

**Found by** a model tester, on ab5d6cda.

**How it showed.** One function of 3 s on 8 keys, each with a fast writer, ran 10 times and timed out.

**Cause.** By reading: an attempt learns of one conflicting key, and each bucket grants the long turn only after one has expired there. So each key
costs two runs.

**Fix.** None yet.

**Test.** `known-issues/turns/slow-function-on-many-hot-keys.sh`, which is expected to fail.

**Cost.** None.
