/** The user's whole load, as one timetable that many machines follow. */
@NullMarked
package io.lhstore.lab.fleet;

import org.jspecify.annotations.NullMarked;
