# What surrounds a node: its log's reader, its memory and its launcher

Model testers ran 0.4.0 in ordinary bad conditions. These are the choices behind the fixes. Options without figures lost by reasoning, and were not built.

## Output

[An unread pipe stopped the cluster](bugs/unread-log-stops-cluster.md). Three kinds of writer reach it: the logger, other Java code such as a thread's last stack trace, and the JVM itself.

| option | why not, or why |
|---|---|
| Logback's or Log4j's asynchronous appender | The first idea. It covers only the logger, and would replace the logging of every command for the node's sake. |
| `-Xlog:async` | It covers the JVM's warnings, and is used. It does not cover thread dumps, or the line that comes before the exit on a full heap. |
| A pipe of our own on descriptors 1 and 2, which a thread empties | That thread dies with the JVM, so the line about a full heap would usually be lost, even with a healthy reader. |
| The same with `cat` | It outlives the node, but not the node's container, and a log would be incomplete when the process ends. |
| Only descriptors that never block | A short stall loses lines or parts of them, nobody counts, and a log file on a slow disk still holds up the loop. |
| **A queue behind `System.err`, and descriptors that never block** | The queue gives whole lines and a count. The JVM's last words are written at once if there is room. |

`O_NONBLOCK` belongs to an opening, which a shell shares with its other programs, and those would then fail on a full pipe. So the node opens its pipe or terminal anew through `/proc`.
Linux does not allow that for a socket, which is what journald gives, nor for another user's pipe. There the mode is set on the shared opening.

## Less memory

[A folder can hold more locks than a smaller heap](bugs/smaller-restart-never-starts.md).

| option | why not, or why |
|---|---|
| Start anyway, with locks on disk | A second home for locks, on the path of every commit, for a rare event. |
| Take more heap than `--memory` allows | The container's limit is usually why it was lowered. |
| Count locks during the replay | One bucket's state or one batch can fill the heap between two counts. Notifications and unapplied entries would each need a rule. |
| Catch the error | A node runs with `ExitOnOutOfMemoryError`, since libraries swallow it, and that can't be switched on later. |
| **Replay in a second process first** | It measures everything, and needs nothing of `core`. To the folder it is a crash during a start. |

The second process gets three quarters of the heap, so that a node which passes also has room to end its locks. One node of 4 GiB was killed under load and started with 512 MiB, once for each row:

| locks when it was killed | each | result |
|---|---|---|
| 16,900; 23,563; 27,402 | a key of 4 KB | served, and had no lock 12 s later |
| 32,522; 48,402 | a key of 4 KB | refused |
| 84; 114 | a value of 1 MB | served, likewise |
| 149 | a value of 1 MB | refused |
| 160,768; 161,792 | a value of 200 or 400 bytes | served, likewise |
| 245,760; 323,584; 414,720 | a few bytes | served, likewise |

None passed and then ran out of heap. The folder with 48,402 locks started with 512 MiB after two minutes with 4 GiB, as the message advises: a node takes a checkpoint within 50 s of its start.
The message names the earlier memory, which is known to be enough. The least that would do is not sought.

## The launcher

[A JVM that can't start exits with 1](bugs/launch-failure-looks-like-not-found.md).

| option | why not, or why |
|---|---|
| Run the JVM as a child, and translate its code | `SIGKILL` and `SIGSTOP` would reach only the shell. |
| Try the JVM only if options were given | Limits on memory and threads need no option. |
| **`java --dry-run` first** | 97 ms. It also loads the main class. On an overloaded machine `lhstore --version` took 992, 919 and 910 ms, against 824, 750 and 799 with the next option. `Main` must load no other class before it has its handler. |
| `java -version` first | The first choice, but a corrupt jar then gave 1. `lhstore --version` took 498, 478 and 442 ms, against 473, 386 and 419: means of ten, in turns, on three cores of a busy machine. |

`JAVA_TOOL_OPTIONS`, `JDK_JAVA_OPTIONS` and `_JAVA_OPTIONS` are set for a whole image or account. A heap size there breaks a node's budget, a second collector stops the JVM, and each adds a "Picked up" line to an error that should be one line.
Ignoring them whole would drop the proxies and trust stores that backups need. So their properties are passed on, in an argument file, since `ps` would show a password on the command line.
