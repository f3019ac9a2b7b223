package io.starling.server.api.grpc;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;

/** Sends messages that are encoded already. Their bytes are copied once, into the transport's buffer. */
final class Encoded implements MethodDescriptor.Marshaller<ByteString> {
    @Override
    public InputStream stream(ByteString message) {
        return new Source(message);
    }

    @Override
    public ByteString parse(InputStream stream) {
        throw new UnsupportedOperationException("A server does not parse its own replies");
    }

    @SuppressWarnings("InputStreamSlowMultibyteRead") // gRPC drains it, and never reads.
    private static final class Source extends InputStream implements Drainable, KnownLength {
        private ByteString rest;

        Source(ByteString message) {
            rest = message;
        }

        @Override
        public int available() {
            return rest.size();
        }

        @Override
        public int read() {
            if (rest.isEmpty()) {
                return -1;
            }
            int first = rest.byteAt(0) & 0xff;
            rest = rest.substring(1);
            return first;
        }

        @Override
        public int drainTo(OutputStream target) throws IOException {
            int size = rest.size();
            // ByteString.writeTo(OutputStream) would make a defensive copy first.
            UnsafeByteOperations.unsafeWriteTo(rest, new Pipe(target));
            rest = ByteString.EMPTY;
            return size;
        }
    }

    private static final class Pipe extends ByteOutput {
        private final OutputStream target;

        Pipe(OutputStream target) {
            this.target = target;
        }

        @Override
        public void write(byte value) throws IOException {
            target.write(value);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            target.write(bytes, offset, length);
        }

        @Override
        public void writeLazy(byte[] bytes, int offset, int length) throws IOException {
            write(bytes, offset, length);
        }

        @Override
        public void write(ByteBuffer bytes) throws IOException {
            Channels.newChannel(target).write(bytes);
        }

        @Override
        public void writeLazy(ByteBuffer bytes) throws IOException {
            write(bytes);
        }
    }
}
