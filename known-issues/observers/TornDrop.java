import io.lhstore.client.*;
import java.time.Duration;

/** The client of redefinition-hides-drop.sh. */
public class TornDrop {
    public static void main(String[] a) throws Exception {
        try (Store store = Store.builder()
                .addresses(System.getenv("LHSTORE_CLUSTER"))
                .timeout(Duration.ofSeconds(a[0].matches("drop|define|other") ? 8 : 60))
                .connect()) {
            switch (a[0]) {
                case "define" -> store.observers().define("index", "content");
                case "other" -> store.observers().define("index", "title");
                case "slow" -> store.observers().drop("index");
                case "backlog" -> System.out.println(store.observers().backlog("index"));
                case "drop" -> store.observers().drop("index");
                default -> {
                    try (Snapshot snapshot = store.snapshotAt(Long.parseLong(a[1]))) {
                        System.out.println(
                                store.observers().pending(snapshot).toList().size());
                    } catch (RefusedException e) {
                        System.out.println("refused");
                    }
                }
            }
        }
    }
}
