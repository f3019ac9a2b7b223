package io.starling.server.runtime;

import static io.starling.server.runtime.TestNode.message;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Bundle;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.RegionMessage;
import io.starling.server.net.HostPort;
import io.starling.server.runtime.TestNode.Probe;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(TestNode.PATIENCE_SECONDS)
class ThreadPlatformTest {
    private final TestNode node = new TestNode("test", TestNode.freeName(), null, 1);

    ThreadPlatformTest() throws IOException {}

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void localMessagesArriveInOrderWithoutASocket() throws Exception {
        Probe agent = node.spawn(Address.AGENT);
        Probe ledger = node.spawn(Address.LEDGER);
        List<Envelope> sent = new ArrayList<>();
        for (int i = 0; i < 5000; i++) {
            sent.add(message(i));
            agent.send(ledger.env.self(), sent.get(i));
        }
        for (Envelope expected : sent) {
            assertThat(ledger.next().message()).isEqualTo(expected);
        }
        assertThat(node.platform.usage().messagesSent()).isZero();
    }

    @Test
    void onlyARecycledMessageLosesItsBytes() throws Exception {
        Probe sender = node.spawn(Address.WRITES);
        Probe receiver = node.spawn(Address.LEDGER);
        List<Envelope> received = new ArrayList<>();
        for (int i = 0; i < 4; i++) {
            sender.send(receiver.env.self(), filledWith(i));
            received.add(receiver.next().message());
            if (i == 1 || i == 2) { // The second time must not free the array that the third message has.
                CompletableFuture.runAsync(() -> receiver.env.recycle(received.get(1)), receiver.env::execute)
                        .get();
            }
        }
        assertThat(received).containsExactly(filledWith(0), filledWith(2), filledWith(2), filledWith(3));
    }

    private static Envelope filledWith(int value) {
        byte[] bytes = new byte[5000];
        Arrays.fill(bytes, (byte) value);
        return Envelope.newBuilder()
                .setBundle(Bundle.newBuilder().setParcels(ByteString.copyFrom(bytes)))
                .build();
    }

    @Test
    void anActorWithLongTurnsLeavesTheSharedThreadAndReturnsWithItsMessagesInOrder() throws Exception {
        var collections = new YoungCollections();
        long collected = collections.count();
        try (var large = new TestNode("test", TestNode.freeName(), null, 4)) {
            Probe host = large.spawn(Address.FIRST_HOST);
            Probe writes = large.spawn(Address.WRITES);
            Probe remote = node.spawn(Address.QUERIES);
            host.keepSending(remote.env.self());
            // A turn that may have met a collection does not count.
            for (long before = -1; before != collected; ) {
                before = collected;
                CompletableFuture.runAsync(
                                () -> Uninterruptibles.sleepUninterruptibly(
                                        Duration.ofNanos(2 * Sharing.LONG_TURN_NANOS)),
                                host.env::execute)
                        .get();
                collected = CompletableFuture.supplyAsync(collections::count, host.env::execute)
                        .get();
            }
            awaitThread(host, "host-0");

            var release = new CompletableFuture<Void>();
            host.env.execute(release::join);
            remote.send(writes.env.self(), message(7));
            assertThat(writes.next().number()).isEqualTo(7);
            release.complete(null);

            awaitThread(host, "rounds");
            for (long number = 1, last = remote.inbox.size() + 20L; number <= last; number++) {
                assertThat(remote.next().number()).isEqualTo(number);
            }
        }
    }

    @Test
    void allActorsForQueriesGetACutAndOnlyOneAnAnswer() throws Exception {
        try (var large = new TestNode("test", TestNode.freeName(), null, 4)) {
            Probe first = large.spawn(Address.QUERIES);
            Probe second = large.spawn(Address.slotOfQueries(1));
            Envelope answer = Envelope.newBuilder()
                    .setRegion(RegionMessage.getDefaultInstance())
                    .build();
            for (Probe sender : List.of(large.spawn(Address.WRITES), node.spawn(Address.QUERIES))) {
                Envelope cut =
                        Envelope.newBuilder().setCut(Cut.getDefaultInstance()).build();
                sender.send(first.env.self(), answer);
                sender.send(first.env.self(), cut);
                assertThat(second.next().message()).isEqualTo(cut);
                assertThat(first.next().message()).isEqualTo(answer);
                assertThat(first.next().message()).isEqualTo(cut);
            }
        }
    }

