/**
 * Gets one request answered: picks a node, packs frames, fails over and keeps the deadline. On a node, it leaves
 * all but the deadline and the retries to that node. It knows nothing of transactions.
 */
@NullMarked
package io.lhstore.client.engine.calls;

import org.jspecify.annotations.NullMarked;
