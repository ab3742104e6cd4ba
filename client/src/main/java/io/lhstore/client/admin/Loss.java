package io.lhstore.client.admin;

import java.util.List;

/**
 * A group that has lost a majority of its replicas.
 *
 * @param group a bucket's number, -1 for the control group, or -2 for the oracle
 * @param level of a bucket, which has the rows whose hash ends in these many bits of its number
 * @param down its voters that do not answer
 * @param emptied its voters that came back with an empty disk
 * @param survivor the node with the most of its history, or 0 if none has any
 * @param newest the newest timestamp that the survivor has stored: whatever was committed later may be lost
 */
public record Loss(int group, int level, List<Integer> down, List<Integer> emptied, int survivor, long newest) {}