    private static void awaitThread(Probe actor, String name) throws Exception {
        while (!CompletableFuture.supplyAsync(() -> Thread.currentThread().getName(), actor.env::execute)
                .get()
                .startsWith(name)) {
            Thread.sleep(10);
        }
    }

    @Test
    void onIdleFollowsTheWholeBurst() throws Exception {
        var firstBurst = new CompletableFuture<Integer>();
        Probe ledger = node.spawn(Address.LEDGER);
        node.platform.spawn(Address.FIRST_HOST, env -> new Actor() {
            int received;

            @Override
            public void onMessage(Address from, Envelope message) {
                received++;
            }

            @Override
            public void onIdle() {
                if (received > 0) {
                    firstBurst.complete(received);
                }
            }
        });
        // With one core the two share a thread, so all ten are queued before the first is taken.
        ledger.env.execute(() -> {
            for (int i = 0; i < 10; i++) {
                ledger.env.send(new Address(node.name, Address.FIRST_HOST), message(i));
            }
        });
        assertThat(firstBurst.get()).isEqualTo(10);
    }

    @Test
    void anActorThatWorksInStepsStillGetsItsTimersBetweenThem() throws Exception {
        Env env = node.spawn(Address.LEDGER).env;
        var stepsBeforeTimer = new CompletableFuture<Integer>();
        env.execute(new Runnable() {
            int steps;

            @Override
            public void run() {
                if (steps++ == 0) {
                    env.schedule(0, () -> stepsBeforeTimer.complete(steps));
                }
                if (!stepsBeforeTimer.isDone()) {
                    env.execute(this);
                }
            }
        });
        assertThat(stepsBeforeTimer.get()).isLessThanOrEqualTo(2);
    }

    @Test
    void aLaneRunsItsJobsInOrderAndReturnsToTheActorsThread() throws Exception {
        Env env = node.spawn(Address.LEDGER).env;
        List<String> jobs = new ArrayList<>();
        var returnedOn = new CompletableFuture<String>();
        env.execute(() -> {
            Env.Lane lane = env.newLane("sync");
            lane.submit(() -> jobs.add("first " + Thread.currentThread().getName()), () -> {});
            lane.submit(
                    () -> jobs.add("second"),
                    () -> returnedOn.complete(Thread.currentThread().getName()));
        });
        assertThat(returnedOn.get()).startsWith("rounds");
        assertThat(jobs.get(0)).startsWith("first sync");
        assertThat(jobs.get(1)).isEqualTo("second");
    }

    @Test
    void aJobThatThrowsStopsEveryActor() throws Exception {
        Probe agent = node.spawn(Address.AGENT);
        Env ledger = node.spawn(Address.LEDGER).env;
        Runnable acknowledge = () -> ledger.send(agent.env.self(), message(1));
        ledger.execute(() -> ledger.newLane("sync")
                .submit(
                        () -> {
                            throw new IllegalStateException("disk full");
                        },
                        acknowledge));
        assertThat(node.failure.get()).isEqualTo("ledger: disk full");
        agent.send(agent.env.self(), message(2));
        node.close();
        assertThat(agent.inbox).isEmpty();
    }

    @Test
    void aConstructorsFailureReachesTheCaller() {
        assertThatThrownBy(() -> node.platform.spawn(Address.LEDGER, env -> {
                    throw new IllegalStateException("corrupt log");
                }))
                .hasMessage("corrupt log");
    }

    @Test
    void aTakenPortIsNamed() throws IOException {
        assertThatThrownBy(() -> node.platform.listen(HostPort.parse(node.name).resolve()))
                .hasMessageContaining("Cannot listen on " + node.name);
    }
}
