/** Runs an engine on an event loop with real sockets, and gives it blocking calls. Not public API. */
@NullMarked
package io.lhstore.client.driver;

import org.jspecify.annotations.NullMarked;
