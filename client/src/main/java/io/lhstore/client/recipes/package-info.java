/** Patterns built on the public API. */
@NullMarked
package io.lhstore.client.recipes;

import org.jspecify.annotations.NullMarked;
