package io.lhstore.backup.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Rivals take turns as a seed says. To take one more step, a rival is run again from the start on the answers that it has had. */
class BallotsTest {
    private static final class Paused extends IOException {
        private static final long serialVersionUID = 1;

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }

    private static final class Rival implements Ballots.Place {
        private final Map<String, byte[]> files;
        private final Random random;
        private final long candidate;
        private final List<Set<String>> answers = new ArrayList<>();

        /** What there was when the listing in progress began. */
        private Set<String> listed;

        private int requests;

        Rival(Map<String, byte[]> files, Random random, long candidate) {
            this.files = files;
            this.random = random;
            this.candidate = candidate;
        }

        /** The winner's byte, or null while it is unknown. */
        Byte step() throws IOException {
            requests = 0;
            Ballots ballots = new Ballots(this, "plan");
            try {
                return ballots.contentOf(ballots.elect(candidate, new byte[] {(byte) candidate}))[0];
            } catch (Paused e) {
                return null;
            }
        }

        /** It takes two steps, and has only some of what is written between them. */
        @Override
        public Set<String> list(String prefix) throws Paused {
            if (requests < answers.size()) {
                return answers.get(requests++);
            } else if (listed == null) {
                listed = new TreeSet<>(files.keySet());
            } else {
                files.keySet().stream().filter(_ -> random.nextBoolean()).forEach(listed::add);
                answers.add(listed);
                listed = null;
            }
            throw new Paused();
        }

        @Override
        public byte[] read(String name) {
            return files.get(name);
        }

        @Override
        public void write(String name, byte[] content) throws Paused {
            if (requests++ == answers.size()) {
                files.put(name, content);
                answers.add(Set.of());
                throw new Paused();
            }
        }
    }

    @Test
    void rivalsAgreeInEveryOrder() throws IOException {
        Set<Byte> everWon = new HashSet<>();
        for (int seed = 0; seed < 10_000; seed++) {
            Set<Byte> winners = elect(new Random(seed));
            assertThat(winners).as("the winners of seed %d", seed).hasSize(1);
            everWon.addAll(winners);
        }
        assertThat(everWon).hasSize(3);
    }

    private static Set<Byte> elect(Random random) throws IOException {
        Map<String, byte[]> files = new TreeMap<>();
        List<Rival> rivals = new ArrayList<>();
        for (int candidate = 0; candidate < 3; candidate++) {
            rivals.add(new Rival(files, random, candidate));
        }
        Set<Byte> winners = new HashSet<>();
        for (int turn = 0; !rivals.isEmpty(); turn++) {
            assertThat(turn).isLessThan(200);
            Rival rival = rivals.get(random.nextInt(rivals.size()));
            Byte winner = null;
            for (int steps = 1 + random.nextInt(6); steps > 0 && winner == null; steps--) {
                winner = rival.step();
            }
            if (winner != null) {
                winners.add(winner);
                rivals.remove(rival);
            }
        }
        return winners;
    }
}
