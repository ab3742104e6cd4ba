# A rewind to before its table was made again began, and failed

**Group.** A rule missed a path or another feature.

**Found by** a model that tested tables, before the release.

**How it showed.** It left a failed sweep and an alert, and said "The rest was rewound" of no keys.

**Cause.** Only the buckets checked the timestamp against the catalog.

**Fix.** The control group refuses the order. `TablesTest.aTableThatIsMadeAgainIsANewOne` shows it.
