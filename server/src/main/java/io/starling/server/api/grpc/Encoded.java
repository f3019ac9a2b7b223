package io.starling.server.api.grpc;

import com.google.protobuf.ByteString;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.starling.api.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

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
            Bytes bytes = Bytes.of(rest); // ByteString.writeTo(OutputStream) would make a defensive copy first.
            target.write(bytes.array(), bytes.from(), bytes.size());
            rest = ByteString.EMPTY;
            return bytes.size();
        }
    }
}
