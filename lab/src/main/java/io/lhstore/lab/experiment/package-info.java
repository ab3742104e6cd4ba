/** Experiments that start a cluster of their own, disturb it under checked load, and hold the figures to targets. */
@NullMarked
package io.lhstore.lab.experiment;

import org.jspecify.annotations.NullMarked;
