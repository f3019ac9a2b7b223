package io.starling.server.api.grpc;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.grpc.KnownLength;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.util.concurrent.FastThreadLocal;
import io.starling.api.WriteHeaders;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Copies;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.port.Writes;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import io.starling.server.api.guard.Authority;
import io.starling.server.api.guard.LiveWriters;
import io.starling.server.api.guard.OpenWrites;
import io.starling.server.api.guard.Role;
import io.starling.server.api.guard.StuckSender;
import io.starling.server.api.guard.Workers;
import io.starling.server.api.intake.OwnWait;
import io.starling.server.api.intake.Writer;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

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
    private final Writer writer;
    private final OwnWait inBuffers;
    private final LiveWriters writers;
    private final Copies copies;
    private final long run;
    private final OpenWrites open;
    private final StuckSender stuck;
    private volatile boolean released;

    WriteCall(Start start, WritePort writes, Set<Role> roles, LiveWriters writers) {
        super(start, MOST_UNANSWERED);
        this.writes = writes;
        this.roles = roles;
        this.writers = writers;
        copies = copies();
        run = runOf(start.headers());
        writer = new Writer(
                connection(),
                isLive(start.headers()),
                patienceNanos(start.headers()),
                arrivedNanos -> writers.open(scope.space, arrivedNanos));
        inBuffers = writer.newWait();
        stuck = new StuckSender(
                connection(), () -> isPaused() && !released, nanos -> waitingSince() <= memory.nanos() - nanos);
        open = answerBeforeHangUp(this::finishIfAnswered);
    }

    @Override
    Optional<String> stopped() {
        return open.stopped().or(super::stopped);
    }

    @Override
    void drop(Guarded.Incoming<Writes> incoming) {
        if (isAwaited()) {
            incoming.ifValid(request -> writers.onLost(
                    scope.space,
                    connection().earliestNanos(),
                    request.sentBy(scope.client).ofRun(run)));
        }
    }

    @Override
    void onPaused() {
        if (isAwaited() && !isClosed()) {
            inBuffers.begin(connection().earliestNanos());
            stuck.watch();
        }
    }

    @Override
    void onCaughtUp() {
        inBuffers.end();
    }

    private boolean isAwaited() {
        return writer.isLive() && writes.end().isEmpty();
    }

    private static boolean isLive(Metadata headers) {
        String live = Objects.requireNonNullElse(headers.get(WriteHeaders.LIVE), "true");
        if (!live.equals("true") && !live.equals("false")) {
            throw BadInput.of("%s must be true or false, not %s", WriteHeaders.LIVE.name(), BadInput.quote(live));
        }
        return live.equals("true");
    }

    private static long runOf(Metadata headers) {
        String text = Objects.requireNonNullElse(headers.get(WriteHeaders.RUN), "0");
        try {
            return Long.parseUnsignedLong(text, 16);
        } catch (NumberFormatException e) {
            throw BadInput.of(
                    "%s must be up to 16 hexadecimal digits, not %s", WriteHeaders.RUN.name(), BadInput.quote(text));
        }
    }

    private static long patienceNanos(Metadata headers) {
        String text = headers.get(WriteHeaders.PATIENCE_MS);
        if (text == null) {
            return Writer.ENDLESS_PATIENCE;
        }
        Integer ms = Ints.tryParse(text);
        if (ms == null || ms < Limits.LEAST_PATIENCE_MS) {
            throw BadInput.of(
                    "%s must be a whole number from %d, not %s",
                    WriteHeaders.PATIENCE_MS.name(), Limits.LEAST_PATIENCE_MS, BadInput.quote(text));
        }
        return TimeUnit.MILLISECONDS.toNanos(ms);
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
    Workers.Kind kind() {
        return writer.isLive() ? Workers.Kind.WRITES : Workers.Kind.CALLS;
    }

    @Override
    void start(Writes request) {
        if (!roles.contains(Role.ADMIN) && request.restrict()) {
            fail(Status.PERMISSION_DENIED, "RESTORE and FORGET: " + Authority.denial(roles, Role.ADMIN));
        } else {
            Consumer<ByteString> reply = expectReply(request.count() + REQUEST_WEIGHT);
            writes.write(
                    request.sentBy(scope.client)
                            .ofRun(run)
                            .withCopies(copies)
                            .byOperator(roles.contains(Role.OPERATOR)),
                    request.isNotLive() ? new Arrival(connection().earliestNanos(), Arrival.Kind.BULK) : arrival(),
                    reply);
        }
    }

    @Override
    void release() {
        released = true;
        if (isPaused() && isAwaited()) {
            writers.open(scope.space, connection().earliestNanos()).fail();
        }
        inBuffers.end();
        writer.close();
    }

    /** Nobody has waited for what stood in a paused call's buffers, so it must not apply behind fresh results. */
    private Arrival arrival() {
        Arrival arrival = writer.arrival();
        if (waitedFor() == Pause.NONE || !writer.isLive()) {
            return arrival;
        }
        return new Arrival(
                arrival.earliestNanos(), waitedFor() == Pause.UNREAD ? Arrival.Kind.OBSTRUCTED : Arrival.Kind.OVERDUE);
    }
}
