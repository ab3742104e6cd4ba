package io.lhstore.client.admin;

import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.LostGroup;
import java.util.List;

/**
 * A group that has lost a majority of its replicas.
 *
 * @param group a bucket's number, -1 for the control group, or -2 for the oracle
 * @param level of a bucket, which has the rows whose hash ends in these many bits of its number
 * @param down its voters that are given up
 * @param emptied its voters that came back with an empty disk
 * @param survivor the node with the most of its history, or 0 if none has any
 * @param sinceMillis whatever the survivor lacks was acknowledged at this Unix time or later, by the cluster's
 *     clocks or the planner's, whichever are behind. 0 if no such time is known
 * @param since a transaction whose writes the survivor lacks committed at this timestamp or later, whatever the clocks
 *     said, or else it has left locks. 0 if no such timestamp is known
 * @param whole every commit needed the survivor, so nothing is lost
 */
public record Loss(
        int group,
        int level,
        List<Integer> down,
        List<Integer> emptied,
        int survivor,
        long sinceMillis,
        long since,
        boolean whole) {
    static Loss of(LostGroup lost, Layout layout) {
        return new Loss(
                lost.getGroup(),
                lost.getLevel(),
                Loops.nodesOf(lost.getDownList(), layout),
                Loops.nodesOf(lost.getEmptiedList(), layout),
                Loops.nodeOf(lost.getSurvivor(), layout),
                lost.getSinceMillis(),
                lost.getSince(),
                lost.getWhole());
    }
}
