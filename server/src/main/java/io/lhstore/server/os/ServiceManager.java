package io.lhstore.server.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.storage.os.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import org.slf4j.LoggerFactory;

/**
 * Talks to systemd as sd_notify(3) does, if that has started this process as a unit of {@code Type=notify}. The JDK has no
 * such sockets, and Netty's need a temporary folder from which a library can run.
 */
public final class ServiceManager {
    private static final short AF_UNIX = 1;
    private static final int SOCK_DGRAM = 2;

    private ServiceManager() {}

    public static void sayReady() {
        String path = System.getenv("NOTIFY_SOCKET");
        if (path != null && !path.isEmpty()) {
            // The send waits while systemd's queue is full.
            Thread.ofPlatform().daemon().name("notify").start(() -> {
                if (!send(path.replaceFirst("^@", "\0"), "READY=1\n")) {
                    LoggerFactory.getLogger(ServiceManager.class)
                            .warn("cannot tell systemd at {} that this process is ready", path);
                }
            });
        }
    }

    private static boolean send(String path, String text) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment address = arena.allocateFrom(JAVA_BYTE, ("\0\0" + path).getBytes(UTF_8));
            address.set(JAVA_SHORT_UNALIGNED, 0, AF_UNIX);
            MemorySegment message = arena.allocateFrom(JAVA_BYTE, text.getBytes(UTF_8));
            int socket = (int) Libc.function("socket", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT))
                    .invokeExact((int) AF_UNIX, SOCK_DGRAM, 0);
            long sent = (long) Libc.function(
                            "sendto",
                            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT))
                    .invokeExact(socket, message, message.byteSize(), 0, address, (int) address.byteSize());
            Libc.function("close", FunctionDescriptor.ofVoid(JAVA_INT)).invokeExact(socket);
            return sent == message.byteSize();
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call the C library", e);
        }
    }
}
