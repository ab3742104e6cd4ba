/** Knows what is damaged in the rows, and makes a damaged table usable again without the keys that it has lost. */
@NullMarked
package io.lhstore.storage.salvage;

import org.jspecify.annotations.NullMarked;
