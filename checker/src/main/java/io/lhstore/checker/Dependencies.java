package io.lhstore.checker;

import io.lhstore.checker.Violation.Promise;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The serializable transactions that are known to have committed. Each must come after those whose writes it saw or
 * replaced, and before those whose writes it missed, and that order must have no cycle. Besides, nobody at all may have
 * changed what a writer read before it committed.
 */
final class Dependencies {
    /** One that wrote nothing has no fate. */
    private static final class Node {
        final Attempt attempt;
        final @Nullable Fate fate;
        final Supplier<Set<String>> read;
        final Set<String> written;
        /** Those that must come before it, each with the reason. */
        final Map<Node, String> earlier = new LinkedHashMap<>();

        final List<Node> later = new ArrayList<>();

        Node(Attempt attempt, @Nullable Fate fate, Supplier<Set<String>> read, Set<String> written) {
            this.attempt = attempt;
            this.fate = fate;
            this.read = read;
            this.written = written;
        }

        void precede(Node other, String reason) {
            if (other != this && other.earlier.putIfAbsent(this, reason) == null) {
                later.add(other);
            }
        }
    }

    private final History history;
    private final List<Node> nodes = new ArrayList<>();
    private boolean reported;

    Dependencies(History history) {
        this.history = history;
    }

    /** @param read asked late, since a listing has also read the keys that are added to it afterwards */
    void add(Attempt attempt, @Nullable Fate fate, Supplier<Set<String>> read, Set<String> written) {
        nodes.add(new Node(attempt, fate, read, written));
    }

    void forgetBelow(long horizon) {
        nodes.removeIf(node -> node.attempt.start() < horizon);
    }

    void check() {
        List<Node> committed = nodes.stream()
                .filter(node -> node.fate == null || node.fate.committed())
                .toList();
        link(committed);
        String cycle = cycleAmong(committed);
        String evidence = cycle != null
                ? cycle
                : committed.stream()
                        .map(this::changedRead)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
        if (evidence != null && !reported) {
            reported = true;
            history.report(new Violation(Promise.P3, evidence));
        }
    }

    private void link(List<Node> committed) {
        Map<String, NavigableMap<Long, Node>> writers = new HashMap<>();
        for (Node node : committed) {
            node.earlier.clear();
            node.later.clear();
            node.written.forEach(
                    key -> writers.computeIfAbsent(key, _ -> new TreeMap<>()).put(node.attempt.start(), node));
        }
        for (Node node : committed) {
            for (String key : node.written) {
                Map.Entry<Long, Node> next =
                        Objects.requireNonNull(writers.get(key)).higherEntry(node.attempt.start());
                if (next != null) {
                    node.precede(next.getValue(), "replaced " + key + " of");
                }
            }
            for (String key : node.read.get()) {
                linkReader(node, key, writers.getOrDefault(key, Collections.emptyNavigableMap()));
            }
        }
    }

    /** A key's writers are linked in a chain, so the nearest on each side will do. */
    private static void linkReader(Node reader, String key, NavigableMap<Long, Node> writers) {
        long snapshot = reader.attempt.start();
        long beyond = Objects.requireNonNullElse(writers.higherKey(snapshot), snapshot);
        for (Node writer : writers.headMap(beyond, true).reversed().values()) {
            Fate fate = Objects.requireNonNull(writer.fate);
            if (fate.mustBeVisibleAt(snapshot)) {
                writer.precede(reader, "saw " + key + " of");
                return;
            } else if (!fate.mayBeVisibleAt(snapshot)) {
                reader.precede(writer, "wrote " + key + " unseen by");
            }
        }
    }

    /** Takes away those that can go first. Each one that is left then follows another that is left. */
    private static @Nullable String cycleAmong(List<Node> committed) {
        Deque<Node> free = new ArrayDeque<>(
                committed.stream().filter(node -> node.earlier.isEmpty()).toList());
        for (Node first = free.poll(); first != null; first = free.poll()) {
            for (Node next : first.later) {
                next.earlier.remove(first);
                if (next.earlier.isEmpty()) {
                    free.add(next);
                }
            }
        }
        Node at = committed.stream()
                .filter(node -> !node.earlier.isEmpty())
                .findFirst()
                .orElse(null);
        if (at == null) {
            return null;
        }
        Map<Node, Integer> visited = new HashMap<>();
        List<String> steps = new ArrayList<>();
        while (visited.putIfAbsent(at, steps.size()) == null) {
            Map.Entry<Node, String> step = at.earlier.entrySet().iterator().next();
            steps.add(at.attempt + " " + step.getValue() + " " + step.getKey().attempt);
            at = step.getKey();
        }
        return "a cycle: " + String.join("; ", steps.subList(visited.getOrDefault(at, 0), steps.size()));
    }

    private @Nullable String changedRead(Node node) {
        Fate fate = node.fate;
        if (fate == null) {
            return null;
        }
        for (String key : node.read.get()) {
            Fate rival = history.versions(key).committedDuring(fate);
            if (rival != null) {
                return fate + " read " + key + ", which " + rival + " changed before it committed";
            }
        }
        return null;
    }
}
