# Spark wrote a frame with `Column` and `Value` to the wrong keys

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real Spark, before the data source's release.

**How it showed.** The fields `row`, `Column` and `Value` were written as two columns of those names, with no error. Three smaller bugs came with it:
`CREATE TABLE ... USING lhstore` was refused, a `timeout` of `500ms` counted as 0, and a filter with a name beyond 8 KiB failed the job.

**Cause.** Spark ignores case, and the data source did not. The catalog adds options of its own, which passed for typing errors. The timeout was parsed in whole seconds, and the client refuses so long a prefix.

**Fix.** The three fields match in any case. The catalog's options are allowed beside `table`, and a query's own options are refused and not ignored. The timeout is in milliseconds, and such a filter is left to Spark.

**Test.** `SparkTest.theThreeFieldsMayHaveAnyCase`, `aTableOfSparksCatalogSeesItsInserts` and `mistakesAreNamed`.
