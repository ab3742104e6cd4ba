import java.io.*;
import java.net.*;
import java.nio.file.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/** ClientDelay PORT COUNT FOLDER: passes loopback port PORT+k to PORT+10+k, later each way by the millis in FOLDER/delayK. */
public class ClientDelay {
    record Chunk(long due, byte[] bytes) {}

    static final ConcurrentMap<Integer, Long> NANOS = new ConcurrentHashMap<>();

    static void pipe(Socket from, Socket to, int node) {
        var queue = new LinkedBlockingQueue<Chunk>();
        Thread.ofPlatform().daemon().start(() -> {
            byte[] b = new byte[1 << 16];
            try {
                for (int n; (n = from.getInputStream().read(b)) > 0; )
                    queue.add(
                            new Chunk(System.nanoTime() + NANOS.getOrDefault(node, 0L), java.util.Arrays.copyOf(b, n)));
            } catch (IOException closed) {
            }
            queue.add(new Chunk(0, null));
        });
        Thread.ofPlatform().daemon().start(() -> {
            try (to) {
                for (Chunk c;
                        (c = queue.take()).bytes != null;
                        to.getOutputStream().write(c.bytes))
                    for (long left; (left = c.due - System.nanoTime()) > 0; ) LockSupport.parkNanos(left);
            } catch (IOException | InterruptedException closed) {
            }
        });
    }

    public static void main(String[] a) throws Exception {
        int port = Integer.parseInt(a[0]), count = Integer.parseInt(a[1]);
        var loopback = InetAddress.getLoopbackAddress();
        for (int k = 1; k <= count; k++) {
            int node = k;
            var door = new ServerSocket(port + k, 100, loopback);
            Thread.ofPlatform().daemon().start(() -> {
                while (true)
                    try {
                        Socket in = door.accept();
                        try {
                            Socket out = new Socket(loopback, port + 10 + node);
                            in.setTcpNoDelay(true);
                            out.setTcpNoDelay(true);
                            pipe(in, out, node);
                            pipe(out, in, node);
                        } catch (IOException down) {
                            in.close();
                        }
                    } catch (IOException e) {
                        return;
                    }
            });
        }
        for (int i = 0; i < 15_000; i++, Thread.sleep(20))
            for (int k = 1; k <= count; k++)
                try {
                    NANOS.put(
                            k,
                            Long.parseLong(Files.readString(Path.of(a[2], "delay" + k))
                                            .trim())
                                    * 1_000_000);
                } catch (IOException | NumberFormatException unchanged) {
                }
    }
}
