# Modules, and a rule against cycles

## The problem

The build checked imports only between modules. The server got its sockets from the client's module. The simulator depended on `bench` for the
history checker, and so on the server and RocksDB. The client's engine imported a test helper, and its packages formed cycles.

## What moved

| part | now | why |
|---|---|---|
| Sockets, TLS and framing | `transport` | Node and client both use them, and later shared one policy for sending there. |
| The history checker | `checker` | It depends on no other module, so the simulator needs neither the server nor RocksDB. |
| Experiments and peers | `lab`, outside the release | They are for developers. The price is that `lhstore bench failover` became `bin/lab failover`. |
| The stages at which a commit can be abandoned | The engine's `CommitStage` | `Crashes` now depends on the engine, and not the other way round. |

`chaos` and the demo still use `Crashes`, as a user's own crash tests would. `ArchitectureTest` allows only those two.

## The client's cycle

`Store` builds the driver and returns an `Admin`. Both use `Key` and the exceptions, which are in `Store`'s own package. Only the last option was built.

| option | why not, or why |
|---|---|
| Move `Key` and the exceptions to a package below | It changes the imports of every user's program. |
| Find the driver through a service loader | It hides the dependency, and `Store.admin()` would still close the cycle. |
| **Treat `Store` as a layer of its own in the rule** | Public names stay, and any other cycle still fails the build. Strictly, that package is still in a cycle, through this one class. |
