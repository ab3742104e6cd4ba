/**
 * Gets one request answered: picks a node, packs frames, fails over and keeps the deadline. It knows nothing of
 * transactions.
 */
@NullMarked
package io.lhstore.client.engine.calls;

import org.jspecify.annotations.NullMarked;
