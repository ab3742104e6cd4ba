/** What a node shows over HTTP: metrics, health and the console. Nothing here changes anything. */
@NullMarked
package io.lhstore.server.monitor;

import org.jspecify.annotations.NullMarked;
