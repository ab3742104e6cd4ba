package io.lhstore.core.observe;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.io.Rows;
import io.lhstore.core.oracle.OracleWatch;
import io.lhstore.core.replica.Tenure;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Range;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the additions that a combiner was not notified of, for one tenure. Its notifications go when its observer is
 * dropped, and its queues stay. A notice with no column is for a whole queue.
 */
final class QueueSearch {

    private final Bucket bucket;
    private final Tenure tenure;
    private final OracleWatch oracle;
    private final Consumer<BucketCommand> propose;

    /** Of the definitions for which this tenure has searched. */
    private long version;

    QueueSearch(Bucket bucket, Tenure tenure, OracleWatch oracle, Consumer<BucketCommand> propose) {
        this.bucket = bucket;
        this.tenure = tenure;
        this.oracle = oracle;
        this.propose = propose;
    }

    /** The observers that it has yet to be done for. */
    List<String> due() {
        return bucket.availability().isClosed() || bucket.availability().isSettling()
                ? List.of()
                : bucket.pending().unsearched();
    }

    void tick() {
        if (version != bucket.pending().observers().getVersion() && !due().isEmpty()) {
            version = bucket.pending().observers().getVersion();
            due().forEach(this::search);
        }
    }

    /** The definition is applied, so an addition that takes its lock from now on notifies by itself. */
    private void search(String observer) {
        Range range = bucket.range();
        Set<Long> locked = bucket.locks().map(lock -> Keys.position(lock.key())).collect(Collectors.toSet());
        long searchedFor = version;
        Consumer<List<ByteString>> tell = notices -> oracle.fresh(
                tenure,
                timestamp -> propose.accept(new BucketCommand.Queues(observer, searchedFor, timestamp, notices)));
        tenure.afterWritten(() ->
                tenure.context().rows.inBulk(rows -> find(observer, range, locked, rows), tenure.whileLasting(tell)));
    }

    private static List<ByteString> find(String observer, Range range, Set<Long> locked, Rows rows) {
        return IntStream.range(0, CombinerQueues.MOST)
                .mapToObj(queue -> Keys.encode(CombinerQueues.row(observer, queue), new byte[0]))
                .filter(row -> range.contains(Keys.position(row)))
                .filter(row -> locked.contains(Keys.position(row)) || mayHaveKeys(row, rows))
                .map(row -> Notices.notice(observer, row))
                .toList();
    }

    private static boolean mayHaveKeys(ByteString row, Rows rows) {
        Rows.Page first = rows.scan(row, row, Keys.position(row), Long.MAX_VALUE, 1, 1);
        return !first.versions().isEmpty() || first.resume() != null;
    }
}
