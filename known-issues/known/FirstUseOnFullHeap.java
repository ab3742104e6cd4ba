import io.lhstore.client.Store;
import io.lhstore.client.recipes.Counter;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** An application that makes its first counter while its heap is full, and tries again when it has room. */
@NullMarked
final class FirstUseOnFullHeap {
    private static volatile @Nullable Object @Nullable [] hoard;

    private FirstUseOnFullHeap() {}

    /** Takes the addresses. */
    public static void main(String[] arguments) throws ClassNotFoundException {
        String name = Counter.class.getName();
        ClassLoader loader = Counter.class.getClassLoader();
        // This links the class, so that only its initializer is left to need memory.
        var _ = Counter.class.getMethods();
        Class.forName(name, false, loader);
        fillHeap();
        try {
            Class.forName(name, true, loader);
        } catch (OutOfMemoryError expected) {
            // This use may fail, but later ones should not.
        } finally {
            hoard = null;
        }
        // Only now, since the store's threads could have freed some memory.
        try (Store store = Store.connect(arguments[0])) {
            new Counter(store, "first used").add(1);
            System.out.println("it counts");
        }
    }

    private static void fillHeap() {
        for (int size = 1 << 16; size > 0; size /= 4) {
            try {
                while (true) {
                    @Nullable Object[] more = new Object[size];
                    more[0] = hoard;
                    hoard = more;
                }
            } catch (OutOfMemoryError full) {
                // Smaller pieces fill what is left.
            }
        }
    }
}
