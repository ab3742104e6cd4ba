/** The engine's side of observers: their workers' supply, and their backlogs. */
@NullMarked
package io.lhstore.client.engine.observe;

import org.jspecify.annotations.NullMarked;
