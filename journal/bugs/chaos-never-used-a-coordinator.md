# `lhstore chaos` never used a coordinator

**Group.** A rule missed a path or another feature.

**Found by** a model tester, who wanted the short way checked on real processes.

**How it showed.** Its 40 stores are too few to be invited to a coordinator, so no run of its own had a coordinated commit, which is all that Python makes.
And where other clients made up the crowd, as with `--load-only`, it could report a broken promise that was none.

**Cause** of the latter. The checker holds that a client which has given up takes no more timestamps. A coordinator may, and the simulator tells the checker so. `chaos` did not. It showed within two minutes of overload, once stores were made to use coordinators.

**Fix.** Half of the stores always go direct, and are checked as before. The others use a coordinator wherever they can, and the checker is told. `ChaosTest` demands that some commits took that way.
