package io.lhstore.simulator.control;

import io.lhstore.protocol.wire.Member;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Set;
import java.util.TreeSet;

/** A node reduced to what the controller can see of it. Its copy of the table is only a version number. */
final class ModelNode {
    final Member member;
    final IntArrayList led = new IntArrayList();
    /** Groups that it leads whose facts the table lacks. */
    final Set<Integer> news = new TreeSet<>();

    boolean alive = true;
    long changedAt;
    /** It hears no directives, so its view stands still. */
    boolean deaf;
    /** Snapshots to it never finish. */
    boolean refusesSnapshots;

    long sentBytes;
    long takenBytes;
    boolean diskFull;
    long view;
    int nextInRotation;

    ModelNode(Member member) {
        this.member = member;
    }

    int id() {
        return member.getId();
    }
}
