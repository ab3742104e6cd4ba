/** A node's standard output and error, for whose reader no thread of the node waits. */
@NullMarked
package io.lhstore.server.output;

import org.jspecify.annotations.NullMarked;
