/** {@code lhstore gateway}: the calls of openapi.json, made with the Java client. */
@NullMarked
package io.lhstore.cli.gateway;

import org.jspecify.annotations.NullMarked;
