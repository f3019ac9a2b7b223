package io.starling.server.runtime;

import static io.starling.server.runtime.TestNode.message;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Envelope;
import io.starling.server.net.HostPort;
import io.starling.server.runtime.TestNode.Probe;
import java.io.IOException;
import java.util.ArrayList;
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
        assertThat(returnedOn.get()).startsWith("work");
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
