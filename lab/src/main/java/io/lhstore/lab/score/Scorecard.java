package io.lhstore.lab.score;

import io.lhstore.bench.workload.Checks;
import io.lhstore.bench.workload.Verdict;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;

/** Prints an experiment's progress as it goes, and its figures against their targets at the end. */
public final class Scorecard {
    private static final MathContext DIGITS = new MathContext(4);

    private final PrintWriter out;
    private final long startNanos = System.nanoTime();
    private final List<String> lines = new ArrayList<>();
    private final Checks checks = new Checks();
    private Verdict audits = Verdict.EMPTY;
    private boolean missed;

    public Scorecard(PrintWriter out) {
        this.out = out;
    }

    public void note(String line) {
        out.printf("%6.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, line);
        out.flush();
    }

    public void table(List<String> rows) {
        out.println("\n" + String.join("\n", rows));
        out.flush();
    }

    /** For the experiment's own answers. */
    public Checks checks() {
        return checks;
    }

    public void include(Verdict audit) {
        audits = audits.plus(audit);
    }

    /** A figure without a target. */
    public void report(String name, double measured) {
        add(name, measured, "");
    }

    public void none(String name, long count) {
        judge(name, (double) count, count == 0, "none");
    }

    public void atMost(String name, double measured, double limit) {
        judge(name, measured, measured <= limit, "at most " + number(limit));
    }

    public void atLeast(String name, double measured, double limit) {
        judge(name, measured, measured >= limit, "at least " + number(limit));
    }

    /** Returns the exit code. */
    public int finish() {
        Verdict verdict = audits.plus(checks.verdict());
        out.println();
        lines.forEach(out::println);
        out.println(verdict);
        out.flush();
        return missed || !verdict.passed() ? 1 : 0;
    }

    private void judge(String name, double measured, boolean met, String target) {
        missed |= !met;
        add(name, measured, (met ? "met: " : "MISSED: ") + target);
    }

    private void add(String name, double measured, String remark) {
        lines.add("%-72s %9s  %s".formatted(name, number(measured), remark).stripTrailing());
    }

    private static String number(double value) {
        if (!Double.isFinite(value) || value >= 1000) {
            return "%,.0f".formatted(value);
        }
        return new BigDecimal(value, DIGITS).stripTrailingZeros().toPlainString();
    }
}
