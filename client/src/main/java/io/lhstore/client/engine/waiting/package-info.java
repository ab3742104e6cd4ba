/** How an engine waits: for a time, before another try, or at a gate. */
@NullMarked
package io.lhstore.client.engine.waiting;

import org.jspecify.annotations.NullMarked;
