package io.lhstore.checker;

/** A broken promise, with the operations that show it. */
public record Violation(Promise promise, String evidence) {
    /**
     * What a client can see going wrong. P5 (no wrong answer without a majority) and P7 (old disks) have no symptom of
     * their own: breaking them breaks one of these.
     */
    public enum Promise {
        P1("an acknowledged commit survives"),
        P2("a snapshot holds exactly the earlier commits"),
        P3("concurrent writers of a key don't both commit, nor does a serializable reader of what changed"),
        P4("at most two forwards"),
        P6("timestamps never repeat or go back");

        private final String text;

        Promise(String text) {
            this.text = text;
        }
    }

    @Override
    public String toString() {
        return promise + " (" + promise.text + "): " + evidence;
    }
}
