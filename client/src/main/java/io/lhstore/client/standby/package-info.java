/** A standby cluster: the orders about it, its state, and its nodes' connection to the source. */
@NullMarked
package io.lhstore.client.standby;

import org.jspecify.annotations.NullMarked;
