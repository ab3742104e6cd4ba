# A failure to launch looks like "not found", or ends systemd's tries

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on 0.4.0.

**How it showed.** A JVM that can't start exits with 1, and prints most reasons on standard output. For `get`, 1 means that there is no such key. A full heap in a command gave 1 too.
A missing JDK gave 2, after which the unit does not restart a node. A collector or a heap size in `JAVA_TOOL_OPTIONS` clashed with the launcher's own.

**Cause.** The launcher passed on the shell's and the JVM's codes, and the JVM adds three variables to whatever options it is given.

**Fix.** Every end of the launcher before its `exec` gives 5, and it first tries the JVM with the same options, as far as loading the main class. So does an error that ends a command's main thread. Of the three variables only the `-D` properties are passed on.
The unit has no limit on starts. [The options](../surroundings.md#the-launcher).

**Test.** `test_launcher.py`. The cases for options of the environment, a JVM that can't start, a broken install, a corrupt jar and a full heap failed without the fix.

**Cost.** 25 to 90 ms for each command, and 110 to 170 ms more for the main class on an overloaded machine. An agent must now be given in `LHSTORE_JAVA_OPTS`, and is loaded by the trial too.

**Not covered.** Memory that runs out between the trial and the real start still gives 1. The nodes of `cluster up` get no properties from the environment. The unit was not run under systemd.
