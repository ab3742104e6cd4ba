package io.lhstore.server.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Takes text without ever waiting, and has a thread of its own write it. Lines that have no room are dropped whole. */
final class LineQueue extends OutputStream {
    private static final Duration RETRY = Duration.ofMillis(20);

    private final WritableByteChannel sink;
    private final int limitBytes;
    private final ByteArrayOutputStream unfinished = new ByteArrayOutputStream();

    /** A line stays here until it has been written. */
    private final Queue<byte[]> lines = new ArrayDeque<>();

    private int queuedBytes;
    private long dropped;

    /** Lines dropped since the last one in the queue. */
    private long gap;

    /** The sink may block, or take nothing for the moment. */
    LineQueue(WritableByteChannel sink, int limitBytes) {
        this.sink = sink;
        this.limitBytes = limitBytes;
    }

    void start() {
        Thread.ofPlatform().name("lhstore-output").daemon().start(this::writeLines);
    }

    @Override
    public synchronized void write(int b) {
        unfinished.write(b);
        if (b == '\n' || unfinished.size() >= limitBytes) {
            offer(unfinished.toByteArray());
            unfinished.reset();
        }
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        for (int i = 0; i < length; i++) {
            write(bytes[offset + i]);
        }
    }

    synchronized long dropped() {
        return dropped;
    }

    /** Returns when all is written, or the time is over. */
    synchronized void awaitWritten(Duration patience) throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        for (long left = patience.toNanos(); !lines.isEmpty() && left > 0; left = deadline - System.nanoTime()) {
            TimeUnit.NANOSECONDS.timedWait(this, left);
        }
    }

    private void offer(byte[] line) {
        if (queuedBytes + line.length > limitBytes) {
            dropped++;
            gap++;
        } else {
            markGap();
            add(line);
        }
    }

    private void markGap() {
        if (gap > 0) {
            add(("WARN " + gap + " lines are missing here: the log was not read in time\n").getBytes(UTF_8));
            gap = 0;
        }
    }

    private void add(byte[] line) {
        lines.add(line);
        queuedBytes += line.length;
        notifyAll();
    }

    private void writeLines() {
        try {
            while (true) {
                finish(send(ByteBuffer.wrap(next())));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized byte[] next() throws InterruptedException {
        while (lines.isEmpty()) {
            wait();
        }
        return lines.element();
    }

    /** False if the reader has gone, or the log's disk is full. */
    private boolean send(ByteBuffer line) {
        try {
            while (line.hasRemaining()) {
                if (sink.write(line) == 0) {
                    LockSupport.parkNanos(RETRY.toNanos());
                }
            }
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private synchronized void finish(boolean wasSent) {
        queuedBytes -= lines.remove().length;
        dropped += wasSent ? 0 : 1;
        if (lines.isEmpty()) {
            markGap();
            notifyAll();
        }
    }
}
