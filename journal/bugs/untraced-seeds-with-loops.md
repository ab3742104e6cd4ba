# Two seeds with several loops in a process that were not traced

Both are of 12,000, and fail on the commit that adds this file. Neither showed a wrong answer.

| seed | scenario | how it ends |
|---|---|---|
| 9524 | Three processes with syncs of 458 ms and round trips of 444 ms, with power losses and an emptied disk | The oracle and the control group have no leader for 300 s. |
| 11680 | One process and one replica at first, and a disaster with a recovery | A loop exits, saying that its folder belongs to another cluster than the nodes of `--join`. |

A third, 7848, was a fault of the simulator's check of siblings. It looked up a member that a later page of the table named, before the table had it.
