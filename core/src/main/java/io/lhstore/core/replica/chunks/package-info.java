/** A replica's rows and state in pieces, as they are copied and stored. */
@NullMarked
package io.lhstore.core.replica.chunks;

import org.jspecify.annotations.NullMarked;
