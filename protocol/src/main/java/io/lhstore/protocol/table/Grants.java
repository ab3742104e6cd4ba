package io.lhstore.protocol.table;

import io.lhstore.protocol.wire.Grant;
import org.jspecify.annotations.NullMarked;

/** The terms that the control group gives to replicas which their pairs can't elect. */
@NullMarked
public final class Grants {
    private Grants() {}

    /** Names the control group that wrote that version of the table. A rebuilt one knows of no earlier grant or start. */
    public static int registrar(long tableVersion) {
        return Generations.of(tableVersion) + 1;
    }

    /** Whether a log that ends in that generation and term may lack what was committed under the grant. */
    public static boolean overrules(Grant grant, int generation, long lastTerm) {
        return grant.getGeneration() != generation ? grant.getGeneration() > generation : grant.getTerm() > lastTerm;
    }
}
