// Compares storage.lookup with RocksDB's Get, and filtered listings with unfiltered ones, beside writes, clears, flushes and compactions.
// Usage: java -cp 'build/current/*' LookupRace.java NEW_FOLDER SECONDS MEMORY_MIB LONGEST_PADDING
import io.lhstore.protocol.*;
import io.lhstore.protocol.Range;
import io.lhstore.storage.lookup.*;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.record.*;
import io.lhstore.storage.rocks.*;
import org.rocksdb.*;

final Map<String, LongAdder> counts = new ConcurrentSkipListMap<>();
final List<FlatKey> keys = new ArrayList<>();
final List<Thread> threads = new ArrayList<>();
volatile long stamp;
long end;

record Written(List<FlatKey> keys) implements Unflushed.Keys {
    public int count() { return keys.size(); }
    public void forEachHash(IntConsumer action) { keys.forEach(key -> action.accept((int) (key.hash >>> 32))); }
}

interface Step { void run(ThreadLocalRandom random) throws Exception; }

void count(String what) { counts.computeIfAbsent(what, _ -> new LongAdder()).increment(); }

void repeat(Step step) {
    threads.add(Thread.ofPlatform().start(() -> {
        try {
            while (System.nanoTime() < end) step.run(ThreadLocalRandom.current());
        } catch (Throwable e) {
            count("THROWN");
            e.printStackTrace();
        }
    }));
}

List<ByteBuffer> list(Database database, FlatKey from, Snapshot snapshot, boolean filtered) throws Exception {
    List<ByteBuffer> found = new ArrayList<>();
    try (View view = View.until(Database.after(from.position), View.NEWEST, snapshot);
            RocksIterator at = database.rocks.newIterator(filtered ? view.forRows() : view.options)) {
        for (at.seek(from.bytes); Database.hasEntry(at) && found.size() < 20; at.next()) found.add(ByteBuffer.wrap(at.value()));
    }
    return found;
}

void main(String[] args) throws Exception {
    Path folder = Files.createDirectory(Path.of(args[0]));
    Database database = new Database(folder.resolve("rows"), Long.parseLong(args[2]) << 20, new Disk(folder), true);
    Random shapes = new Random(1);
    for (int row = 0; keys.size() < 150_000; row++) {
        int columns = row % 5000 == 0 ? 5000 : row % 200 == 0 ? 150 : 1 + shapes.nextInt(3);
        String padding = "x".repeat(row % 1400 == 200 || row % 97 == 1 ? shapes.nextInt(Integer.parseInt(args[3])) : 0);
        for (int i = 0; i < columns; i++) keys.add(new FlatKey(Keys.encode(("r" + row).getBytes(), (padding + i).getBytes())));
    }
    // Odd while the key is being changed.
    AtomicIntegerArray changes = new AtomicIntegerArray(keys.size());
    end = System.nanoTime() + Long.parseLong(args[1]) * 1_000_000_000;
    repeat(random -> {
        try (WriteBatch batch = new WriteBatch()) {
            List<Range> ranges = random.nextInt(400) == 0 ? List.of(Range.of(random.nextInt(64), 6)) : List.of();
            Set<Integer> touched = new HashSet<>();
            for (Range range : ranges) {
                batch.deleteRange(Stored.stamped(Database.startOf(range), ++stamp), Stored.stamped(Database.after(range.last()), stamp));
                IntStream.range(0, keys.size()).filter(i -> range.contains(keys.get(i).position)).forEach(touched::add);
                count("clears");
            }
            List<FlatKey> written = new ArrayList<>();
            for (int left = random.nextInt(600); left > 0; left--) {
                int i = random.nextInt(random.nextInt(8) == 0 ? 5 : keys.size());
                byte[] value = new byte[8 + random.nextInt(200)];
                random.nextBytes(value);
                byte[] key = Stored.stamped(keys.get(i).bytes, ++stamp);
                if (random.nextInt(6) == 0) batch.delete(key); else batch.put(key, value);
                touched.add(i);
                written.add(keys.get(i));
            }
            touched.forEach(changes::incrementAndGet);
            // -Dplant=true leaves the keys unnamed, which must give wrong answers.
            database.write(batch, written.stream().mapToInt(key -> key.bytes.length + 8).max().orElse(0),
                    new Written(Boolean.getBoolean("plant") ? List.of() : written), ranges);
            touched.forEach(changes::incrementAndGet);
            Thread.sleep(3);
        }
    });
    repeat(random -> {
        Thread.sleep(random.nextInt(random.nextInt(5) == 0 ? 1500 : 100));
        database.flush();
        count("flushes");
    });
    View newest = new View(View.NEWEST, null);
    for (int reader = 0; reader < 3; reader++) repeat(random -> {
        int[] some = random.ints(32, 0, random.nextInt(20) == 0 ? 50 : keys.size()).toArray();
        List<Places> places = Arrays.stream(some).mapToObj(i -> database.lookups.willFind(keys.get(i))).toList();
        for (int n = 0; n < some.length; n++) {
            FlatKey key = keys.get(some[n]);
            int before = changes.get(some[n]);
            byte[] own = database.lookups.find(key, n % 2 == 0 ? places.get(n) : null);
            byte[] theirs = own == null ? null : database.rocks.get(newest.options, key.bytes);
            count(own == null ? "declined" : before % 2 == 1 || before != changes.get(some[n]) ? "raced"
                    : Arrays.equals(own, theirs == null ? new byte[0] : theirs) ? "same" : "WRONG");
        }
        Snapshot snapshot = database.rocks.getSnapshot();
        for (int n = 0; n < 3; n++) {
            FlatKey from = keys.get(some[n]);
            count(list(database, from, snapshot, true).equals(list(database, from, snapshot, false)) ? "same listing" : "WRONG LISTING");
        }
        database.rocks.releaseSnapshot(snapshot);
    });
    for (Thread thread : threads) thread.join();
    IO.println(counts + " " + database.metrics());
    database.close(() -> {});
}
