/** A small web indexer that uses only the public client. */
@NullMarked
package io.lhstore.examples;

import org.jspecify.annotations.NullMarked;
