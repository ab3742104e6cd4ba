/** How a large cluster's nodes keep in touch with its two leaders: through relays, and with a bound on how late a table may be. */
@NullMarked
package io.lhstore.core.relay;

import org.jspecify.annotations.NullMarked;
