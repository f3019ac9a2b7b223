package io.starling.server.api.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.grpc.KnownLength;
import io.netty.util.concurrent.FastThreadLocal;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteOrBuilder;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Writes;
import io.starling.model.BadInput;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/**
 * A {@link WriteRequest} whose writes are parsed one at a time, into one builder. A message for each would be a third of
 * a node's garbage. It is valid until its thread reads the next request.
 */
final class EncodedWrites implements Writes {
    private static final int NUMBER_TAG = WriteRequest.NUMBER_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
    private static final int WRITE_TAG = WriteRequest.WRITES_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int OP_TAG = Write.OP_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
    private static final int USUAL_WRITE_BYTES = 64;
    private static final int BUFFER_BYTES = 512 << 10;
    private static final FastThreadLocal<byte[]> BUFFER = new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
            return new byte[BUFFER_BYTES];
        }
    };

    private final byte[] bytes;
    private final Write.Builder write = Write.newBuilder();

    /** For each write, its offset and then its length. */
    private int[] spans;

    private int count;
    private long number;

    static EncodedWrites read(InputStream stream) throws IOException {
        if (stream instanceof KnownLength && stream.available() <= BUFFER_BYTES) {
            byte[] buffer = BUFFER.get();
            return new EncodedWrites(buffer, stream.readNBytes(buffer, 0, stream.available()));
        }
        byte[] bytes = stream.readAllBytes();
        return new EncodedWrites(bytes, bytes.length);
    }

    private EncodedWrites(byte[] bytes, int length) throws IOException {
        this.bytes = bytes;
        spans = new int[2 * (1 + length / USUAL_WRITE_BYTES)];
        CodedInputStream in = CodedInputStream.newInstance(bytes, 0, length);
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            switch (tag) {
                case NUMBER_TAG -> number = in.readUInt64();
                case WRITE_TAG -> skipWrite(in);
                default -> in.skipField(tag);
            }
        }
    }

    private void skipWrite(CodedInputStream in) throws IOException {
        if (2 * count == spans.length) {
            spans = Arrays.copyOf(spans, 2 * spans.length);
        }
        int length = in.readRawVarint32();
        spans[2 * count] = in.getTotalBytesRead();
        spans[2 * count + 1] = length;
        in.skipRawBytes(length);
        count++;
    }

    @Override
    public long number() {
        return number;
    }

    @Override
    public int count() {
        return count;
    }

    @Override
    public WriteOrBuilder get(int index) {
        try {
            return write.clear().mergeFrom(bytes, spans[2 * index], spans[2 * index + 1]);
        } catch (IOException broken) {
            throw malformed(index, broken);
        }
    }

    /** Whether any write names this op, which must not be the default. It is much quicker than parsing them. */
    boolean mentions(Write.Op op) {
        for (int index = 0; index < count; index++) {
            CodedInputStream in = CodedInputStream.newInstance(bytes, spans[2 * index], spans[2 * index + 1]);
            try {
                for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
                    if (tag != OP_TAG) {
                        in.skipField(tag);
                    } else if (in.readEnum() == op.getNumber()) {
                        return true;
                    }
                }
            } catch (IOException broken) {
                throw malformed(index, broken);
            }
        }
        return false;
    }

    private static BadInput malformed(int index, IOException cause) {
        return BadInput.of("entry %d is no valid Write: %s", index, String.valueOf(cause.getMessage()));
    }
}
