package io.lhstore.backup.format;

import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Archive;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.NoticeLoan;
import java.io.IOException;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.NullMarked;

/**
 * Makes and reads the references by which a restore point's file has notices that an earlier point's file, the
 * <i>lender</i>, spells out. A loan is of the lender's own notices, and never of those that it has borrowed.
 */
@NullMarked
public final class Loans {
    private Loans() {}

    /** @param taken by their places among the lender's {@code count} notices */
    static NoticeLoan of(Errand.Read lender, int count, BitSet taken) {
        NoticeLoan.Builder loan = NoticeLoan.newBuilder().setLender(lender).setCount(count);
        for (int end = 0, first; (first = taken.nextSetBit(end)) >= 0; ) {
            loan.addRuns(first - end);
            end = taken.nextClearBit(first);
            loan.addRuns(end - first);
        }
        return loan.build();
    }

    static BitSet taken(NoticeLoan loan) {
        BitSet taken = new BitSet();
        for (int i = 0, at = 0; i < loan.getRunsCount(); at += loan.getRuns(i++)) {
            taken.set(at, at + loan.getRuns(i), i % 2 == 1);
        }
        return taken;
    }

    static long count(List<NoticeLoan> loans) {
        return loans.stream().mapToLong(loan -> taken(loan).cardinality()).sum();
    }

    /** Gives the borrowed notices, none of them from damaged bytes. */
    static void read(Archive lenders, NoticeLoan loan, Tally tally, Consumer<ByteString> notices) throws IOException {
        BitSet taken = taken(loan);
        int[] place = {0};
        try (PartReader file = PartReader.verified(lenders, loan.getLender(), tally, notice -> {
            if (taken.get(place[0]++)) {
                notices.accept(notice);
            }
        })) {
            while (file.next() != null) {
                // The notices come after the keys.
            }
        }
    }

    /** {@link PartReader#check}, of the file's lenders too. */
    public static void check(Archive folder, Errand.Read read, Function<String, Archive> places, Tally tally)
            throws IOException {
        for (NoticeLoan loan : PartReader.check(folder, read, tally, _ -> {})) {
            read(folderOf(loan.getLender(), folder, places), loan, tally, _ -> {});
        }
    }

    /** The folder of another point of the same continuous backup. */
    static Archive folderOf(Errand.Read file, Archive beside, Function<String, Archive> places) throws IOException {
        if (!file.getFile().matches(PartFile.ANY_NAME)) {
            throw new DamagedBackupException(beside + " refers to a file that is no backup's part");
        }
        String url = beside.url();
        return places.apply(url.substring(0, url.lastIndexOf('/') + 1)
                + HexFormat.of().toHexDigits(file.getLabel().getBackup()));
    }
}
