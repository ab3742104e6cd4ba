/** What a named client may ask for and see. The node that it is connected to decides that, and no other. */
@NullMarked
package io.lhstore.protocol.rights;

import org.jspecify.annotations.NullMarked;
