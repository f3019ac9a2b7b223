package io.starling.server.api.grpc;

import com.google.protobuf.ByteString;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.cluster.port.WritePort;
import io.starling.server.api.guard.Authority;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Role;
import java.util.Set;

/** A stream of writes. It stops reading while too many wait for the ledger, or too many replies for the client. */
final class WriteCall extends Call<EncodedWrites> {
    /** Above what the write router admits, so that overload is refused with a delay instead of ageing in a socket. */
    private static final int MOST_UNANSWERED = 1 << 20;

    private static final int MOST_WAITING_BYTES = 8 << 20;

    /** What a request costs beyond its writes, in writes. */
    private static final int REQUEST_WEIGHT = 16;

    private final WritePort writes;
    private final Set<Role> roles;
    private int unanswered;
    private boolean paused;
    private boolean halfClosed;

    WriteCall(ServerCall<?, ByteString> call, Budget budget, WritePort writes, Set<Role> roles) {
        super(call, budget);
        this.writes = writes;
        this.roles = roles;
    }

    @Override
    void take(EncodedWrites request) {
        if (!roles.contains(Role.ADMIN) && request.mentions(Write.Op.RESTORE)) {
            fail(Status.PERMISSION_DENIED, "RESTORE: " + Authority.denial(roles, Role.ADMIN));
            return;
        }
        int weight = request.count() + REQUEST_WEIGHT;
        synchronized (this) {
            unanswered += weight;
        }
        writes.write(request, reply -> answered(reply, weight));
        synchronized (this) {
            paused = true;
        }
        drained();
    }

    @Override
    void drained() {
        if (resumes()) {
            requestNext();
        }
    }

    @Override
    public synchronized void onHalfClose() {
        halfClosed = true;
        finishIfAnswered();
    }

    private void answered(WriteReply reply, int weight) {
        send(reply);
        synchronized (this) {
            unanswered -= weight;
            finishIfAnswered();
        }
        drained();
    }

    private void finishIfAnswered() {
        if (halfClosed && unanswered == 0) {
            finish();
        }
    }

    private synchronized boolean resumes() {
        boolean resumes = paused && unanswered < MOST_UNANSWERED && waitingBytes() < MOST_WAITING_BYTES;
        paused &= !resumes;
        return resumes;
    }
}
