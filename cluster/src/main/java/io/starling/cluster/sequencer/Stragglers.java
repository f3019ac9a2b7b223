package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the nodes that are steadily later than the rest, so that they lose their work before they hold up the city. */
final class Stragglers {
    private static final Logger LOG = LoggerFactory.getLogger(Stragglers.class);

    /** In a smaller cluster the others could not be expected to take on a node's whole work. */
    private static final int LEAST_MEMBERS = 8;

    private static final long MARGIN_NANOS = MILLISECONDS.toNanos(15);
    /** A process that runs for 5 ms in every 50 is about 20 ms late on average. */
    private static final long TIMER_MARGIN_NANOS = MILLISECONDS.toNanos(11);

    private static final int STRIKES = 3;
    private static final int LEADER_STRIKES = 6;
    private static final long FIRST_REST_MICROS = MINUTES.toMicros(1);
    private static final long REST_MICROS = MINUTES.toMicros(5);
    private static final long WARM_UP_MICROS = SECONDS.toMicros(45);
    private static final long NEW_RELAY_MICROS = SECONDS.toMicros(10);
    private static final long ELECTION_MICROS = SECONDS.toMicros(4);

    private final ClusterState state;
    private final Roster roster;
    private final long firstVersion;
    private final long firstSnapshot;
    private final Map<String, Integer> strikes = new HashMap<>();
    private final Map<Peer, Long> warmAt = new HashMap<>();
    private final Set<Peer> relaying = new HashSet<>();

    /** By machine. A new relay slows its whole machine while it compiles its code, and so would its successor. */
    private final Map<String, Long> graceUntil = new HashMap<>();

    private boolean reviewed;
    private int leaderStrikes;

    Stragglers(ClusterState state, Roster roster) {
        this.state = state;
        this.roster = roster;
        firstVersion = state.version();
        firstSnapshot = state.snapshot();
    }

    /** Takes whether the cluster is calm. If it is not, a host may lag through no fault of its own. */
    void plan(
            List<Presence> present, List<String> voters, long paceNanos, boolean calm, Reconfiguration.Builder change) {
        if (present.size() < LEAST_MEMBERS) {
            return;
        }
        warmAt.keySet().removeIf(peer -> !state.isMember(peer));
        relaying.removeIf(peer -> !state.isMember(peer));
        graceUntil.values().removeIf(until -> until < state.snapshot());
        Relays relays = new Relays(state, voters, roster.patience());
        Set<String> central = state.centralNodes(voters);
        long timerLimit = limit(present.stream().map(member -> member.vitals.getLateNanos())) + TIMER_MARGIN_NANOS;
        // Whether a report falls just before or just after a cut is chance.
        long lagLimit = limit(present.stream().map(Stragglers::lagNanos)) + MARGIN_NANOS + 2 * paceNanos;
        long resting = state.members().values().stream()
                .filter(node -> node.getSlowUntil() > state.snapshot())
                .count();
        // One report must not be enough, and it stands for several rounds where reports are far apart.
        int enough = 2 * STRIKES * roster.patience().periods();
        boolean loaded = present.stream().anyMatch(Stragglers::hasObjects);
        for (Presence presence : present) {
            String name = Spread.name(presence.record);
            NodeRecord member = Objects.requireNonNull(state.members().get(name));
            if ((loaded && central.contains(name)) || hasObjects(presence)) {
                // One that worked under the leader before this one needs only to get over the election.
                boolean inherited =
                        member.getAdmission() <= firstVersion && state.snapshot() < firstSnapshot + ELECTION_MICROS;
                warmAt.putIfAbsent(member.getPeer(), state.snapshot() + (inherited ? ELECTION_MICROS : WARM_UP_MICROS));
            }
            if (relays.isRelay(member) && relaying.add(member.getPeer()) && reviewed) {
                graceUntil.put(member.getMachine(), state.snapshot() + NEW_RELAY_MICROS);
            }
            // A process is slow at its first work anyway, while it compiles its code.
            boolean warm = state.snapshot() > warmAt.getOrDefault(member.getPeer(), Long.MAX_VALUE)
                    && !graceUntil.containsKey(member.getMachine());
            boolean lags = calm && lagNanos(presence) > lagLimit && !hasSuspectRelay(member, relays);
            boolean late = warm && (presence.vitals.getLateNanos() > timerLimit || lags);
            int count = Math.max(0, strikes.getOrDefault(name, 0) + (late ? 2 : -1));
            strikes.put(name, Math.min(count, enough));
            boolean known = member.getSlowUntil() > state.snapshot();
            boolean due = member.getSlowUntil() < state.snapshot() + FIRST_REST_MICROS / 2;
            if (count >= enough && due && (known || resting++ < present.size() / LEAST_MEMBERS)) {
                LOG.warn(
                        "Taking work from {}: its timers run {} ms late, and its regions {} ms",
                        name,
                        NANOSECONDS.toMillis(presence.vitals.getLateNanos()),
                        NANOSECONDS.toMillis(lagNanos(presence)));
                long restMicros = member.getSlowUntil() == 0 ? FIRST_REST_MICROS : REST_MICROS;
                change.addJoined(member.toBuilder().setSlowUntil(state.snapshot() + restMicros));
            }
        }
        reviewed = true;
    }

    /**
     * Returns a voter that should lead in place of a leader that is short of CPU. Such a leader may be too far behind
     * with its heartbeats to commit anything, so this is asked at each of its own, and needs no entry.
     */
    Optional<String> successorOf(Presence leader, List<Presence> voters) {
        long lateNanos = leader.vitals.getLateNanos();
        Optional<Presence> promptest =
                voters.stream().min(Comparator.comparingLong(voter -> voter.vitals.getLateNanos()));
        boolean slow = state.members().size() >= LEAST_MEMBERS
                && promptest.isPresent()
                && lateNanos > 4 * promptest.get().vitals.getLateNanos() + MARGIN_NANOS;
        leaderStrikes = slow ? leaderStrikes + 1 : 0;
        return promptest.filter(voter -> leaderStrikes >= LEADER_STRIKES).map(voter -> Spread.name(voter.record));
    }

    private static boolean hasObjects(Presence presence) {
        return presence.hosts.values().stream()
                .flatMap(host -> host.report().getRegionsList().stream())
                .anyMatch(region -> region.getObjects() > 0);
    }

    /** A slow relay makes its whole group lag. */
    private boolean hasSuspectRelay(NodeRecord member, Relays relays) {
        return relays.of(member).stream()
                .flatMap(group -> Relays.relaysOf(group).stream())
                .anyMatch(relay -> !relay.equals(Spread.name(member)) && strikes.getOrDefault(relay, 0) > 0);
    }

    /** The lag of its quickest host. One late host among several has a hot region, which is the balancer's to cure. */
    private static long lagNanos(Presence presence) {
        return presence.hosts.values().stream()
                .mapToLong(Presence.Host::lagNanos)
                .min()
                .orElse(0);
    }

    private static long limit(Stream<Long> values) {
        List<Long> sorted = values.sorted().toList();
        return 2 * sorted.get(sorted.size() * 3 / 4);
    }
}
