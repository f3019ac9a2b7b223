package io.starling.server.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.cluster.env.Envelopes;
import io.starling.cluster.wire.Envelope;
import java.io.IOException;
import java.io.UncheckedIOException;

/** One message as it arrives, in the first {@code length} bytes of an array from the {@link FramePool}. */
@SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
public record Frame(int fromSlot, int toSlot, byte[] array, int length) {
    /** For a message within a node, which needs no socket. */
    public static Frame of(int fromSlot, int toSlot, Envelope message, FramePool pool) {
        int length = message.getSerializedSize();
        byte[] array = pool.take(length);
        try {
            message.writeTo(CodedOutputStream.newInstance(array, 0, length));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Frame(fromSlot, toSlot, array, length);
    }

    /** The message's byte fields are views of the array. */
    public Envelope parse() {
        return Envelopes.parse(UnsafeByteOperations.unsafeWrap(array, 0, length));
    }
}
