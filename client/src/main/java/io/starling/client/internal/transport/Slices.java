package io.starling.client.internal.transport;

import io.grpc.Drainable;
import io.grpc.KnownLength;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/** A message made of ranges of arrays, which gRPC copies straight into its buffers. They must not change afterwards. */
public final class Slices extends InputStream implements Drainable, KnownLength {
    private final Queue<ByteBuffer> slices = new ArrayDeque<>();
    private int remaining;

    public static Slices of(byte[] message) {
        var slices = new Slices();
        slices.add(message, 0, message.length);
        return slices;
    }

    public void add(byte[] bytes, int from, int to) {
        if (to > from) {
            slices.add(ByteBuffer.wrap(bytes, from, to - from));
            remaining += to - from;
        }
    }

    @Override
    public int available() {
        return remaining;
    }

    @Override
    @SuppressWarnings("ByteBufferBackingArray") // Each wraps an array from its start.
    public int drainTo(OutputStream target) throws IOException {
        int drained = remaining;
        for (ByteBuffer slice = slices.poll(); slice != null; slice = slices.poll()) {
            target.write(slice.array(), slice.position(), slice.remaining());
        }
        remaining = 0;
        return drained;
    }

    @Override
    public int read() {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] target, int at, int most) {
        ByteBuffer slice = slices.peek();
        if (slice == null) {
            return most == 0 ? 0 : -1;
        }
        int length = Math.min(most, slice.remaining());
        if (!slice.get(target, at, length).hasRemaining()) {
            slices.remove();
        }
        remaining -= length;
        return length;
    }
}
