package io.lhstore.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Limits;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ManyLinksTest {
    /** To replace a page writes a column and two additions for each old link and each new one, and then the new list. */
    @ParameterizedTest
    @CsvSource({"101000, 0", "5000, 1900"})
    void oneTransactionCanReplaceAllLinksOfAPage(int count, int folderLength) {
        String folder = "http://a/" + "€".repeat(folderLength) + "/";
        byte[] html = IntStream.range(0, count)
                .mapToObj(i -> "<a href=" + i + "></a>")
                .collect(Collectors.joining())
                .getBytes(UTF_8);

        Map<String, String> links = Page.links(folder, html);

        long listBytes = Page.format(links).getBytes(UTF_8).length;
        long writtenBytes = 3 * listBytes + links.size() * (folder.getBytes(UTF_8).length + 100L);
        assertThat(links).containsKeys(folder + 0, folder + 500);
        assertThat(listBytes).isLessThan(Limits.VALUE_BYTES);
        assertThat(2 * writtenBytes + listBytes).isLessThan(Limits.TRANSACTION_BYTES);
        assertThat(2 * links.size()).isLessThan(Limits.TRANSACTION_KEYS * 9 / 10);
    }
}
