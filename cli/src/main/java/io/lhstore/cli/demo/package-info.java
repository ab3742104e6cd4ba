/** {@code lhstore demo}: the main job on a throwaway cluster, with faults, and every answer checked. */
@NullMarked
package io.lhstore.cli.demo;

import org.jspecify.annotations.NullMarked;
