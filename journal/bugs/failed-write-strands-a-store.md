# A Java store hung for good after its nodes were killed

**Group.** Work starved, or waited in a circle.

**Found by** [a recorder under faults](../independent-check-path.md), with TLS and nodes of two loops.

**How it showed.** All nodes were killed and restarted. One of two recorders printed nothing more after its first seconds with the new processes, and did not end in the next six minutes. Its calls had timeouts of 3 and 60 s.

**Cause.** A network thread's turn runs the engines' steps, looks whether more are wanted, and then makes the writes that it has gathered. One that fails there tells its engine, which asks for a step, but nothing began another turn.
The session counted that step as queued, so its alarms, calls and frames asked for none. Only another store on that thread could wake it. The watchdog for overdue calls is part of the step.
Writes are gathered on every connection that serves several loops, and under load on others. 0.4.0 has the same order.

**Fix.** The thread looks for wanted steps after the writes.

**Test.** `ClientLoopTest`, which failed before. The hung process was gone before anybody took its stacks, and a second try, which was cut short, showed no hang. So that this was its cause is inferred.
