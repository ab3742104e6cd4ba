# A warning of the JVM's keeps a node from starting, or lands among the data

**Group.** A library or the system did something unexpected.

**Found by** a model, while it ran the known issues' tests side by side.

**How it showed.** One node of a test did not start. Processes in different PID namespaces that share `/tmp`, as containers may, meet each other's
performance files, and the JVM warns of that. Three of four such nodes ended with "not a valid identifier".

**Cause.** The JVM prints its warnings on standard output. `bin/lhstore` read one as a node's options, and any other command printed it before its
data.

**Fix.** `bin/lhstore` sends them to standard error.

**Test.** `test_the_jvms_own_warnings_stay_out_of_the_data`. The same command on 0.3.0 printed the warning first. With the fix all four nodes started.

**Cost.** None.
