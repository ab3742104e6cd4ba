# A full queue of answers could hide a commit's doubt

**Group.** Two cases were taken for one.

## Found by

A model, by reading 0.3.0. It was not shown on real processes.

## How it showed

A coordinator's "undecided" with a long detail counted as a large answer. When too many of those waited, it became `OVERLOADED`, by which
Python's client knows that nothing was done. If no later try got through, it reported a plain failure for a commit that might have happened.

## Cause

`AnswerFlow` took every answer to be one that can be asked for again.

## Fix

It holds back or refuses only an answer that is OK and larger than an id and a timestamp. So no outcome of a commit is ever held or
replaced.

## Test

`AnswerFlowTest.whatIsKnownOfACommitIsNeverReplacedByARefusal` got `REFUSE` for both answers without the fix.

## Cost

Long refusals, which quote a key at most, no longer wait for room. Not measured.
