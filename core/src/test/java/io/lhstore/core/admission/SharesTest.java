package io.lhstore.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.settings.Counters;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.request.ClientTag;
import io.lhstore.protocol.wire.Activity;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharesTest {
    private static final ByteString CRAWL = new ClientTag("crawl", "", false).pack();
    private static final ByteString LIGHT = new ClientTag("light", "", false).pack();
    private static final ByteString JOB = new ClientTag("job", "", true).pack();

    private long now;
    private final Shares shares = new Shares(Settings.DEFAULTS, new Counters(), () -> now, _ -> 1);
    private final List<Long> resumed = new ArrayList<>();

    private final class Get extends Claim {
        Get(ByteString client, long start) {
            this(Request.newBuilder().setClient(client).setTimestamp(start).setGet(Request.Get.getDefaultInstance()));
        }

        Get(Request.Builder request) {
            super(request.build());
        }

        @Override
        protected void resume() {
            resumed.add(request().getTimestamp());
        }

        @Override
        public boolean isAnswered() {
            return false;
        }

        @Override
        public void reply(Response.Builder response) {}
    }

    private void read(ByteString client, int keys, long start) {
        for (int i = 0; i < keys; i++) {
            shares.letsIn(new Get(client, start));
        }
    }

    private void turns(int count, long lateMillis, int reads) {
        for (int i = 0; i < count; i++) {
            read(CRAWL, reads, 1);
            read(LIGHT, reads / 10, 1);
            now += 10 + lateMillis;
            shares.tick(10 + lateMillis, 0, lateMillis);
            shares.flush();
        }
    }

    @Test
    void aPauseAndTheLongTurnAfterItRationNobody() {
        turns(50, 0, 500);
        turns(2, 3000, 5000);
        assertThat(shares.rations(CRAWL)).isFalse();
    }

    @Test
    void aNodeThatIsLateWithLittleLoadRationsNobody() {
        turns(200, 60, 100);
        assertThat(shares.rations(CRAWL)).isFalse();
    }

    @Test
    void shortTurnsAmongLongOnesDoNotHideAQueue() {
        for (int i = 0; i < 10; i++) {
            turns(3, 0, 10);
            turns(1, 200, 5000);
        }
        assertThat(shares.rations(CRAWL)).isTrue();
    }

    @Test
    void aVeryLongQueueIsShownAsItIs() {
        turns(50, 200, 5000);
        assertThat(shares.queueMillis()).isBetween(190, 200);
    }

    @Test
    void onlyTheHeavyNameIsRationedAndThatEndsWithinASecond() {
        turns(250, 30, 2000);
        assertThat(shares.rations(CRAWL)).isTrue();
        assertThat(shares.rations(LIGHT)).isFalse();
        turns(100, 0, 500);
        assertThat(shares.rations(CRAWL)).isFalse();
    }

    @Test
    void thoseWhoWaitWhenARationEndsAreAnswered() {
        Request wish = Request.newBuilder().setClient(JOB).build();
        int[] unanswered = {0};
        for (int tick = 0; tick < 3000; tick++) {
            unanswered[0]++;
            shares.ask(wish, 1, 0, 1000, _ -> unanswered[0]--);
            turns(1, 0, tick < 2000 ? 10 : 0);
        }
        assertThat(shares.rations(JOB)).isFalse();
        assertThat(unanswered[0]).isZero();
    }

    @Test
    void workThatNeedsNoPermitLeavesItsNameTheLeastShare() {
        turns(20, 30, 2000);
        Request wish = Request.newBuilder().setClient(CRAWL).build();
        int[] reads = new int[2000];
        for (int tick = 0; tick < reads.length; tick++) {
            for (int poll = 0; poll < 200; poll++) {
                shares.letsIn(new Get(wish.toBuilder().setAskBacklog(wish.getAskBacklog())));
            }
            int slot = tick;
            for (int client = 0; client < 50; client++) {
                shares.ask(wish, 1, 100, 10, count -> reads[slot] += 10 * count);
            }
            shares.flush();
            turns(1, 60, reads[tick]);
        }
        assertThat(Arrays.stream(reads).skip(1500).average().orElseThrow()).isBetween(110.0, 150.0);
    }

    /** A full cluster: more under way add nothing to its work, and lengthen every queue. */
    @Test
    void unequalNodesThatFillEachOthersQueuesGiveAboutAsManyPermits() {
        List<Shares> nodes = List.of(shares, new Shares(Settings.DEFAULTS, new Counters(), () -> now, _ -> 1));
        Request wish = Request.newBuilder()
                .setClient(CRAWL)
                .setAskPermits(Request.AskPermits.newBuilder().setBacklogMillis(3000))
                .build();
        int[][] lately = new int[nodes.size()][40];
        for (int tick = 0; tick < 2000; tick++) {
            now += 10;
            int underWay = Arrays.stream(lately).flatMapToInt(Arrays::stream).sum();
            for (int i = 0; i < nodes.size(); i++) {
                Shares node = nodes.get(i);
                int[] given = lately[i];
                int slot = tick % given.length;
                given[slot] = 0;
                for (int read = 0; read < 240; read++) {
                    node.letsIn(new Get(CRAWL, 1));
                    node.ask(wish, 1, 0, 10, count -> given[slot] += count);
                }
                node.tick(10, 0, tick < 20 ? 40 : underWay / (i == 0 ? 250 : 125));
                node.flush();
            }
        }
        int ofBusier = Arrays.stream(lately[1]).sum();
        assertThat(Arrays.stream(lately[0]).sum()).isBetween(ofBusier + 1, 3 * ofBusier + 1);
    }

    @Test
    void theLineIsBoundedAndKeepsNobodyBeyondItsPatience() {
        turns(20, 30, 2000);
        int wishes = 200_000;
        int[] answers = {0};
        Request request = Request.newBuilder().setClient(CRAWL).build();
        for (int i = 0; i < wishes; i++) {
            shares.ask(request, 1, 0, 100, _ -> answers[0]++);
        }
        assertThat(answers[0]).isBetween(1, wishes - 1000);
        turns(3, 30, 2000);
        assertThat(answers[0]).isEqualTo(wishes);
    }

    @Test
    void batchWorkGoesOldestFirstNeverStopsAndIsFreeOnceOthersEnd() {
        turns(20, 100, 2000);
        read(JOB, 50_000, 8);
        read(JOB, 1000, 7);
        turns(10, 100, 2000);
        assertThat(resumed).hasSizeBetween(200, 999).containsOnly(7L);
        turns(150, 0, 0);
        assertThat(resumed).hasSize(51_000);
        assertThat(shares.letsIn(new Get(JOB, 9))).isTrue();
    }

    @Test
    void namesAreBoundedInNumberAndPrintable() {
        read(ByteString.copyFromUtf8("\0\177\033[2J"), 5, 1);
        for (int name = 0; name < 10_000; name++) {
            read(new ClientTag("n" + name, "", false).pack(), 1, 1);
        }
        turns(1, 0, 0);
        assertThat(shares.describe(10_000))
                .map(Activity.Client::getName)
                .hasSize(Accounts.MOST + 1)
                .startsWith("(others)", "?[2J");
    }
}
