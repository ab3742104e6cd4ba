/** A worker's use of its machine's link agent. Not public API. */
@NullMarked
package io.lhstore.client.link;

import org.jspecify.annotations.NullMarked;
