package io.starling.server.api.grpc;

import com.google.protobuf.ByteString;
import io.grpc.KnownLength;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.netty.util.concurrent.FastThreadLocal;
import io.starling.api.v1.Write;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.port.Writes;
import io.starling.server.api.guard.Authority;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Role;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;

/** A stream of writes. */
final class WriteCall extends RepliedCall<Writes> {
    /** Above what the write router admits, so that overload is refused with a delay instead of ageing in a socket. */
    private static final int MOST_UNANSWERED = 1 << 20;

    /** What a request costs beyond its writes, in writes. */
    private static final int REQUEST_WEIGHT = 16;

    private static final int BUFFER_BYTES = 512 << 10;
    private static final FastThreadLocal<byte[]> BUFFER = new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
            return new byte[BUFFER_BYTES];
        }
    };

    private final WritePort writes;
    private final Set<Role> roles;

    WriteCall(ServerCall<?, ByteString> call, Budget budget, WritePort writes, Set<Role> roles) {
        super(call, budget, MOST_UNANSWERED);
        this.writes = writes;
        this.roles = roles;
    }

    /** The request is valid until this thread reads the next. */
    static Writes read(InputStream stream) throws IOException {
        if (stream instanceof KnownLength && stream.available() <= BUFFER_BYTES) {
            byte[] buffer = BUFFER.get();
            return new Writes(buffer, stream.readNBytes(buffer, 0, stream.available()));
        }
        byte[] bytes = stream.readAllBytes();
        return new Writes(bytes, bytes.length);
    }

    @Override
    void start(Writes request) {
        if (!roles.contains(Role.ADMIN) && request.mentions(Write.Op.RESTORE)) {
            fail(Status.PERMISSION_DENIED, "RESTORE: " + Authority.denial(roles, Role.ADMIN));
        } else {
            writes.write(request, expectReply(request.count() + REQUEST_WEIGHT));
        }
    }
}
