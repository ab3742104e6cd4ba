/** The recovery from lost majorities: the control group's leader steps through its plan, and each node does its part. */
@NullMarked
package io.lhstore.core.recovery;

import org.jspecify.annotations.NullMarked;
