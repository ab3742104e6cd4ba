# A fold that was too large failed for ever

**Group.** Memory or size had no bound.

**Found by** a model tester, on 0.3.0.

**How it showed.** A listener that writes 20 keys for each change broke the limit of a transaction at every try.

**Cause.** A fold always took 5,000 keys, and whole records of up to 64 KiB.

**Fix.** A slot's folds halve after a `LimitExceededException`. A fold may take part of a record, and
writes the rest back.

**Test.** `StuckRunsTest.aFoldThatIsTooLargeForATransactionIsMadeSmallerThoughItIsOneRecord` timed out without the fix. The script now exits 0.

**Cost.** Each halving is one failed run, which `observers` counts.
