package io.lhstore.protocol;

import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A copy of the placement table, kept current with deltas. Version 0 is empty. Not thread-safe. */
public final class Layout {
    private Table header = Table.newBuilder().setBuckets(1).build();
    private final NavigableMap<Integer, Member> members = new TreeMap<>();
    private long membersChanged;
    private final List<@Nullable Placement> placements = new ArrayList<>();

    /** Returns false, and changes nothing, if the table is not newer or starts after this version. */
    public boolean apply(Table table) {
        if (table.getVersion() <= version() || table.getSince() > version()) {
            return false;
        }
        header = table.toBuilder().clearSince().clearMembers().clearPlacements().build();
        for (Member member : table.getMembersList()) {
            members.put(member.getId(), member);
            membersChanged = table.getVersion();
        }
        for (Placement placement : table.getPlacementsList()) {
            int slot = placement.getGroup() - Groups.ORACLE;
            while (placements.size() <= slot) {
                placements.add(null);
            }
            placements.set(slot, placement);
        }
        return true;
    }

    /** What a copy at that version lacks. */
    public Table since(long version) {
        Table.Builder delta = header.toBuilder().setSince(version);
        if (membersChanged > version) {
            delta.addAllMembers(members.values());
        }
        for (Placement placement : placements) {
            if (placement != null && placement.getVersion() > version) {
                delta.addPlacements(placement);
            }
        }
        return delta.build();
    }

    public long version() {
        return header.getVersion();
    }

    public int buckets() {
        return header.getBuckets();
    }

    public long fence() {
        return header.getFence();
    }

    public long safePoint() {
        return header.getSafePoint();
    }

    public Parameters parameters() {
        return header.getParameters();
    }

    /** In the order of their ids, removed ones included. */
    public Collection<Member> members() {
        return Collections.unmodifiableCollection(members.values());
    }

    public @Nullable Member member(int id) {
        return members.get(id);
    }

    public @Nullable Placement placement(int group) {
        int slot = group - Groups.ORACLE;
        return slot >= 0 && slot < placements.size() ? placements.get(slot) : null;
    }

    /** The group's replicas, the preferred leader first; for an unknown bucket, its nearest ancestor's. */
    public List<Integer> replicas(int group) {
        Placement placement = placement(group);
        if (placement != null) {
            return placement.getReplicasList();
        }
        return group > 0 ? replicas(Lh.parent(group)) : List.of();
    }

    /** The bucket that owns the hash, counting finished splits beyond the advertised image. */
    public int owner(long hash) {
        int bucket = Lh.address(hash, buckets());
        int deeper = Lh.h(Lh.level(buckets()) + 1, hash);
        return placement(deeper) != null ? deeper : bucket;
    }
}
