package io.lhstore.backup.format;

import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.Digests;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.NoticeLoan;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.NullMarked;

/**
 * Finds which notices of a restore point's file it can take as {@link Loans}. Whatever it does not find is spelled out, so
 * its limits and its choice of lenders decide only the file's size. See journal/bugs/backlog-fills-place.md.
 */
@NullMarked
public final class Borrower {
    /** It keeps 28 bytes for each notice that it can find. */
    public static final int MOST_NOTICES = 1 << 19;

    /** Fewer are not worth the reading of a file. */
    public static final int LEAST_NOTICES = 256;

    private record Lender(Errand.Read file, int count, BitSet offered, BitSet taken) {
        Lender(Errand.Read file, int count, BitSet offered) {
            this(file, count, offered, new BitSet());
        }
    }

    private final MessageDigest digest = Digests.of("SHA-256");
    private final List<Lender> lenders;

    /** Of each notice on offer: the first 128 bits of its SHA-256, its lender, and its place there. */
    private final long[] highs;

    private final long[] lows;
    private final byte[] owners;
    private final int[] places;

    /** A hash table of those indexes, plus 1. */
    private final int[] slots;

    private int size;

    private Borrower(List<Lender> lenders) {
        this.lenders = lenders;
        int room = Math.min(
                MOST_NOTICES,
                lenders.stream()
                        .mapToInt(lender -> lender.offered.cardinality())
                        .sum());
        highs = new long[room];
        lows = new long[room];
        owners = new byte[room];
        places = new int[room];
        slots = new int[2 * room + 1];
    }

    public static Borrower none() {
        return new Borrower(List.of());
    }

    /**
     * Reads every file that it may borrow from, and throws unless they are sound.
     *
     * @param folder the new point's
     * @param previous the last point's file of the same range
     * @param oldest no point below this timestamp lends
     */
    public static Borrower after(
            Errand.Read previous, long oldest, Archive folder, Function<String, Archive> archives, Tally tally)
            throws IOException {
        Borrower borrower = new Borrower(chosen(offers(previous, Loans.folderOf(previous, folder, archives)), oldest));
        for (int i = 0; i < borrower.lenders.size(); i++) {
            tally.add(0, 0);
            borrower.learn(i, Loans.folderOf(borrower.lenders.get(i).file, folder, archives));
        }
        return borrower;
    }

    /** All that the file has, the oldest first. Its own are left out if they are a small share of what must be read. */
    private static List<Lender> offers(Errand.Read previous, Archive folder) throws IOException {
        Tally keys = new Tally();
        Tally own = new Tally();
        List<Lender> offers = new ArrayList<>();
        for (NoticeLoan loan : PartReader.check(folder, previous, keys, notice -> own.add(1, notice.size()))) {
            offers.add(new Lender(loan.getLender(), loan.getCount(), Loans.taken(loan)));
        }
        if (keys.state().getBytes() <= 2 * own.state().getBytes()) {
            int count = (int) Math.min(own.state().getKeys(), MOST_NOTICES);
            BitSet all = new BitSet();
            all.set(0, count);
            offers.add(new Lender(previous, count, all));
        }
        return offers;
    }

    /**
     * Each is larger than all later ones together, so they are few, and a notice is spelled out again only as its list
     * doubles. One of which half is done is given up too.
     */
    private static List<Lender> chosen(List<Lender> offers, long oldest) {
        List<Lender> chosen = new ArrayList<>();
        long later = 0;
        for (Lender offer : offers.reversed()) {
            int pending = offer.offered.cardinality();
            if (pending <= later) {
                chosen.clear();
            } else if (pending >= LEAST_NOTICES
                    && 2L * pending >= offer.count
                    && offer.file.getLabel().getTimestamp() >= oldest) {
                chosen.addFirst(offer);
            }
            later += pending;
        }
        return chosen;
    }

    private void learn(int owner, Archive folder) throws IOException {
        Lender lender = lenders.get(owner);
        int[] place = {0};
        var _ = PartReader.check(folder, lender.file, new Tally(), notice -> {
            if (lender.offered.get(place[0]) && size < highs.length) {
                ByteBuffer hash = hashOf(notice);
                highs[size] = hash.getLong(0);
                lows[size] = hash.getLong(Long.BYTES);
                owners[size] = (byte) owner;
                places[size] = place[0];
                slots[slotOf(hash)] = ++size;
            }
            place[0]++;
        });
    }

    /** Returns false if the file must spell it out. */
    public boolean borrow(ByteString notice) {
        int index = size == 0 ? -1 : slots[slotOf(hashOf(notice))] - 1;
        if (index >= 0) {
            lenders.get(owners[index]).taken.set(places[index]);
        }
        return index >= 0;
    }

    /** What has been borrowed, the oldest lender first. */
    public List<NoticeLoan> loans() {
        return lenders.stream()
                .filter(lender -> !lender.taken.isEmpty())
                .map(lender -> Loans.of(lender.file, lender.count, lender.taken))
                .toList();
    }

    private ByteBuffer hashOf(ByteString notice) {
        digest.update(notice.asReadOnlyByteBuffer());
        return ByteBuffer.wrap(digest.digest());
    }

    /** The one that has it, or the free one where it belongs. */
    private int slotOf(ByteBuffer hash) {
        long high = hash.getLong(0);
        long low = hash.getLong(Long.BYTES);
        int slot = Math.floorMod(low, slots.length);
        while (slots[slot] != 0 && (highs[slots[slot] - 1] != high || lows[slots[slot] - 1] != low)) {
            slot = (slot + 1) % slots.length;
        }
        return slot;
    }
}
