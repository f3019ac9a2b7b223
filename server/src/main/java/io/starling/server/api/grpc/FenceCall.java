package io.starling.server.api.grpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.starling.api.v1.EventsFrame;
import io.starling.api.v1.EventsRequest;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceMembers;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceOps;
import io.starling.api.v1.FenceResults;
import io.starling.api.v1.FencesAtRequest;
import io.starling.api.v1.ListFencesRequest;
import io.starling.api.v1.MembersRequest;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.Stamp;
import io.starling.cluster.port.WritePort;
import io.starling.model.BadInput;
import io.starling.model.FenceRules;
import io.starling.model.QueryRules;
import io.starling.server.api.guard.Authority;
import io.starling.server.api.guard.Role;
import io.starling.server.api.json.ByteBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The calls that stream fences, members or events. Each makes a part only when the client has room for it. */
final class FenceCall<T> extends SingleCall<T> {
    /** With their cursors, so many bytes of events fit any client's default message size. */
    private static final int FRAME_BYTES = 1 << 20;

    private static final int LENGTH_DELIMITED = 2;

    private final FencePort fences;
    private final WritePort writes;
    private final BiConsumer<FenceCall<T>, T> answerer;
    private final AtomicReference<@Nullable Runnable> paused = new AtomicReference<>();
    private volatile Runnable release = () -> {};

    FenceCall(Start start, FencePort fences, BiConsumer<FenceCall<T>, T> answerer) {
        super(start);
        this.fences = fences;
        writes = start.ports().writes();
        this.answerer = answerer;
    }

    @Override
    void answer(T request) {
        answerer.accept(this, request);
    }

    void change(FenceOps request) {
        if (request.getOpsCount() > FenceRules.OPS) {
            throw BadInput.of("the request is over the limit of %d operations; split it", FenceRules.OPS);
        }
        QueryRules.checkCall(request.getSeen(), "");
        Set<Role> roles = scope.caller.roles();
        if (!roles.contains(Role.ADMIN) && request.getOpsList().stream().anyMatch(FenceOp::hasRestore)) {
            fail(Status.PERMISSION_DENIED, "restore: " + Authority.denial(roles, Role.ADMIN));
            return;
        }
        Stamp stamp = stamp();
        Optional<String> stopped = answerBeforeHangUp(this::drained).stopped();
        if (stopped.isPresent()) {
            fail(Status.UNAVAILABLE, stopped.get());
            return;
        }
        Runnable changing = () -> scope.ports.changeFences(
                request.getOpsList(),
                request.getSeen(),
                stamp,
                results -> last(FenceResults.newBuilder()
                        .setTime(stamp.sentMs() == 0 ? 0 : scope.ports.writes().stampTime())
                        .addAllResults(results.stream().map(copies()::allowFor).toList())
                        .build()));
        onWorker(() -> workers.parse(request.getSerializedSize(), changing));
    }

    void list(ListFencesRequest request) {
        fences.list(request.getAfter(), request.getName(), reply(page -> withRoom(() -> last(page.fences()))));
    }

    void listAt(FencesAtRequest request) {
        fences.listAt(request, reply(page -> withRoom(() -> last(page.fences()))));
    }

    void members(MembersRequest request) {
        fences.members(request.getFence(), reply(found -> {
            if (found.isEmpty()) {
                fail(Status.NOT_FOUND, "there is no fence " + BadInput.quote(request.getFence()));
            } else if (memory.shareAnswer(found.get(), found.get().heldBytes())
                    && memory.addAnswer(found.get().partBytes())) {
                withRoom(() -> sendAll(found.get().parts()));
            } else {
                fail(Status.RESOURCE_EXHAUSTED, memory.refusal());
            }
        }));
    }

    private void sendAll(Iterator<FenceMembers> parts) {
        send(parts.next());
        withRoom(parts.hasNext() ? () -> sendAll(parts) : this::finish);
    }

    void events(EventsRequest request) {
        FencePort.Events events = fences.events(request);
        release = events::close;
        follow(events, request.getAfter().equals("now"));
    }

    private void follow(FencePort.Events events, boolean withTime) {
        if (isClosed()) {
            events.close();
            return;
        }
        Reply<FencePort.EventBatch> reply = reply(batch -> withRoom(() -> {
            sendFrames(batch, withTime ? writes.stampTime() : 0);
            withRoom(() -> follow(events, false));
        }));
        events.next(new FencePort.EventsReply(reply, reason -> fail(Status.OUT_OF_RANGE, reason)));
    }

    private void sendFrames(FencePort.EventBatch batch, long time) {
        var frame = new ByteBuilder();
        frame.add(EventsFrame.newBuilder().setTime(time).build().toByteArray());
        if (!batch.start().isEmpty()) {
            addCursor(EventsFrame.START_FIELD_NUMBER, ByteBuilder.ascii(batch.start()), frame);
        }
        try {
            batch.forEach((bytes, from, to, cursor) -> {
                frame.add(EventsFrame.EVENTS_FIELD_NUMBER << 3 | LENGTH_DELIMITED)
                        .varint(to - from + 2L + cursor.length);
                addCursor(FenceEvent.CURSOR_FIELD_NUMBER, cursor, frame.add(bytes, from, to));
                if (frame.size() >= FRAME_BYTES) {
                    long before = FenceEvent.parser()
                                    .parseFrom(bytes, from, to - from)
                                    .getSnapshot()
                            - 1;
                    sendFrame(frame, cursor, before, true);
                }
            });
        } catch (IOException broken) {
            throw new UncheckedIOException(broken);
        }
        sendFrame(frame, ByteBuilder.ascii(batch.cursor()), batch.progress(), batch.stale());
    }

    private void sendFrame(ByteBuilder frame, byte[] cursor, long progress, boolean stale) {
        addCursor(EventsFrame.CURSOR_FIELD_NUMBER, cursor, frame);
        frame.add(EventsFrame.newBuilder()
                .setProgress(progress)
                .setStale(stale)
                .build()
                .toByteArray());
        send(UnsafeByteOperations.unsafeWrap(frame.array(), 0, frame.size()));
        frame.clear();
    }

    private static void addCursor(int field, byte[] cursor, ByteBuilder out) {
        out.add(field << 3 | LENGTH_DELIMITED).add(cursor.length).add(cursor);
    }

    private void last(MessageLite message) {
        send(message);
        finish();
    }

    private void withRoom(Runnable next) {
        paused.set(next);
        if (isClosed()) {
            dropAnswer();
        }
        drained();
    }

    @Override
    void dropAnswer() {
        paused.set(null);
    }

    @Override
    void drained() {
        Runnable next = waitingBytes() == 0 && !isClosed() ? paused.getAndSet(null) : null;
        if (next != null) {
            onWorker(next);
        }
    }

    @Override
    void release() {
        release.run();
    }
}
