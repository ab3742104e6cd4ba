package io.lhstore.core.oracle;

import io.lhstore.core.time.Clock;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.Ceiling.Mark;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** Which timestamp was the present one at which time of day. It keeps a mark only where the two part or meet. */
final class Timeline {
    static final int MOST = 512;

    /** A time that is known less exactly is not turned into a timestamp. */
    static final long MOST_DOUBT_MILLIS = 1000;

    private static final int PRECISION_MILLIS = 10;
    private static final double MILLI = (double) Timestamps.ofMillis(1);

    private final int most;
    private final int precisionMillis;

    /** Timestamps rise from each to the next. The last is the present, and moves on while its line fits all since. */
    private final List<Mark> marks;

    /** The slopes of the lines that do, in time for each millisecond of timestamps. */
    private double flattest = Double.POSITIVE_INFINITY;

    private double steepest;

    /** The time of day less the monotonic time, which changes when clocks are set. */
    private OptionalLong lastOrigin = OptionalLong.empty();

    private long lastDispute;

    Timeline(List<Mark> inherited) {
        this(inherited, MOST, PRECISION_MILLIS);
    }

    Timeline(List<Mark> inherited, int most, int precisionMillis) {
        this.most = most;
        this.precisionMillis = precisionMillis;
        marks = new ArrayList<>(inherited);
        lastDispute = !marks.isEmpty() && isDisputed(present()) ? present().getDoubtMillis() : 0;
    }

    static boolean isDisputed(Mark mark) {
        return mark.getUnsure() && mark.getDoubtMillis() > MOST_DOUBT_MILLIS;
    }

    /** Fills in how the last leader went on after its last record: until now at the latest, and up to its ceiling. */
    void resume(long ceiling, long nowMillis) {
        if (marks.isEmpty() || isDisputed(present())) {
            return;
        }
        long from = present().getTimestamp();
        long began = present().getMillis();
        long exhausted = Math.min(began + Timestamps.millis(ceiling - from) * 8 / 7, Timestamps.millis(ceiling));
        long end = Math.min(nowMillis, exhausted) - 1;
        long met = began + 8 * (Timestamps.millis(from) - began);
        for (long millis : new long[] {Math.min(met, end), end}) {
            if (millis > began) {
                note(Math.max(from + Timestamps.ofMillis(millis - began) / 8 * 7, Timestamps.ofMillis(millis)), millis);
            }
        }
    }

    void note(long timestamp, long millis) {
        note(Mark.newBuilder().setTimestamp(timestamp).setMillis(millis).build());
    }

    /** Notes the present, and whether the clocks have come to it in a way that can be trusted. */
    void note(long timestamp, Clock clock) {
        long origin = clock.timeOfDay() - clock.monotonic();
        boolean wasSet = lastOrigin.isPresent() && Math.abs(origin - lastOrigin.getAsLong()) > MOST_DOUBT_MILLIS;
        long dispute = Math.max(lastDispute, clock.dispute());
        lastOrigin = OptionalLong.of(origin);
        lastDispute = clock.dispute();
        note(Mark.newBuilder()
                .setTimestamp(timestamp)
                .setMillis(clock.timeOfDay())
                .setDoubtMillis(dispute)
                .setUnsure(wasSet || dispute > MOST_DOUBT_MILLIS)
                .build());
    }

    /** The timestamp may be below earlier ones in a cluster that has become a standby. */
    private void note(Mark mark) {
        long timestamp = mark.getTimestamp();
        if (!marks.isEmpty() && present().getTimestamp() == timestamp) {
            return;
        }
        while (!marks.isEmpty() && present().getTimestamp() >= timestamp) {
            marks.removeLast();
            flattest = Double.POSITIVE_INFINITY;
        }
        double slope = marks.size() < 2 ? Double.NaN : slope(marks.get(marks.size() - 2), mark, 0);
        if (slope >= flattest
                && slope <= steepest
                && mark.getUnsure() == present().getUnsure()) {
            marks.removeLast();
        } else {
            flattest = Double.NEGATIVE_INFINITY;
            steepest = Double.POSITIVE_INFINITY;
        }
        if (!marks.isEmpty()) {
            flattest = Math.max(flattest, slope(present(), mark, -precisionMillis));
            steepest = Math.min(steepest, slope(present(), mark, precisionMillis));
        }
        marks.add(mark);
        if (marks.size() > most) {
            thin();
        }
    }

    private static double slope(Mark from, Mark to, int laterMillis) {
        return (to.getMillis() + laterMillis - from.getMillis()) * MILLI / (to.getTimestamp() - from.getTimestamp());
    }

