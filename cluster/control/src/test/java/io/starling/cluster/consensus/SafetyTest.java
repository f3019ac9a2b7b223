package io.starling.cluster.consensus;

import static io.starling.cluster.consensus.Group.ALL;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.cluster.sim.Network;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.RaftEntry;
import io.starling.cluster.wire.RaftPacket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Explores the protocol at random, with the voters always changing. Faults strike as messages leave, mostly at those of
 * elections, restarts and changes of roster. {@link Group} checks for one log, and for one leader in each term.
 */
class SafetyTest {
    @ParameterizedTest
    @MethodSource("io.starling.cluster.consensus.Group#seeds")
    void keepsOneLogAndOneLeaderATermAndSettlesAfterEachBout(long seed) {
        Group group = Group.running(seed, seed % 2 == 0 ? 3 : 5);
        group.world.network().delay(millis(1), millis(3));
        for (int bout = 0; bout < 4; bout++) {
            new Bout(group, 3, 5).run();
            assertThat(group.settlesWithin(30_000))
                    .as("seed %d, bout %d: %s", seed, bout, group)
                    .isTrue();
        }
    }

    /** A voter that was stopped in good order needs fewer others, and its disk may be rolled back to such a stop. */
    @ParameterizedTest
    @MethodSource("io.starling.cluster.consensus.Group#seeds")
    void doesSoWithCleanStopsToo(long seed) {
        Group group = Group.running(seed, seed % 2 == 0 ? 3 : 5);
        group.world.network().delay(millis(1), millis(3));
        for (int bout = 0; bout < 4; bout++) {
            new Bout(group, 3, 5).withCleanStops().run();
            assertThat(group.settlesWithin(30_000))
                    .as("seed %d, bout %d: %s", seed, bout, group)
                    .isTrue();
        }
    }

    /** One of two voters goes on alone once the other has lost its disk, which no majority has agreed to. */
    @ParameterizedTest
    @MethodSource("io.starling.cluster.consensus.Group#seeds")
    void doesSoWithTwoVotersToo(long seed) {
        Group group = Group.running(seed, seed % 2 == 0 ? 2 : 3);
        group.world.network().delay(millis(1), millis(3));
        for (int bout = 0; bout < 4; bout++) {
            var faults = new Bout(group, 2, 3);
            faults.run();
            assertThat(group.settlesWithin(30_000) || (vouch(group, faults.badDisk) && group.settlesWithin(30_000)))
                    .as("seed %d, bout %d: %s", seed, bout, group)
                    .isTrue();
            // The next disk may go bad only once the last change of voters is committed.
            group.world.runFor(millis(300));
        }
    }

    /** Does as a restarted voter asks whose only partner has lost its disk. Returns whether one has asked. */
    private static boolean vouch(Group group, String badDisk) {
        group.world.nodes().forEach(node -> node.notes.named.clear());
        group.world.runFor(millis(1_000));
        for (SimNode node : group.world.nodes()) {
            String note = "newest-" + node.notes.owner();
            if (node.notes.named.contains(note) && !node.name().equals(badDisk)) {
                assertThat(group.replicas.get(node.name()).consensus.voters())
                        .contains(node.name())
                        .isSubsetOf(node.name(), badDisk);
                assertThat(group.lastCompany.get(node.name())).containsExactlyInAnyOrder(node.name(), badDisk);
                node.crash();
                node.notes.write(note, 1);
                group.start(node.name());
                return true;
            }
        }
        return false;
    }

    /** Some seconds of faults, in which one node's disk may go bad again and again. */
    private static final class Bout {
        private final Group group;
        private final World world;
        private final Network network;
        private final Random random;
        private final String badDisk;
        private final int fewVoters;
        private final int manyVoters;
        private final List<Runnable> pastDisks = new ArrayList<>();
        private final Set<Long> seen = new HashSet<>();
        private final Map<String, Group.Replica> stopping = new TreeMap<>();

        /** Each bout leaves some kinds of fault out, so that the others can go deep. */
        private final List<Fault> faults = new ArrayList<>();

        private final double faultChance;
        private final double delayChance;

        private interface Fault {
            void strike(String sender, String receiver);
        }

        Bout(Group group, int fewVoters, int manyVoters) {
            this.group = group;
            this.fewVoters = fewVoters;
            this.manyVoters = manyVoters;
            world = group.world;
            network = world.network();
            random = new Random(world.random().nextLong());
            badDisk = any(group.wanted);
            faultChance = 0.05 + 0.5 * random.nextDouble();
            delayChance = random.nextBoolean() ? 0 : 0.5 * random.nextDouble();
            group.periodNanos = millis(any(List.of(5, 20, 200)));
            pastDisks.add(world.node(badDisk).backUp());
            List<Fault> all = List.of(
                    (sender, receiver) -> network.isolate(List.of(sender)),
                    (sender, receiver) -> partition(List.of(sender)),
                    (sender, receiver) -> partition(List.of(sender, receiver)),
                    (sender, receiver) -> partition(List.of(sender, badDisk)),
                    (sender, receiver) -> partition(List.of(sender, receiver, any(ALL))),
                    (sender, receiver) -> ALL.forEach(other -> network.hold(sender, other)),
                    (sender, receiver) -> ALL.forEach(other -> network.hold(other, receiver)),
                    (sender, receiver) -> network.cut(sender, receiver),
                    (sender, receiver) -> pause(sender),
                    (sender, receiver) -> failPowerInNextSync(any(List.of(sender, receiver))),
                    (sender, receiver) -> soon(() -> restart(sender, world.node(sender)::powerLoss)),
                    (sender, receiver) -> soon(() -> ALL.forEach(name -> restart(name, world.node(name)::powerLoss))),
                    (sender, receiver) -> soon(() -> restart(badDisk, any(pastDisks))),
                    (sender, receiver) -> soon(() -> restart(badDisk, any(pastDisks))),
                    (sender, receiver) -> soon(() -> restart(badDisk, world.node(badDisk)::wipe)),
                    (sender, receiver) -> soon(() -> handOver(any(ALL))),
                    (sender, receiver) -> changeVoters());
            all.stream().filter(fault -> random.nextInt(5) < 2).forEach(faults::add);
            faults.add((sender, receiver) -> network.heal());
        }

