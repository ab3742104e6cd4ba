package io.lhstore.lab.peers;

import io.lhstore.bench.load.RateSearch;
import io.lhstore.bench.load.Tally;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** Latency against load: every open-loop run as CSV, whole and by the second, and each workload's first round as an SVG plot. */
final class Curves {
    private static final String[] COLORS = {"#0072b2", "#d55e00", "#cc79a7", "#009e73"};
    private static final int LEFT = 64;
    private static final int RIGHT = 680;
    private static final int TOP = 44;
    private static final int BOTTOM = 364;
    private static final int LOWEST_DECADE = -1;
    private static final int HIGHEST_DECADE = 3;

    private final StringBuilder text = new StringBuilder();

    private Curves() {}

    static void write(List<Turn> turns, Path folder) throws IOException {
        Files.createDirectories(folder);
        Files.writeString(folder.resolve("latency.csv"), new Curves().csv(turns));
        Files.writeString(folder.resolve("seconds.csv"), new Curves().seconds(turns));
        for (Compare.Job job : Compare.Job.values()) {
            List<Turn> plotted = turns.stream()
                    .filter(turn -> turn.job() == job
                            && turn.round() == 1
                            && !turn.curve().isEmpty())
                    .toList();
            if (!plotted.isEmpty()) {
                Files.writeString(folder.resolve(job + ".svg"), new Curves().svg(plotted));
            }
        }
    }

    private String csv(List<Turn> turns) {
        add("workload,system,round,offered,achieved,seconds,p50_ms,p99_ms,p999_ms,max_ms,server_cpu_us");
        for (Turn turn : turns) {
            for (RateSearch.Trial trial : turn.curve()) {
                Tally total = trial.measurement().total();
                add(
                        "%s,%s,%d,%.0f,%.0f,%d,%.2f,%.2f,%.2f,%.2f,%.0f",
                        turn.job(),
                        turn.system(),
                        turn.round(),
                        trial.offered(),
                        trial.measurement().perSecond(),
                        trial.measurement().timeline().size(),
                        total.millisAt(50),
                        total.millisAt(99),
                        total.millisAt(99.9),
                        total.maxMillis(),
                        trial.measurement().serverCpuMicrosPerCommit());
            }
        }
        return text.toString();
    }

    private String seconds(List<Turn> turns) {
        add("workload,system,round,offered,second,committed,p50_ms,p99_ms,max_ms,server_cores");
        for (Turn turn : turns) {
            for (RateSearch.Trial trial : turn.curve()) {
                int second = 0;
                for (Tally tally : trial.measurement().timeline()) {
                    add(
                            "%s,%s,%d,%.0f,%d,%d,%.2f,%.2f,%.2f,%.2f",
                            turn.job(),
                            turn.system(),
                            turn.round(),
                            trial.offered(),
                            ++second,
                            tally.committed(),
                            tally.millisAt(50),
                            tally.millisAt(99),
                            tally.maxMillis(),
                            tally.serverCpuNanos() / 1e9);
                }
            }
        }
        return text.toString();
    }

    private String svg(List<Turn> turns) {
        double highest = turns.stream()
                .flatMap(turn -> turn.curve().stream())
                .mapToDouble(RateSearch.Trial::offered)
                .max()
                .orElseThrow();
        double decade = Math.pow(10, Math.floor(Math.log10(highest)));
        double step = highest / decade < 2.5 ? decade / 4 : decade;
        int steps = (int) Math.ceil(highest / step);
        add("<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 720 420' font-family='sans-serif' font-size='13'>");
        add("<rect width='720' height='420' fill='white'/>");
        add(
                "<text x='%d' y='24' font-size='15'>%s: p99 in ms</text>",
                LEFT, turns.getFirst().job());
        add("<text x='%d' y='408' text-anchor='middle'>transactions offered a second</text>", (LEFT + RIGHT) / 2);
        for (int power = LOWEST_DECADE; power <= HIGHEST_DECADE; power++) {
            level(Math.pow(10, power), "stroke='#ddd'");
        }
        level((double) RateSearch.P99_LIMIT.toMillis(), "stroke='#555' stroke-dasharray='4'");
        for (int i = 0; i <= steps; i++) {
            add("<text x='%.1f' y='384' text-anchor='middle'>%,.0f</text>", x((double) i / steps), i * step);
        }
        turns.forEach(turn -> series(turn, steps * step));
        add("</svg>");
        return text.toString();
    }

    private void level(double millis, String style) {
        add("<path d='M%d %.1f H%d' %s/>", LEFT, y(millis), RIGHT, style);
        add(
                "<text x='%d' y='%.1f' text-anchor='end'>%s</text>",
                LEFT - 8, y(millis) + 4, millis < 1 ? "" + millis : "" + (int) millis);
    }

    private void series(Turn turn, double fullRate) {
        int index = List.of(Compare.Contender.values()).indexOf(turn.system());
        add("<text x='%d' y='24' fill='%s'>%s</text>", 360 + 85 * index, COLORS[index], turn.system());
        add("<polyline fill='none' stroke='%s' stroke-width='2' points='", COLORS[index]);
        turn.curve().stream()
                .sorted(Comparator.comparingDouble(RateSearch.Trial::offered))
                .forEach(trial -> add(
                        "%.1f,%.1f",
                        x(trial.offered() / fullRate),
                        y(trial.measurement().total().millisAt(99))));
        add("'/>");
    }

    private static double x(double share) {
        return LEFT + share * (RIGHT - LEFT);
    }

    private static double y(double millis) {
        double decades = Math.clamp(Math.log10(millis), LOWEST_DECADE, HIGHEST_DECADE) - LOWEST_DECADE;
        return BOTTOM - decades / (HIGHEST_DECADE - LOWEST_DECADE) * (BOTTOM - TOP);
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be this module's only use of its library.
    private void add(String format, Object... arguments) {
        text.append(String.format(Locale.ROOT, format, arguments)).append('\n');
    }
}
