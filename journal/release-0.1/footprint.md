# A small node's footprint

*As published for the first release.*

Three nodes with `--memory 512MiB`, on an AMD EPYC VM. The memory figures are from an overloaded one with 32 cores, and the
others from idle ones with 4.

| one node | measured |
|---|---|
| Peak resident memory under `bench crawl --pages 100000 --rate 3000`, with TLS | 485 MiB |
| CPU with 1,000 idle replicas, in each minute from the third to the seventh | 2.9 to 4.0% of a core |
| The same in the benchmark's two windows of 25 s after 75 s, while the JIT compiler still works, on three VMs | 4.4 to 6.2% |
| The same in the first minute | 7.5 to 9.2% |
| 10,000 idle connections | no more CPU, and 40 to 115 MiB |
| From start to healthy after `kill -9`, with 1,000 replicas | 1.8 to 2.1 s |

```sh
bin/lhstore --version && mvn -Dquick -pl server -am test-compile
java -cp build/current/lhstore.jar:server/target/test-classes io.lhstore.server.IdleNodeBenchmark /tmp/idle
```
