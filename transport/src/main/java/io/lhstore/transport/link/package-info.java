/**
 * The link agent's logic, and the trunks that join it to workers and nodes. Only {@link
 * io.lhstore.transport.link.TrunkChannel} knows of sockets and threads, so the simulator runs the rest. Not public API.
 *
 * <p>A connection to or from a link agent is a <em>trunk</em>. It carries many <em>routes</em>, each between one worker
 * and one node's process. Both sides start at once with {@code TRNK} and the version 1 (4 bytes), and then send
 * records:
 *
 * <ul>
 *   <li>1 byte: The kind. The top bit says that the record should not wait for others.
 *   <li>3 bytes: The body's length, at most 256 KiB
 *   <li>4 bytes: The route's number, which the side that dialled chooses and never uses again
 *   <li>4 bytes: The body's CRC32C, XOR each of the two words before. So the agent can renumber a record without
 *       reading it.
 *   <li>The body
 * </ul>
 *
 * <p>The kinds are:
 *
 * <ul>
 *   <li>0 frame, from any: A {@code Frame}. A worker's must begin with a {@code cluster} other than 0, also as kind 3,
 *       or the agent closes the route.
 *   <li>1 piece, 2 last piece, from node: Part of a long {@code Frame}. Whole ones may come in between.
 *   <li>3 timestamps, from worker: A {@code Frame} with {@code to_loop}, whose requests have only an id and
 *       {@code timestamps} with {@code count}, {@code oldest_open} and {@code preview}. Once the node has answered on
 *       the worker's route, the agent combines them on its own route 0, and answers with frames.
 *   <li>4 open, from worker, agent: Begins a route. A worker names the process's address. The agent names the worker's,
 *       and on two more lines the subject of its certificate and its serial number in hexadecimal.
 *   <li>5 opened, from agent: The node serves trunks. The body is {@code together} if the agent takes kind 11.
 *   <li>6 close, from any: Ends the route, with a reason. The worker sends its requests again, directly.
 *   <li>7 broken, from agent: The connection to the node has ended, with a reason.
 *   <li>8 ping, from worker: The agent answers in kind.
 *   <li>9 hold, 10 resume, from agent: The node sends that worker no pieces in between.
 *   <li>11 together, from worker: Ids of requests, 8 bytes each: one that is not waited for, or 0, and up to 128 that
 *       are. The agent may keep their answers for 20 ms, until all have come or one is not OK.
 * </ul>
 *
 * <p>An agent's certificate is not one for a server. A worker whose TLS library refuses that first sends the plain byte
 * {@code R}, and then takes the server's part in the handshake.
 */
@NullMarked
package io.lhstore.transport.link;

import org.jspecify.annotations.NullMarked;
