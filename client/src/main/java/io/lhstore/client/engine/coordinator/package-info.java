/** An engine as a node runs it, for thin clients and for sweeps. */
@NullMarked
package io.lhstore.client.engine.coordinator;

import org.jspecify.annotations.NullMarked;
