# `txn` drops the transactions before a byte that is not UTF-8

**Group.** Input was misread or not checked.

**Found by** a model tester, before 0.4.0.

**How it showed.** Of 1,000 transactions with one Latin-1 byte in the last, 916 committed, and no line was named.

**Cause.** A decoder that throws drops the good lines in its buffer.

**Fix.** Lines are split as bytes, and each is decoded when its turn comes.

**Test.** `ClientCommandsTest.aByteThatIsNotUtf8RollsBackOnlyItsOwnTransaction`.

**Cost.** Two more copies of each line.
