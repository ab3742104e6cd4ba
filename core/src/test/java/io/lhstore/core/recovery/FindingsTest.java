package io.lhstore.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.StrandedTransaction;
import java.util.Collection;
import org.junit.jupiter.api.Test;

/** The list of a cluster that has nodes which know no pages. */
class FindingsTest {
    @Test
    void everyTransactionIsListedInLittleRoomHoweverLongItsKeysAre() {
        Collection<StrandedTransaction> listed = list(1000, 2200);

        assertThat(listed).hasSize(1000).allMatch(each -> each.getPrimary().equals(key(each.getStart(), 0, 20)));
        assertThat(listed.stream()
                        .mapToInt(StrandedTransaction::getSerializedSize)
                        .sum())
                .isBetween(1 << 20, 2 << 20);
    }

    @Test
    void eachGetsOneKeyBeforeAnyGetsMore() {
        assertThat(list(300, 2200))
                .extracting(StrandedTransaction::getLockedCount)
                .containsOnly(1, 2);
    }

    @Test
    void aShortListHasSixteenKeysOfEach() {
        assertThat(list(100, 200))
                .extracting(StrandedTransaction::getLockedCount)
                .containsOnly(16);
    }

    @KnownIssue("the list's bytes")
    void theListFitsAFrameHoweverLongItsPrimariesAre() {
        Findings findings = new Findings();
        for (long start = 1; start <= 4200; start++) {
            findings.add(StrandedTransaction.newBuilder()
                    .setStart(start)
                    .setPrimary(key(start, 0, 8000))
                    .build());
        }

        assertThat(Findings.unpaged(findings.transactions()).stream()
                        .mapToInt(StrandedTransaction::getSerializedSize)
                        .sum())
                .as("the list's bytes")
                .isLessThan(Limits.FRAME_BYTES);
    }

    @KnownIssue("the transactions with no key named")
    void eachHasAKeyNamedHoweverManyThereAre() {
        assertThat(list(1000, 2200).stream()
                        .filter(each -> each.getLockedCount() == 0)
                        .count())
                .as("the transactions with no key named")
                .isZero();
    }

    private static Collection<StrandedTransaction> list(int transactions, int keyBytes) {
        Findings findings = new Findings();
        for (long start = 1; start <= transactions; start++) {
            for (int i = 1; i <= 20; i++) {
                findings.add(StrandedTransaction.newBuilder()
                        .setStart(start)
                        .setPrimary(key(start, 0, 20))
                        .addLocked(key(start, i, keyBytes))
                        .build());
            }
        }
        return Findings.unpaged(findings.transactions());
    }

    private static ByteString key(long start, int number, int bytes) {
        return ByteString.copyFromUtf8(("%" + bytes + "s").formatted(start + "/" + number));
    }
}
