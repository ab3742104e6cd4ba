package io.lhstore.client;

/**
 * What one store has seen since it was made.
 *
 * @param image the number of buckets that it believes the file has
 * @param requests requests sent, repeats included
 * @param frames the frames that carried them
 * @param forwardsOne answers that came after exactly one forward
 * @param forwardsTwo answers that came after two
 * @param maxForwards the most that any answer took
 * @param refusedThird requests sent back because they would have needed a third
 * @param adjustments how often the image grew
 * @param retries requests sent again
 * @param conflicts attempts at a commit that met another transaction
 * @param turns turns granted on contended keys
 * @param queuedMillis the sum of the waits for a place among {@code maxTransactions}, and of those beside a hot row
 * @param delayedMillis the sum of the waits for overloaded nodes
 * @param allowanceMillis how much longer than usual every node now has to answer, because all answers come late
 * @param threads the network threads that it now spreads its transactions over
 */
public record Statistics(
        int image,
        long requests,
        long frames,
        long forwardsOne,
        long forwardsTwo,
        int maxForwards,
        long refusedThird,
        long adjustments,
        long retries,
        long conflicts,
        long turns,
        long queuedMillis,
        long delayedMillis,
        long allowanceMillis,
        int threads) {

    /** The counts of both, with the larger image, allowance and number of threads. */
    public Statistics plus(Statistics other) {
        return new Statistics(
                Math.max(image, other.image),
                requests + other.requests,
                frames + other.frames,
                forwardsOne + other.forwardsOne,
                forwardsTwo + other.forwardsTwo,
                Math.max(maxForwards, other.maxForwards),
                refusedThird + other.refusedThird,
                adjustments + other.adjustments,
                retries + other.retries,
                conflicts + other.conflicts,
                turns + other.turns,
                queuedMillis + other.queuedMillis,
                delayedMillis + other.delayedMillis,
                Math.max(allowanceMillis, other.allowanceMillis),
                Math.max(threads, other.threads));
    }
}
