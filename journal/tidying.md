# Packages, repeats and dependencies at 0.5.0

**Packages.** Seven of the product's Java packages and the Python one had grown past 24 files. They gave up `core.time`, `server.os`, `client.process`, `client.engine.waiting` and `lhstore._net`.
`io.lhstore.client` keeps 24 types beside its `package-info`: all are public API, and users' imports matter more than the count. Folders of tests were not divided.
Moving `Losses` to `admin.survey` made a cycle, which only `ArchitectureTest` shows. `ClusterView` and `NodeLink` followed it.

**`Node`** had three jobs. It still joins the parts and gives them frames, ticks and flushes. `Reception` takes clients' requests, and `Inspection` describes the node.

**Repeats.** A search for runs of six like lines found 957 pairs, 918 of them alike only in shape. The largest in the product are tables, and stay: `Operation`'s constants, `Scenario`'s settings,
the commands' options, and the signatures of Python's two APIs over one `Attempt`. Tests do repeat their set-up.

**Dependencies.** The libraries were current but for these, and the plugins are the newest that Maven 3.8 runs.

| kept | why |
|---|---|
| JUnit 5 | `TestCluster` must work with it, and jqwik is built on its platform. |
| jqwik 1.9.3 | From 1.10 on, its terms ask that coding agents not use it. |
| RocksDB 11.8.1 | All tests of damage and all figures were taken with it. |
