/** What clients and nodes must agree on: keys, the hash, LH* arithmetic, limits and the placement table. */
@NullMarked
package io.lhstore.protocol;

import org.jspecify.annotations.NullMarked;
