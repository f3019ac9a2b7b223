package io.starling.cluster.sim;

import java.util.ArrayDeque;

/** Takes one connection's messages over two finite links. As with TCP, only so much of them queues there at a time. */
final class Segments {
    private static final long MOST_FLYING_NANOS = World.millis(4);
    private static final int SEGMENTS_IN_FLIGHT = 4;

    private record Message(long bytes, Runnable then) {}

    private final Pipe out;
    private final Pipe in;
    private final ArrayDeque<Message> waiting = new ArrayDeque<>(0);
    private long offset;
    private long flyingBytes;

    Segments(Pipe out, Pipe in) {
        this.out = out;
        this.in = in;
    }

    boolean isFinite() {
        return out.isFinite() || in.isFinite();
    }

    void send(long bytes, Runnable then) {
        out.bytes += bytes;
        in.bytes += bytes;
        if (isFinite()) {
            waiting.add(new Message(bytes, then));
            pump();
        } else {
            then.run();
        }
    }

    private void pump() {
        long mostBytes = Math.min(out.bytesIn(MOST_FLYING_NANOS), in.bytesIn(MOST_FLYING_NANOS));
        while (!waiting.isEmpty() && flyingBytes < mostBytes) {
            long bytes = Math.min(1 + mostBytes / SEGMENTS_IN_FLIGHT, waiting.element().bytes - offset);
            boolean last = offset + bytes == waiting.element().bytes;
            Runnable then = last ? waiting.remove().then : () -> {};
            offset = last ? 0 : offset + bytes;
            flyingBytes += bytes;
            out.pass(
                    bytes,
                    () -> in.pass(bytes, () -> {
                        flyingBytes -= bytes;
                        then.run();
                        pump();
                    }));
        }
    }
}
