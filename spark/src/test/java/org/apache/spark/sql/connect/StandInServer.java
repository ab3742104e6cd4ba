package org.apache.spark.sql.connect;

import java.util.function.Supplier;
import org.jspecify.annotations.NullMarked;

/** Calls from the package of Spark Connect's server, which is not among the tests' libraries. */
@NullMarked
public final class StandInServer {
    private StandInServer() {}

    public static <T> T plan(Supplier<T> request) {
        return request.get();
    }
}
