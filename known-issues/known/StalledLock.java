import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.testing.Crashes;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.NullMarked;

/** An application that keeps its locks, and never commits. */
@NullMarked
final class StalledLock {
    private StalledLock() {}

    /** Takes the addresses. */
    public static void main(String[] arguments) {
        Transaction tx = Store.connect(arguments[0]).begin();
        tx.put(Key.of("one"), new byte[1]);
        tx.put(Key.of("other"), new byte[1]);
        Crashes.stallAtLocks(tx, () -> {
            System.out.println("locked");
            return new CompletableFuture<Boolean>().join();
        });
    }
}
