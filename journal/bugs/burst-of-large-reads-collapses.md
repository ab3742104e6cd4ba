# A burst of large reads collapsed

**Found by** a model tester, on real nodes with default settings.

**How it showed.** In 25 s, 12 Python readers got up to 894 values of 8 MB, and 900 readers as few as 31. The nodes stayed busy after the readers had ended.

**Cause.** The first of these three is [that of the listings](crowd-of-listings-all-time-out.md). The other two were found by reading, and not traced apart.

- Reads went on after their requests had been sent back.
- A leader held large answers for a coordinator without a time limit. That gave up after a second and asked again under another id, so the link carried only answers that nobody waited for.
- A coordinator fetched the values for all of a client's reads at once, and let go of all but one, for lack of room. Those fetches kept out the ones that had room.

**Fix.** A held answer whose forwarder is about to give up is not read again. Once a client seems to wait for over 8 MiB, its coordinator begins its further reads only when they have room.
Their size is guessed from that client's last answers, and each small answer halves the guess.

With only the first cause fixed, 900 readers still got 88 values, where 12 got 338. With all three they got 632, where 12 got 829. 255 gets still timed out, since that queue is longer than 30 s.

**Test.** `HeldAnswersTest` and `AnswerFlowTest.behindABacklogNothingIsReadBeforeItHasRoom`.

**Cost.** While a client has such a backlog, its own small reads through that coordinator wait behind it. Its commits, and other clients, do not.
