/** The placement table, and what its records of generations, recoveries and jobs imply. */
@NullMarked
package io.lhstore.protocol.table;

import org.jspecify.annotations.NullMarked;
