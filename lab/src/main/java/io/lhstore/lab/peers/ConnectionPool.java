package io.lhstore.lab.peers;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;

/** The JDBC connections of one client. */
final class ConnectionPool implements AutoCloseable {
    interface Work<T> {
        T on(Connection connection) throws SQLException;
    }

    /** A stack, so that a light load stays on a few warm backends. */
    private final Deque<Connection> idle = new ConcurrentLinkedDeque<>();

    /** First come, first served: a pool that lets newcomers overtake would lengthen PostgreSQL's tail. */
    private final Semaphore turns;

    ConnectionPool(String url, int connections) {
        turns = new Semaphore(connections, true);
        try {
            for (int i = 0; i < connections; i++) {
                idle.add(DriverManager.getConnection(url));
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    <T> T run(Work<T> work) {
        turns.acquireUninterruptibly();
        Connection connection = idle.pop();
        try {
            return work.on(connection);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        } finally {
            idle.push(connection);
            turns.release();
        }
    }

    @Override
    public void close() {
        try {
            for (Connection connection : idle) {
                connection.close();
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
