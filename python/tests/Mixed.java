import static java.nio.charset.StandardCharsets.UTF_8;

import module java.base;
import io.lhstore.checker.Attempt;
import io.lhstore.checker.History;
import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.ConflictException;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.UnavailableException;

/**
 * The Java half of test_mixed.py: "work ADDRESSES LOG" until its input closes, and "check LOG...". A log's line has the
 * machine's monotonic time, an attempt's name, and one call of the history checker.
 */
final class Mixed {
    private static final AtomicLong NAMES = new AtomicLong();
    private static volatile boolean stopped;

    public static void main(String[] args) throws Exception {
        if (args[0].equals("check")) {
            check(List.of(args).subList(1, args.length));
            return;
        }
        try (Store store = Store.connect(args[1]);
                PrintStream log = new PrintStream(args[2]);
                ExecutorService pool = Executors.newFixedThreadPool(4)) {
            Callable<Void> work = () -> {
                while (!stopped) {
                    new Update(log).run(store);
                }
                return null;
            };
            var workers = Stream.generate(() -> pool.submit(work)).limit(4).toList();
            System.in.readAllBytes();
            stopped = true;
            for (Future<Void> worker : workers) {
                worker.get();
            }
        }
    }

    private static final class Update {
        private final PrintStream log;
        private String name;
        private Transaction last;
        /** A rerun asks for its start before its function is called, but after the one before has returned. */
        private long begun = System.nanoTime();

        Update(PrintStream log) {
            this.log = log;
        }

        void run(Store store) {
            long commit;
            try {
                store.transact(this::attempt);
                commit = last.commitTimestamp();
            } catch (CommitUnknownException e) {
                var outcome = store.outcome(e.handle());
                commit = outcome.committed() ? outcome.commitTimestamp() : 0;
            } catch (UnavailableException | ConflictException e) {
                commit = 0;
            }
            log(commit == 0 ? "aborted" : "committed " + commit);
        }

        private Void attempt(Transaction tx) {
            if (name != null) {
                log("aborted");
            }
            name = "java-" + NAMES.incrementAndGet();
            last = tx;
            log.println(begun + " " + name + " begin");
            log("started " + tx.timestamp());
            Random random = ThreadLocalRandom.current();
            for (int i = random.nextInt(3); i >= 0; i--) {
                String row = "r" + random.nextInt(40);
                String column = "k" + random.nextInt(3);
                Key key = Key.of(row, column);
                log("read " + row + "/" + column + " " + tx.get(key).map(Mixed::digest).orElse("-"));
                byte[] value = (name + " ").repeat(random.nextBoolean() ? 1 : 500).getBytes(UTF_8);
                tx.put(key, value);
                log("write " + row + "/" + column + " " + digest(value));
            }
            log("committing");
            begun = System.nanoTime();
            return null;
        }

        private void log(String event) {
            log.println(System.nanoTime() + " " + name + " " + event);
        }
    }

    private static String digest(byte[] value) {
        CRC32 checksum = new CRC32();
        checksum.update(value);
        return value.length + ":" + checksum.getValue();
    }

    private static void check(List<String> logs) throws IOException {
        List<String[]> events = new ArrayList<>();
        for (String log : logs) {
            Files.readAllLines(Path.of(log)).forEach(line -> events.add(line.split(" ")));
        }
        events.sort(Comparator.comparingLong(words -> Long.parseLong(words[0])));
        History history = new History();
        Map<String, Attempt> attempts = new HashMap<>();
        for (String[] words : events) {
            Attempt attempt = attempts.computeIfAbsent(words[1], history::begin);
            switch (words[2]) {
                case "begin" -> {}
                case "started" -> attempt.started(Long.parseLong(words[3]));
                case "read" -> attempt.read(words[3], words[4].equals("-") ? null : words[4]);
                case "write" -> attempt.write(words[3], words[4].equals("-") ? null : words[4]);
                case "listed" -> attempt.listed(words[3], entries(words));
                case "scanned" -> attempt.scanned(entries(words));
                case "committing" -> attempt.committing();
                case "committed" -> attempt.committed(Long.parseLong(words[3]));
                case "aborted" -> attempt.aborted();
                default -> throw new IllegalArgumentException(String.join(" ", words));
            }
        }
        var violations = history.finish();
        violations.forEach(System.out::println);
        System.out.println(violations.size() + " violations in " + history.readsChecked() + " reads");
        System.exit(violations.isEmpty() ? 0 : 1);
    }

    private static List<Map.Entry<String, String>> entries(String[] words) {
        return IntStream.iterate(4, i -> i < words.length, i -> i + 2)
                .mapToObj(i -> Map.entry(words[i], words[i + 1]))
                .toList();
    }
}
