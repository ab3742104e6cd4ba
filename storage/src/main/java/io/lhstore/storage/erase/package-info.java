/** Removes from every file, within a set time, what no snapshot can read any more. */
@NullMarked
package io.lhstore.storage.erase;

import org.jspecify.annotations.NullMarked;
