/** The sorted names of the rows that this node has in ordered tables. */
@NullMarked
package io.lhstore.storage.names;

import org.jspecify.annotations.NullMarked;
