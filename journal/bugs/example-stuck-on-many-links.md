# The example never indexed a page with very many links

**Group.** Memory or size had no bound.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** A site map with 101,000 links stayed pending for good.

**Cause.** Its observer writes a key for each link in one transaction, which has at most 100,000. By reading, long links could also pass the limits on a value's and a transaction's bytes.

**Fix.** The parser takes a page's links only as far as one value can hold them and one transaction can replace them. To invert them in several runs was not built: the list
would still need a bound, and each link a weight of its own.

**Test.** `ManyLinksTest` failed without the fix, for many links and for long ones. In the tester's script, `index` ends and `check` finds no difference.

**Cost.** Links after about the first 30,000 of a page don't count, though pages with up to 100,000 were indexed whole before.
