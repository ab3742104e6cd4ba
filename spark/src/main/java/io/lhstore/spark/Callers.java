package io.lhstore.spark;

import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.UnresolvedView;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.catalyst.plans.logical.AlterViewAs;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.trees.CurrentOrigin;
import org.apache.spark.sql.execution.command.CreateViewCommand;
import org.apache.spark.sql.internal.SessionState;
import scala.Option;

/**
 * Refuses the uses that would change their snapshot, since Spark makes their table anew for each action. Its interface
 * for sources does not say who asks, so this looks at the calling thread. See journal/spark.md.
 */
final class Callers {
    private static final String VIEW = "a temporary view of a table in Spark's catalog can't keep one snapshot: use"
            + " CREATE TEMPORARY VIEW ... USING lhstore OPTIONS (...) or a load(), or give the table the option 'hold'";

    /** The parser alone does not recognize one with parameters or {@code IDENTIFIER()}. */
    private static final Pattern CREATES_VIEW = Pattern.compile(
            "(?is)\\s*create\\s+(or\\s+replace\\s+)?(global\\s+)?temp(orary)?\\s+view\\b(?!.*using\\s+lhstore)");

    private Callers() {}

    /** The client sends its plan with each action, and nothing in it tells one {@code load()} from another. */
    static void refuseLoadBySparkConnect() {
        if (include(frame -> frame.getClassName().startsWith("org.apache.spark.sql.connect."))
                && include(frame -> frame.getClassName().endsWith(".DataFrameReader")
                        && frame.getMethodName().equals("load"))) {
            throw new IllegalArgumentException("with Spark Connect, a load() can't keep one snapshot: run `lhstore hold"
                    + " create`, and give the option 'hold'. Or use CREATE TEMPORARY VIEW ... USING lhstore");
        }
    }

    /** Spark reads the table's fields as it replaces the table with its name. */
    static void refuseViewOfFrame() {
        if (include(frame -> frame.getClassName().startsWith("org.apache.spark.sql.catalyst.analysis.")
                && frame.getMethodName().equals("createForTempView"))) {
            throw new IllegalArgumentException(VIEW);
        }
    }

    /** Spark looks the table up as it checks the view's query, and then keeps only the text. */
    static void refuseViewOfQuery() {
        Option<String> statement = CurrentOrigin.get().sqlText();
        if (statement.isDefined()
                && statement.get().toLowerCase(Locale.ROOT).contains("view")
                && definesTemporaryView(statement.get())) {
            throw new IllegalArgumentException(VIEW);
        }
    }

    private static boolean definesTemporaryView(String sql) {
        if (CREATES_VIEW.matcher(sql).lookingAt()) {
            return true;
        }
        try {
            SessionState session = SparkSession.active().sessionState();
            LogicalPlan command = session.sqlParser().parsePlan(sql);
            // A permanent view and one with USING are created by other commands.
            return command instanceof CreateViewCommand
                    || (command instanceof AlterViewAs alter
                            && alter.child() instanceof UnresolvedView view
                            && session.catalog().isTempView(view.multipartIdentifier()));
        } catch (ParseException notAStatement) {
            return false;
        }
    }

    private static boolean include(Predicate<StackWalker.StackFrame> wanted) {
        return StackWalker.getInstance().walk(frames -> frames.anyMatch(wanted));
    }
}
