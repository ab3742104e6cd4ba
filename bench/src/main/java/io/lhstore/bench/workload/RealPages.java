package io.lhstore.bench.workload;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Generated pages that match the means of a sample of 3,143 real ones: 212 KB, which LZ4 makes into 53 and zstd into 33,
 * with 103 links of 163 bytes. The spreads around those means are guesses. See journal/real-pages.md.
 */
final class RealPages {
    static final int MEAN_BYTES = 212_000;

    /** With the two URLs of its key, a link has 163 bytes. */
    static final int LINK_BYTES = 24;

    private static final int MEAN_LINKS = 103;
    private static final int SITE_PAGES = 256;
    private static final int FOREIGN_LINK_ONE_IN = 5;
    private static final double SIZE_SIGMA = 0.9;
    private static final int LEAST_BYTES = 1000;
    private static final int MOST_BYTES = 4 << 20;

    /** These three were fitted to the two ratios of compression. */
    private static final double MEAN_WORD = 7;

    private static final double MEAN_REPEAT = 71;
    private static final int FARTHEST_REPEAT = 135 << 10;

    private static final String LETTERS =
            "eeeeeeetttttaaaaooooiiiinnnnssssrrrhhlllddcccuumfpgwybvk       <<>>//\"\"==--._:;0123";

    /** A page is a piece of this, so that making one costs the generator only a copy. */
    private static final byte[] TEXT = text(4 * MOST_BYTES);

    private RealPages() {}

    /** Log-normal. */
    static int drawSize(SplittableRandom random) {
        double factor = Math.exp(SIZE_SIGMA * random.nextGaussian() - SIZE_SIGMA * SIZE_SIGMA / 2);
        return Math.clamp((long) (MEAN_BYTES * factor), LEAST_BYTES, MOST_BYTES);
    }

    static void fill(ByteBuffer body, SplittableRandom random) {
        body.putLong(random.nextLong()).put(TEXT, random.nextInt(TEXT.length - MOST_BYTES), body.remaining());
    }

    /** The same at every visit. Most are of the page's own site, and some of those are not loaded. */
    static LongStream targets(long page, int pages) {
        var random = new SplittableRandom(page);
        long site = page - page % SITE_PAGES;
        return LongStream.rangeClosed(1, random.nextInt(1, 2 * MEAN_LINKS))
                .map(link ->
                        link % FOREIGN_LINK_ONE_IN == 0 ? random.nextInt(pages) : site + (page + link) % SITE_PAGES)
                .distinct();
    }

    static String url(String dataset, long page) {
        StringBuilder url = new StringBuilder(80).append("https://");
        letters(url, page / SITE_PAGES, 10).append('.').append(dataset).append('/');
        return letters(url, ~page, 32).append('/').append(page).toString();
    }

    private static StringBuilder letters(StringBuilder to, long seed, int count) {
        var random = new SplittableRandom(seed);
        for (int i = 0; i < count; i++) {
            to.append((char) random.nextInt('a', 'z' + 1));
        }
        return to;
    }

    /** New words, each followed by a repeat of earlier text, the nearer the likelier. */
    private static byte[] text(int size) {
        var random = new SplittableRandom(1);
        byte[] text = new byte[size];
        for (int at = 0; at < size; ) {
            for (int end = endOfRun(at, MEAN_WORD, size, random); at < end; at++) {
                text[at] = (byte) LETTERS.charAt(random.nextInt(LETTERS.length()));
            }
            int distance = Math.min(at, (int) (64 * Math.pow(FARTHEST_REPEAT / 64.0, random.nextDouble())));
            for (int end = endOfRun(at, MEAN_REPEAT, size, random); at < end; at++) {
                text[at] = text[at - distance];
            }
        }
        return text;
    }

    private static int endOfRun(int from, double mean, int size, SplittableRandom random) {
        return Math.min(size, from + 1 + (int) (mean * random.nextExponential()));
    }
}
