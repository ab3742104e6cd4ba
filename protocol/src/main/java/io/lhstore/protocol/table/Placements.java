package io.lhstore.protocol.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The table's placements, packed into arrays: about 29 bytes for a bucket with three replicas, where the message takes
 * five times that. Every node and every client holds all of them.
 */
final class Placements {
    private static final int PAGE = 128;

    private static final class Page {
        /** 0 where there is no entry. */
        final long[] versions = new long[PAGE];

        final long[] configIndexes = new long[PAGE];
        final byte[] levels = new byte[PAGE];
        /** So many for each entry, filled up with 0. An unpacked entry has none. */
        private int[] replicas;

        private int width;

        Page(int width) {
            this.width = width;
            replicas = new int[PAGE * width];
        }

        int count(int at) {
            int count = width;
            while (count > 0 && replica(at, count - 1) == 0) {
                count--;
            }
            return count;
        }

        int replica(int at, int index) {
            return replicas[at * width + index];
        }

        void set(int at, List<Integer> nodes) {
            if (nodes.size() > width) {
                int[] wider = new int[PAGE * nodes.size()];
                for (int entry = 0; entry < PAGE; entry++) {
                    System.arraycopy(replicas, entry * width, wider, entry * nodes.size(), width);
                }
                replicas = wider;
                width = nodes.size();
            }
            for (int i = 0; i < width; i++) {
                replicas[at * width + i] = i < nodes.size() ? nodes.get(i) : 0;
            }
        }
    }

    /** Only entries with so many replicas travel packed. Readers of every release take it from their first table. */
    private final int width;

    private final List<Page> pages = new ArrayList<>();
    /** For each page, so that a delta skips the pages that have not changed. */
    private long[] newestVersions = new long[0];
    /** The few entries that do not fit the arrays: the system groups, and buckets that are moving or splitting. */
    private final Map<Integer, Placement> unpacked = new HashMap<>();

    /** By node, the buckets that have a replica there. */
    private int[] bucketCounts = new int[0];

    private int slots;

    Placements(int replicas) {
        width = Math.max(1, replicas);
    }

    int groupLimit() {
        return slots + Groups.ORACLE;
    }

    boolean contains(int group) {
        int slot = group - Groups.ORACLE;
        return slot >= 0 && slot < slots && pages.get(slot / PAGE).versions[slot % PAGE] != 0;
    }

    /** One that is older than the entry here is ignored: a table from several pages has some from its future. */
    void put(Placement placement) {
        int slot = placement.getGroup() - Groups.ORACLE;
        while (pages.size() <= slot / PAGE) {
            pages.add(new Page(width));
        }
        if (newestVersions.length < pages.size()) {
            newestVersions = Arrays.copyOf(newestVersions, 2 * pages.size());
        }
        slots = Math.max(slots, slot + 1);
        long version = Math.max(1, placement.getVersion());
        newestVersions[slot / PAGE] = Math.max(newestVersions[slot / PAGE], version);
        Page page = pages.get(slot / PAGE);
        int at = slot % PAGE;
        if (version < page.versions[at]) {
            return;
        }
        if (Groups.isBucket(placement.getGroup())) {
            count(page.versions[at] == 0 ? List.of() : replicas(placement.getGroup()), -1);
            count(placement.getReplicasList(), 1);
        }
        page.versions[at] = version;
        if (placement.getSplit()
                || placement.getTargetCount() > 0
                || placement.getReplicasCount() == 0
                || (!Groups.isBucket(placement.getGroup()) && placement.getReplicasCount() != width)) {
            unpacked.put(placement.getGroup(), placement);
            page.set(at, List.of());
            return;
        }
        unpacked.remove(placement.getGroup());
        page.configIndexes[at] = placement.getConfigIndex();
        page.levels[at] = (byte) placement.getLevel();
        page.set(at, placement.getReplicasList());
    }

    private void count(List<Integer> nodes, int change) {
        for (int node : nodes) {
            if (bucketCounts.length <= node) {
                bucketCounts = Arrays.copyOf(bucketCounts, node * 3 / 2 + 1);
            }
            bucketCounts[node] += change;
        }
    }

    int bucketsOn(int node) {
        return node < bucketCounts.length ? bucketCounts[node] : 0;
    }

    /** The group must have an entry. */
    Placement get(int group) {
        int slot = group - Groups.ORACLE;
        Page page = pages.get(slot / PAGE);
        int at = slot % PAGE;
        int count = page.count(at);
        if (count == 0) {
            return Objects.requireNonNull(unpacked.get(group));
        }
        Placement.Builder placement = Placement.newBuilder()
                .setGroup(group)
                .setVersion(page.versions[at])
                .setConfigIndex(page.configIndexes[at])
                .setLevel(page.levels[at]);
        for (int i = 0; i < count; i++) {
            placement.addReplicas(page.replica(at, i));
        }
        return placement.build();
    }

    /** The group must have an entry. Requests are routed with this, so it builds no message. */
    List<Integer> replicas(int group) {
        int slot = group - Groups.ORACLE;
        Page page = pages.get(slot / PAGE);
        int count = page.count(slot % PAGE);
        if (count == 0) {
            return get(group).getReplicasList();
        }
        Integer[] replicas = new Integer[count];
        for (int i = 0; i < count; i++) {
            replicas[i] = page.replica(slot % PAGE, i);
        }
        return Arrays.asList(replicas);
    }

    /**
     * Adds the entries that are newer than that version, from a slot on: at most so many, and packed after the first
     * {@code plain}. Returns the slot of the next, or 0 if there is none.
     */
    int addNewerThan(long version, int from, int plain, int most, Table.Builder table) {
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream packed = CodedOutputStream.newInstance(bytes);
        int slot = nextNewerThan(version, from);
        try {
            for (int count = 0, last = 0; slot < slots && count < most; count++) {
                Page page = pages.get(slot / PAGE);
                int at = slot % PAGE;
                if (count < plain || page.count(at) != width) {
                    table.addPlacements(get(slot + Groups.ORACLE));
                } else {
                    packed.writeUInt32NoTag(slot - last);
                    packed.writeUInt32NoTag(page.levels[at]);
                    packed.writeUInt64NoTag(page.configIndexes[at]);
                    packed.writeUInt64NoTag(page.versions[at]);
                    for (int i = 0; i < width; i++) {
                        packed.writeUInt32NoTag(page.replica(at, i));
                    }
                    last = slot;
                }
                slot = nextNewerThan(version, slot + 1);
            }
            packed.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (bytes.size() > 0) {
            table.addPackedPlacements(bytes.toByteString());
        }
        return slot < slots ? slot : 0;
    }

    private int nextNewerThan(long version, int from) {
        int slot = from;
        while (slot < slots && pages.get(slot / PAGE).versions[slot % PAGE] <= version) {
            slot++;
            while (slot < slots && slot % PAGE == 0 && newestVersions[slot / PAGE] <= version) {
                slot += PAGE;
            }
        }
        return slot;
    }

    void putPacked(ByteString bytes) {
        CodedInputStream packed = bytes.newCodedInput();
        try {
            for (int group = Groups.ORACLE; !packed.isAtEnd(); ) {
                group += packed.readUInt32();
                Placement.Builder placement = Placement.newBuilder()
                        .setGroup(group)
                        .setLevel(packed.readUInt32())
                        .setConfigIndex(packed.readUInt64())
                        .setVersion(packed.readUInt64());
                for (int i = 0; i < width; i++) {
                    placement.addReplicas(packed.readUInt32());
                }
                put(placement.build());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