        Bout withCleanStops() {
            List<Runnable> stoppedDisks = new ArrayList<>(pastDisks);
            faults.add((sender, receiver) -> stopCleanly(sender, () -> {}));
            faults.add((sender, receiver) -> stopCleanly(
                    badDisk, () -> stoppedDisks.add(world.node(badDisk).backUp())));
            faults.add((sender, receiver) -> soon(() -> restart(badDisk, stoppedDisks.get(stoppedDisks.size() - 1))));
            return this;
        }

        private void stopCleanly(String name, Runnable left) {
            if (world.node(name).up()) {
                stopping.put(name, group.replicas.get(name));
                group.leave(name, () -> {
                    left.run();
                    soon(() -> restart(name, world.node(name)::powerLoss));
                });
            }
        }

        void run() {
            network.tap(this::onSend);
            for (int step = 0; step < 12; step++) {
                if (random.nextInt(3) == 0) {
                    changeVoters();
                }
                if (random.nextInt(3) == 0) {
                    mend();
                }
                any(faults).strike(group.leader().orElse(any(ALL)), any(ALL));
                world.runFor(random.nextLong(millis(1_000)));
            }
            network.tap((from, to, message) -> message);
            world.runFor(millis(100));
            // A process that has got no receipts ends all the same.
            stopping.keySet().stream()
                    .filter(name -> stopping.get(name).equals(group.replicas.get(name)))
                    .forEach(name -> world.node(name).powerLoss());
            mend();
        }

        private void mend() {
            ALL.forEach(this::sparePower);
            group.mend();
        }

        private void sparePower(String name) {
            world.node(name).disk(Address.SEQUENCER).failPowerAtSync(0, () -> {});
        }

        private Envelope onSend(Address from, Address to, Envelope message) {
            if (!isNews(from, message)) {
                return message;
            }
            if (from.node().equals(badDisk)) {
                pastDisks.add(world.node(badDisk).backUp());
            }
            if (random.nextDouble() < faultChance) {
                any(faults).strike(from.node(), to.node());
            }
            if (random.nextDouble() < delayChance) {
                world.after(random.nextLong(millis(600)), () -> deliverLate(from, to.node(), message));
                return random.nextBoolean() ? message : null;
            }
            return message;
        }

        /** Out of order, which is worse than any real link. */
        private void deliverLate(Address from, String to, Envelope message) {
            if (world.node(to).up()) {
                world.node(to)
                        .env(Address.SEQUENCER)
                        .execute(() -> group.replicas.get(to).onMessage(from, message));
            }
        }

        /** Whether it is a vote, or the first message to tell of a new leader, roster or process. */
        private boolean isNews(Address from, Envelope message) {
            RaftPacket packet = message.getConsensus().getRaft();
            if (!message.getConsensus().hasRaft()) {
                long echo = message.getConsensus().getStanding().getEcho();
                return echo != 0 && seen.add(echo + from.hashCode());
            }
            boolean news = switch (packet.getKind()) {
                case VOTE_WANTED, VOTE -> true;
                case APPEND, APPENDED -> seen.add(packet.getFromSeat() + packet.getTerm());
                default -> false;
            };
            for (RaftEntry entry : packet.getEntriesList()) {
                news |= entry.hasChange() && seen.add(entry.getIndex() << 32 | entry.getTerm());
            }
            return news;
        }

        private void partition(List<String> side) {
            network.heal();
            network.isolate(side);
        }

        private void pause(String name) {
            if (world.node(name).up()) {
                world.node(name).pause();
                world.after(random.nextLong(millis(1_000)), world.node(name)::resume);
            }
        }

        private void failPowerInNextSync(String name) {
            SimNode node = world.node(name);
            node.disk(Address.SEQUENCER).failPowerAtSync(1, () -> restart(name, node::powerLoss));
        }

        private void restart(String name, Runnable stop) {
            stop.run();
            world.after(random.nextLong(millis(50)), () -> {
                if (!world.node(name).up()) {
                    sparePower(name);
                    group.start(name);
                }
            });
        }

        private void handOver(String heir) {
            group.leader()
                    .ifPresent(leader -> group.replicas.get(leader).consensus.handOver(heir));
        }

        private void changeVoters() {
            List<String> names = new ArrayList<>(ALL);
            Collections.shuffle(names, random);
            group.wanted = names.subList(0, random.nextBoolean() ? fewVoters : manyVoters);
        }

        /** After the step that is sending. */
        private void soon(Runnable fault) {
            world.after(random.nextLong(millis(4)), fault);
        }

        private <T> T any(List<T> items) {
            return items.get(random.nextInt(items.size()));
        }
    }
}
