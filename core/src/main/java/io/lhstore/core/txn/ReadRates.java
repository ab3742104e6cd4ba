package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.table.ReadRelays;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.NullMarked;

/** Finds the keys that are read too often for one node, and says how many relays should take their reads. */
@NullMarked
final class ReadRates {
    private static final long WINDOW_MILLIS = 256;
    private static final int SLOTS = 256;
    /** Senders that each read one key more often than this share their own frames, and relays would only delay them. */
    private static final int READS_PER_SENDER = 64;

    /** Keys that share it cancel each other out, so one that is much hotter than the rest keeps it. */
    private static final class Slot {
        int hash;
        long window;
        long reads;
        long readsBefore;
    }

    private final Context context;
    private final long hotPerSecond;
    private final long hotPerWindow;
    private final Slot[] slots = new Slot[SLOTS];

    ReadRates(Context context) {
        this.context = context;
        hotPerSecond = context.settings.get(Setting.HOT_READS_PER_SECOND);
        hotPerWindow = Math.ceilDiv(hotPerSecond * WINDOW_MILLIS, 1000);
        Arrays.setAll(slots, _ -> new Slot());
    }

    /** Counts so many reads. Returns 0 unless the key is hot. */
    int relaysAfter(ByteString key, int reads) {
        int hash = key.hashCode();
        Slot slot = slots[HashCommon.mix(hash) & (SLOTS - 1)];
        long window = context.now() / WINDOW_MILLIS;
        if (slot.window != window) {
            slot.readsBefore = slot.window == window - 1 ? slot.reads : 0;
            slot.reads = 0;
            slot.window = window;
        }
        if (slot.hash == hash) {
            slot.reads += reads;
        } else if (slot.reads + slot.readsBefore >= reads) {
            slot.reads -= reads;
            return 0;
        } else {
            slot.hash = hash;
            slot.reads = reads;
            slot.readsBefore = 0;
        }
        long most = Math.max(slot.reads, slot.readsBefore);
        return most >= hotPerWindow && relaysWouldHelp() ? (int) Math.min(ReadRelays.MOST, 1 + most / hotPerWindow) : 0;
    }

    private boolean relaysWouldHelp() {
        long senders =
                (long) context.surroundings.clients() + context.layout.members().size();
        return senders * READS_PER_SENDER >= hotPerSecond;
    }
}
