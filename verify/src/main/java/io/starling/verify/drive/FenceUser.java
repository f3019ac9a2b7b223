package io.starling.verify.drive;

import io.starling.api.v1.EventsFrame;
import io.starling.api.v1.FenceDelete;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.MembersRequest;
import io.starling.api.v1.Outcome;
import io.starling.client.EventStream;
import io.starling.client.Fences;
import io.starling.client.StarlingException;
import io.starling.verify.history.Event;
import io.starling.verify.history.Event.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** Keeps a few fences for the run's objects, changes them one at a time, and has several readers follow their channel. */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks run on the loop.
final class FenceUser {
    private static final int FENCES = 12;

    /** The others stay as they were put, so that their visits have to outlast every fault. */
    private static final int RESTLESS = 4;

    private static final int FOLLOWERS = 2;
    private static final int CHANGE_MS = 1000;
    private static final int RETRY_MS = 100;
    private static final int MEMBERS_MS = 400;

    private final Loop loop;
    private final Fences fences;
    private final Inputs inputs;
    private final List<Gateway> gateways;
    private final List<EventFollower> followers = new ArrayList<>();

    /** The cursor before the first event, once it is known. */
    private String beginning = "";

    private String clientFailure = "";
    private long version;
    private boolean stopped;

    FenceUser(Loop loop, Fences fences, Inputs inputs, List<Gateway> gateways) {
        this.loop = loop;
        this.fences = fences;
        this.inputs = inputs;
        this.gateways = gateways;
    }

    void start(Executor threads) {
        threads.execute(this::readThroughClient);
    }

    /** Ends the changes, and has one more reader get all events anew, from whatever disks are left. */
    void settle() {
        stopped = true;
        if (!beginning.isEmpty()) {
            follow("the last reader");
        }
    }

    /** Says which reader still lacks events up to this snapshot, if any does. */
    Optional<String> whoLacks(long snapshot) {
        if (!clientFailure.isEmpty() || beginning.isEmpty()) {
            return Optional.of("the Java client could not read events. " + clientFailure);
        }
        return followers.stream()
                .filter(follower -> follower.progress < snapshot)
                .map(follower ->
                        follower.name + " did not get all events. Its last call ended with " + follower.lastEnd)
                .findFirst();
    }

    /** Blocks, so it is for after the loop's end. */
    void deleteAll() {
        fences.change(IntStream.range(0, FENCES).mapToObj(this::delete).toList())
                .exceptionally(failure -> List.of())
                .join();
    }

    private void readThroughClient() {
        try (EventStream stream = fences.events(inputs.tag, EventStream.NOW)) {
            while (!loop.ended.isDone()) {
                EventsFrame frame = stream.next(Duration.ofMillis(RETRY_MS));
                if (frame != null) {
                    loop.execute(() -> onClientFrame(frame));
                }
            }
        } catch (StarlingException e) {
            loop.execute(() -> clientFailure = e.toString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void onClientFrame(EventsFrame frame) {
        EventFollower.record(loop, Event.CLIENT, "the Java client", frame);
        if (beginning.isEmpty()) {
            beginning = frame.getCursor();
            for (int i = 0; i < FOLLOWERS; i++) {
                follow("reader " + i);
            }
            changeNext();
            loop.every(MEMBERS_MS, this::askMembers);
        }
    }

    private void follow(String name) {
        var follower = new EventFollower(name, gateways, inputs, beginning);
        followers.add(follower);
        follower.read();
    }

    private void changeNext() {
        if (stopped && version >= FENCES) {
            return;
        }
        boolean isNew = version < FENCES;
        int fence = isNew ? (int) version : inputs.random.nextInt(RESTLESS);
        FenceOp op = isNew || inputs.chance(0.7)
                ? FenceOp.newBuilder()
                        .setPut(inputs.fence().setName(name(fence)).setVersion(++version))
                        .build()
                : delete(fence);
        long sent = loop.nowMicros();
        loop.record(Event.of(Kind.FENCE, Event.CLIENT, sent, sent, op, FenceResult.getDefaultInstance())
                .withNote("sent"));
        insist(op, sent);
    }

    private void insist(FenceOp op, long sent) {
        fences.change(List.of(op))
                .whenCompleteAsync(
                        (results, failure) -> {
                            Outcome outcome = results == null
                                    ? Outcome.UNKNOWN
                                    : results.get(0).getOutcome();
                            if (results == null || outcome == Outcome.UNKNOWN || outcome == Outcome.REFUSED) {
                                loop.after(RETRY_MS, () -> insist(op, sent));
                            } else {
                                loop.record(
                                        Event.of(Kind.FENCE, Event.CLIENT, sent, loop.nowMicros(), op, results.get(0)));
                                loop.after(version < FENCES ? 0 : inputs.random.nextInt(CHANGE_MS), this::changeNext);
                            }
                        },
                        loop);
    }

    private void askMembers() {
        var request = MembersRequest.newBuilder()
                .setFence(name(inputs.random.nextInt(FENCES)))
                .build();
        long sent = loop.nowMicros();
        fences.members(request.getFence())
                .thenAcceptAsync(
                        members -> loop.record(
                                Event.of(Kind.MEMBERS, Event.CLIENT, sent, loop.nowMicros(), request, members)),
                        loop);
    }

    private FenceOp delete(int fence) {
        return FenceOp.newBuilder()
                .setDelete(FenceDelete.newBuilder().setName(name(fence)).setVersion(++version))
                .build();
    }

    private String name(int fence) {
        return inputs.tag + "-fence-" + fence;
    }
}
