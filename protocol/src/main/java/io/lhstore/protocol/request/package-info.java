/** What a request can ask for, and the checks that it must pass. */
@NullMarked
package io.lhstore.protocol.request;

import org.jspecify.annotations.NullMarked;
