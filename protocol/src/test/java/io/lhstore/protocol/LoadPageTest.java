package io.lhstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.request.Validation;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadPageTest {
    private final List<Response.Entry> entries = IntStream.range(0, 3)
            .mapToObj(column -> Response.Entry.newBuilder()
                    .setKey(Keys.encode(new byte[] {'r'}, new byte[] {(byte) column}))
                    .setValue(ByteString.copyFrom(new byte[200]))
                    .build())
            .toList();

    @Test
    void aPageIsCutBeforeAnyKey() {
        for (int kept = 1; kept <= entries.size(); kept++) {
            ByteString resume = kept < entries.size() ? entries.get(kept).getKey() : ByteString.EMPTY;
            LoadPage page = new LoadPage(page(entries));
            int bytes = page.skipWhile(key -> !key.equals(resume));
            assertThat(page(entries).substring(0, bytes)).isEqualTo(page(entries.subList(0, kept)));
            assertThat(page.key()).isEqualTo(resume);
        }
    }

    @Test
    void aPageThatEndsWithinAnEntryOrIsOutOfOrderIsRefused() {
        ByteString page = page(entries);
        Request.Builder request = LoadPage.request(entries, 1);
        for (int bytes = 0; bytes <= page.size(); bytes++) {
            request.getLoadBuilder().setPage(page.substring(0, bytes));
            boolean whole = bytes > 0 && bytes % (page.size() / entries.size()) == 0;
            assertThat(Validation.load(request) == null).isEqualTo(whole);
        }
        assertThat(Validation.load(LoadPage.request(List.of(entries.get(1), entries.get(0)), 1)))
                .contains("out of order");
    }

    @Test
    void onlyAPageWithoutNoticesIsDividedByBucket() {
        List<Response.Entry> rows = IntStream.range(0, 200)
                .mapToObj(row -> Keys.encode(new byte[] {(byte) row}, new byte[0]))
                .sorted(Keys.ORDER)
                .map(key -> entries.get(0).toBuilder().setKey(key).build())
                .toList();
        List<List<Response.Entry>> pages = LoadPage.byBucket(rows, 5);
        assertThat(pages.stream().flatMap(List::stream)).containsExactlyElementsOf(rows);
        assertThat(pages.stream()
                        .flatMap(page -> page.stream()
                                .map(entry -> Lh.address(Keys.hash(entry.getKey()), 5))
                                .distinct()))
                .containsExactly(0, 4, 2, 1, 3);
        assertThat(pages).hasSize(5);

        ByteString notice = Notices.notice("o", rows.get(199).getKey());
        List<Response.Entry> noticed =
                List.of(rows.get(0), Response.Entry.newBuilder().setKey(notice).build());
        assertThat(LoadPage.byBucket(noticed, 5)).containsExactly(noticed);
    }

    private static ByteString page(List<Response.Entry> entries) {
        return LoadPage.request(entries, 1).getLoad().getPage();
    }
}
