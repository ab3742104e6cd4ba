/** Serves HTTP to programs: the port, TLS, the limits on requests, and the guard against web pages. */
@NullMarked
package io.lhstore.server.http;

import org.jspecify.annotations.NullMarked;
