package io.lhstore.storage.lookup;

/** Only RocksDB can answer: a table is damaged, has just been deleted, or has a form that is not known here. */
final class Doubt extends Exception {
    private static final long serialVersionUID = 1;

    Doubt(String reason) {
        super(reason, null, false, false);
    }

    static void unless(boolean isSure, String reason) throws Doubt {
        if (!isSure) {
            throw new Doubt(reason);
        }
    }
}
