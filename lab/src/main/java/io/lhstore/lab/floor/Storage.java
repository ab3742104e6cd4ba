package io.lhstore.lab.floor;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;

/** Leads a few groups and follows others. It answers a read at once, and a write when two of three disks have it. */
final class Storage extends Peer {
    private static final int GROUPS = 4;

    /** More than a core's caches hold. */
    private static final int VALUE_BYTES = 32 << 20;

    private record Waiter(int peer, int transaction, int key, int entry) {}

    private final class Group {
        final int number;
        final int heir;
        final int third;
        final ByteBuf entry = Unpooled.directBuffer(64 << 10);
        final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
        int last;
        int here;
        int atHeir;
        int atThird;
        boolean wanted;

        /** As in the store, a machine's heirs are on few machines, and its third replicas on more. */
        Group(int number) {
            this.number = number;
            heir = after(1 + number % 2);
            third = after(3 + number % (layout.stores() - 3));
        }

        private int after(int steps) {
            return Floor.ORACLES + (me - Floor.ORACLES + steps) % layout.stores();
        }

        void answer() {
            int committed = Math.max(Math.min(here, atHeir), Math.min(Math.max(here, atHeir), atThird));
            while (!waiters.isEmpty() && waiters.element().entry <= committed) {
                Waiter waiter = waiters.remove();
                send(waiter.peer, Message.DONE, waiter.transaction, waiter.key, 2 * NUMBER);
            }
        }

        void propose() {
            if (wanted) {
                wanted = false;
                last++;
                send(heir, Message.APPEND, last, number, entry, 0, entry.writerIndex());
                send(third, Message.APPEND, last, number, entry, 0, entry.writerIndex());
                keep(entry, 0, entry.writerIndex());
                entry.clear();
            }
        }
    }

    private final List<Group> groups =
            IntStream.range(0, GROUPS).mapToObj(Group::new).toList();
    private final ByteBuf values =
            Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(VALUE_BYTES)).clear();
    private final Log log;

    /** For each group of each other peer, its last entry that has come, and the last that it knows to be synced. */
    private final int[] received;

    private final int[] told;
    private boolean syncing;

    Storage(Floor.Layout layout, int me, Path folder) throws IOException {
        super(layout, me);
        log = new Log(folder);
        received = new int[layout.firstWorker() * GROUPS];
        told = received.clone();
    }

    @Override
    void receive(int from, Message message, int a, int b, ByteBuf in, int at, int length) {
        switch (message) {
            case GET ->
                send(from, Message.GOT, a, b, values, Math.floorMod(a * 7919, 8192) << 12, Worker.valueBytes(b));
            case PREWRITE, DECIDE, SECONDARY -> {
                Group group = groups.get(Math.floorMod(a + b, GROUPS));
                group.entry.writeBytes(in, at, length);
                if (message != Message.SECONDARY) {
                    group.waiters.add(new Waiter(from, a, b, group.last + 1));
                    group.wanted = true;
                }
            }
            case APPEND -> {
                keep(in, at, length);
                received[from * GROUPS + b] = a;
            }
            case APPENDED -> {
                Group group = groups.get(b);
                if (from == group.heir) {
                    group.atHeir = a;
                } else {
                    group.atThird = a;
                }
            }
            default -> throw new IllegalStateException("storage got " + message);
        }
    }

    private void keep(ByteBuf bytes, int at, int length) {
        log.append(bytes, at, length);
        if (values.writableBytes() < length) {
            values.clear();
        }
        values.writeBytes(bytes, at, Math.min(length, VALUE_BYTES));
    }

    @Override
    void endTurn() {
        if (!connected.isDone()) {
            return;
        }
        for (Group group : groups) {
            group.answer();
            group.propose();
        }
        if (!syncing && log.hasUnsynced()) {
            syncing = true;
            int[] own = groups.stream().mapToInt(group -> group.last).toArray();
            int[] others = received.clone();
            log.sync(() -> loop.execute(() -> synced(own, others)));
        }
    }

    private void synced(int[] own, int[] others) {
        syncing = false;
        groups.forEach(group -> group.here = own[group.number]);
        for (int i = 0; i < others.length; i++) {
            if (told[i] != others[i]) {
                told[i] = others[i];
                send(i / GROUPS, Message.APPENDED, told[i], i % GROUPS, NUMBER);
            }
        }
        wantTurn();
    }

    @Override
    void close() {
        super.close();
        log.close();
    }
}
