package io.lhstore.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Element;

/** What follows from one page alone. */
final class Page {
    /** A URL is a row, and a part of a column. Both have room for this many characters of any kind. */
    private static final int LONGEST_URL = 2000;

    private static final int LONGEST_ANCHOR = 200;

    /** A page's links fit one value, and one transaction can replace them all. That is about 30,000 short ones. */
    private static final int LINKS_BYTES = 7_000_000;

    /** What a link counts beyond its two URLs and its anchor. */
    private static final int BYTES_PER_LINK = 150;

    private Page() {}

    static String hash(byte[] html) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(html));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every Java has SHA-256", e);
        }
    }

    /** The text of the first link to each other page, as far as they fit. The parser finds the page's encoding by itself. */
    static Map<String, String> links(String url, byte[] html) {
        Map<String, String> links = new TreeMap<>();
        Set<String> seen = new HashSet<>();
        long room = LINKS_BYTES;
        try {
            for (Element link :
                    Jsoup.parse(new ByteArrayInputStream(html), null, url).getElementsByTag("a")) {
                // To resolve a URL costs more than to parse it, and most links repeat an earlier one.
                String href = withoutFragment(link.attr("href"));
                String target = !href.isEmpty() && seen.add(href) ? whole(withoutFragment(link.absUrl("href"))) : "";
                if (target.startsWith("http") && target.length() <= LONGEST_URL && !target.equals(url)) {
                    String anchor = shortened(whole(link.text()));
                    room -= links.containsKey(target)
                            ? 0
                            : BYTES_PER_LINK + (url + target + anchor).getBytes(UTF_8).length;
                    if (room < 0) {
                        break;
                    }
                    links.putIfAbsent(target, anchor);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return links;
    }

    /** One link a line. The parser has taken tabs and line breaks out of URLs, and these are the last in anchors. */
    static String format(Map<String, String> links) {
        return links.entrySet().stream()
                .map(link -> link.getKey() + "\t" + link.getValue())
                .collect(Collectors.joining("\n"));
    }

    static Map<String, String> parse(String formatted) {
        Map<String, String> links = new TreeMap<>();
        formatted.lines().map(line -> line.split("\t", 2)).forEach(link -> links.put(link[0], link[1]));
        return links;
    }

    /** An entity may stand for half of a surrogate pair, which no key can hold. */
    private static String whole(String text) {
        return new String(text.getBytes(UTF_8), UTF_8);
    }

    private static String withoutFragment(String url) {
        int fragment = url.indexOf('#');
        return fragment < 0 ? url : url.substring(0, fragment);
    }

    private static String shortened(String anchor) {
        String line = anchor.replace('\n', ' ').replace('\r', ' ');
        return line.codePointCount(0, line.length()) <= LONGEST_ANCHOR
                ? line
                : line.substring(0, line.offsetByCodePoints(0, LONGEST_ANCHOR));
    }
}
