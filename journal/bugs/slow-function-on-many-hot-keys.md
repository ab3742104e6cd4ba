# A slow function on many hot keys timed out

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, on ab5d6cda.

**How it showed.** One function of 3 s on 8 keys, each with a fast writer, ran 10 times and timed out.

**Cause.** An attempt learns of one conflicting key, and each bucket grants the long turn only after one has expired there. So each key
costs two runs.

**Fix.** Turns are [renewed](dead-worker-keeps-long-turn.md). A transaction that has run for 1 s takes turns on
all the keys that it wrote, up to 1,024.

**Test.** `HotRowsTest.aSlowFunctionOnManyHotKeysRunsTwice`, which fails without the fix, and Python's `test_a_slow_function_keeps_its_turns_on_many_hot_keys`.

**Cost.** The writers of all those keys wait for its second run. With more keys, it finds the hot ones attempt by attempt.

**What failed.** The turns were first taken one by one, and renewed while their holder waited for the next. That brought [three worse bugs](turns-held-while-queueing.md).
