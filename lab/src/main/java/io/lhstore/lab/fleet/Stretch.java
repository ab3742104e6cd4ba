package io.lhstore.lab.fleet;

import io.lhstore.lab.floor.Traced;
import org.jspecify.annotations.Nullable;

/**
 * What one machine saw in a {@link Window}.
 *
 * @param transactions only a workers' machine has any
 */
record Stretch(int machine, Usage usage, @Nullable Traced transactions) {}
