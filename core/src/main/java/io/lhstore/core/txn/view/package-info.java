/**
 * What a bucket's leader knows beyond its rows, for one tenure: its keys with their proposals, its lease and its read
 * marks.
 */
@NullMarked
package io.lhstore.core.txn.view;

import org.jspecify.annotations.NullMarked;
