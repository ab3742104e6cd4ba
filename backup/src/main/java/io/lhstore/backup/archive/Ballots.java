package io.lhstore.backup.archive;

import java.io.IOException;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Lets the rivals for a name agree on whose bytes it gets, by plain uploads and listings. Each then uploads the same
 * bytes, so it does not matter who dies, who is late, or whether the server heeds a condition.
 *
 * <p>A rival writes a ballot for a candidate in a round, and then lists. It follows the leading ballot, and goes on to the
 * next round if that still leads. A candidate has won when it is alone in the last two rounds: whoever still votes for
 * another in the first of those will see the second, and follow it. See journal/bugs/s3-ignored-condition.md.
 */
final class Ballots {
    /** A listing has all that was written before it began. */
    interface Place {
        Set<String> list(String prefix) throws IOException;

        byte[] read(String name) throws IOException;

        void write(String name, byte[] content) throws IOException;
    }

    private record Ballot(int round, long candidate) {}

    private static final Comparator<Ballot> ORDER =
            Comparator.comparingInt(Ballot::round).thenComparingLong(Ballot::candidate);

    /** They end as temporary files do, so a folder that they are copied to treats them as such. */
    private static final Pattern FILE =
            Pattern.compile("(.+)\\.claim-(\\d{1,9})-(\\p{XDigit}{16})" + Pattern.quote(Durable.PARTIAL));

    private final Place place;
    private final String name;

    Ballots(Place place, String name) {
        this.place = place;
        this.name = name;
    }

    static boolean isBallot(String file) {
        return FILE.matcher(file).matches();
    }

    /** Returns the winner. Each candidate must have a number of its own. */
    long elect(long candidate, byte[] content) throws IOException {
        Ballot own = new Ballot(1, candidate);
        place.write(fileOf(own), content);
        while (true) {
            NavigableSet<Ballot> cast = list();
            cast.add(own);
            if (!cast.last().equals(own)) {
                // A listing is no snapshot, so only the next one shows all that came before this ballot.
                own = cast.last();
            } else if (hasWon(own, cast)) {
                return own.candidate;
            } else {
                own = new Ballot(own.round + 1, own.candidate);
                place.write(fileOf(own), new byte[0]);
            }
        }
    }

    /** A candidate's first ballot has its bytes. */
    byte[] contentOf(long candidate) throws IOException {
        return place.read(fileOf(new Ballot(1, candidate)));
    }

    private static boolean hasWon(Ballot own, Set<Ballot> cast) {
        return own.round > 1
                && cast.stream().noneMatch(other -> other.round >= own.round - 1 && other.candidate != own.candidate);
    }

    private NavigableSet<Ballot> list() throws IOException {
        NavigableSet<Ballot> cast = new TreeSet<>(ORDER);
        for (String file : place.list(name)) {
            Matcher parts = FILE.matcher(file);
            if (parts.matches() && parts.group(1).equals(name)) {
                cast.add(new Ballot(Integer.parseInt(parts.group(2)), HexFormat.fromHexDigitsToLong(parts.group(3))));
            }
        }
        return cast;
    }

    private String fileOf(Ballot ballot) {
        return name + ".claim-" + ballot.round + "-" + HexFormat.of().toHexDigits(ballot.candidate) + Durable.PARTIAL;
    }
}
