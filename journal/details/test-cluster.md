# Testing your program: details

Passages that [the manual's page](../../docs/test-cluster.md) leaves out or says more briefly, as of `30fd3a53`.

`TestCluster` starts three real nodes on this machine, with free ports and a temporary folder. All of that is gone once it is closed, or soon after your tests' process has ended in any way.
It needs Linux, and runs the nodes from your installation: put its `bin` on the `PATH`, or name its folder in `LHSTORE_HOME`. Java also takes the property `lhstore.home`.
A start from the release archive took 4 to 6 s on a crowded machine, so let short tests share a cluster.

## JUnit

Add `io.lhstore:lhstore-testing:0.5.0` with the scope `test`, from [the client's repository](operations.md#the-client-in-a-maven-project). It needs Java 17.

Each test gets an empty cluster. If a `@BeforeAll` method takes one, the class's tests share that. Without JUnit, call `TestCluster.start()` or `start(nodes)`, and close it.

## pytest

Each test gets an empty cluster. To share one, or for another size, enter `lhstore.testing.TestCluster(nodes=5)` with `with` in a fixture of your own.

## Calls

| call | does |
|---|---|
| `kill(node)` | As `kill -9`. Nodes count from 1. A cluster of three or more serves without any one. |
| `restart(node)` | Starts it anew on its disk, and returns once it has caught up. |
| `pause(node)`, `resume(node)` | Freezes it with its connections open, and wakes it. |

Other languages can drive `lhstore cluster temp`, as these two do. To kill a worker in the middle of a commit, use [`Crashes`](client.md#testing-your-own-crashes).
