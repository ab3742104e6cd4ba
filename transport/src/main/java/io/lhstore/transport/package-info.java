/** What both ends of a connection share: addresses, framing, TLS and the choice of transport. Not public API. */
@NullMarked
package io.lhstore.transport;

import org.jspecify.annotations.NullMarked;