    /** Leaves out the mark of the older half that says least. */
    private void thin() {
        int spare = IntStream.range(1, most / 2)
                .boxed()
                .min(Comparator.comparingLong(this::doubtWithout))
                .orElseThrow();
        long doubt = doubtWithout(spare);
        boolean unsure = marks.remove(spare).getUnsure() && marks.get(spare).getUnsure();
        marks.set(
                spare,
                marks.get(spare).toBuilder()
                        .setDoubtMillis(doubt)
                        .setUnsure(unsure)
                        .build());
    }

    private long doubtWithout(int index) {
        Mark mark = marks.get(index);
        Mark guess = between(marks.get(index - 1), marks.get(index + 1), mark.getTimestamp());
        return Math.abs(guess.getMillis() - mark.getMillis()) + Math.max(mark.getDoubtMillis(), guess.getDoubtMillis());
    }

    Mark present() {
        return marks.getLast();
    }

    /** Where the present line began. A successor can't guess a bend that it was not told of. */
    long lastBend() {
        return marks.size() < 2 ? 0 : marks.get(marks.size() - 2).getTimestamp();
    }

    /** Those that still matter, given that nothing below that timestamp does. */
    List<Mark> from(long oldest) {
        while (marks.size() > 2 && marks.get(1).getTimestamp() < oldest) {
            marks.removeFirst();
        }
        return marks;
    }

    /**
     * The last timestamp whose time is not after that. Before the first mark, timestamps are taken for times. If the clocks
     * showed that time twice, it is in doubt by as much as they strayed in between.
     */
    Mark at(long millis) {
        int last = marks.size() - 1;
        List<Integer> lines = IntStream.rangeClosed(-1, last)
                .filter(i -> i < 0 || marks.get(i).getMillis() <= millis)
                .filter(i -> i == last || marks.get(i + 1).getMillis() > millis)
                .boxed()
                .toList();
        List<Integer> sure = lines.stream()
                .filter(i ->
                        i == last ? !isDisputed(present()) : !marks.get(i + 1).getUnsure())
                .toList();
        List<Integer> best = sure.isEmpty() ? lines : sure;
        Mark found = after(best.getLast(), millis);
        long doubt = marks.subList(best.getFirst() + 1, best.getLast() + 1).stream()
                .mapToLong(mark -> Math.abs(mark.getMillis() - millis))
                .reduce(found.getDoubtMillis(), Math::max);
        return found.toBuilder().setDoubtMillis(doubt).build();
    }

    /** A timestamp that had been reached by then, however far its line is off, or 0. Only if the times never go back. */
    long reachedBy(long millis) {
        for (int index = marks.size() - 1; index > 0; index--) {
            Mark end = marks.get(index);
            long sure = millis - end.getDoubtMillis() - precisionMillis;
            if (sure >= end.getMillis()) {
                return end.getTimestamp();
            } else if (sure >= marks.get(index - 1).getMillis()) {
                return after(index - 1, sure).getTimestamp();
            }
        }
        return 0;
    }

    /** That time on the line which begins at that mark. */
    private Mark after(int index, long millis) {
        if (index == marks.size() - 1) {
            return present();
        }
        Mark to = marks.get(index + 1);
        if (index < 0) {
            long guess = Math.min(Timestamps.ofMillis(millis), to.getTimestamp());
            return Mark.newBuilder().setTimestamp(guess).setMillis(millis).build();
        }
        Mark from = marks.get(index);
        double part = (double) (millis - from.getMillis()) / (to.getMillis() - from.getMillis());
        return to.toBuilder()
                .setTimestamp(from.getTimestamp() + (long) (part * (to.getTimestamp() - from.getTimestamp())))
                .setMillis(millis)
                .build();
    }

    /** The reverse of {@link #at}. */
    Mark of(long timestamp) {
        Mark first = marks.getFirst();
        if (timestamp < first.getTimestamp()) {
            long guess = Math.min(Timestamps.millis(timestamp), first.getMillis());
            return Mark.newBuilder().setTimestamp(timestamp).setMillis(guess).build();
        }
        for (int index = 1; index < marks.size(); index++) {
            if (timestamp <= marks.get(index).getTimestamp()) {
                return between(marks.get(index - 1), marks.get(index), timestamp);
            }
        }
        return present();
    }

    private static Mark between(Mark from, Mark to, long timestamp) {
        double part = (double) (timestamp - from.getTimestamp()) / (to.getTimestamp() - from.getTimestamp());
        return to.toBuilder()
                .setTimestamp(timestamp)
                .setMillis(from.getMillis() + Math.round(part * (to.getMillis() - from.getMillis())))
                .build();
    }
}
