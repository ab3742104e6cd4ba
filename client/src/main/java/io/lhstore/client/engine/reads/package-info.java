/** What a serializable transaction has read, for the check at its commit. */
@NullMarked
package io.lhstore.client.engine.reads;

import org.jspecify.annotations.NullMarked;
