/** The node process: its options, its memory, its life cycle, its certificates, and the launcher of local clusters. */
@NullMarked
package io.lhstore.server;

import org.jspecify.annotations.NullMarked;
