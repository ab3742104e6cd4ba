# The planted bugs, for 0.4.0

Every plant was tried again, first against the tests of its area and then against seeds. One no longer applied, one no longer compiled, and eight applied only with fuzz.
`bin/lint` now checks that all apply. Only `bin/plants` notices one that does not compile.

These got past the tests of their area and the first few dozen seeds, and each now has a test that fails with it:

| plant | why it got past | test |
|---|---|---|
| `order-follows-later-one`, `order-outlives-its-leader` | An order's deadline refused the late copies first. | `OrderFaultsTest` |
| `init-founds-unbound` | The founder was cut off only after the founding. | `IdentityTest` |
| `hold-end-trusts-deposed-oracle` | The rule came from reading, and had no test. | `CollectableTest` |
| `generation-confirmed-unsynced` | The log was synced before the test's crash. | `GenerationFaultsTest` |
| `repair-never-tries-again` | The rule matters only if a move's target has no other live node to hand over to. | `RegressionTest` |

A plant that dropped the log's check for a missing file was not kept: with it, `SegmentedLogTest` and `SpoiledFilesTest` caught nothing, and the mark of the log's end looks for the same loss.
The rules of `backup`, `server` and `cli` have no plants, since `bin/plants` does not run their tests.
