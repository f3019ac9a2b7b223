package io.starling.server.process;

import io.starling.cluster.agent.Lookout;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Platform;
import io.starling.cluster.wire.KnownVoters;
import io.starling.server.disk.DataFolder;
import io.starling.server.runtime.Slots;
import io.starling.server.transport.WireVersions;
import io.starling.server.transport.WireVersions.Answer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds back a member whose folder is outdated, while its cluster runs an earlier release at such a level. A folder from
 * before the first level is converted as its node starts, which cannot be undone. So that one also waits for most voters.
 */
final class UpgradeGate {
    private static final Logger LOG = LoggerFactory.getLogger(UpgradeGate.class);

    /** A running cluster calls a node that it misses several times in this period. */
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int PERIODS_PER_LINE = 60;

    private final String self;
    private final WireVersions versions;
    private final Set<String> asked = new TreeSet<>();

    private final boolean hasVote;
    private final Lookout lookout;

    /** @param voters as the node's folder has them, or none if it was no voter */
    UpgradeGate(
            String self,
            List<String> seeds,
            KnownVoters voters,
            long clusterId,
            Platform platform,
            WireVersions versions) {
        this.self = self;
        this.versions = versions;
        hasVote = voters.getNamesCount() > 0;
        asked.addAll(seeds);
        lookout = platform.spawn(Address.AGENT, env -> new Lookout(env, seeds, voters, clusterId));
    }

    /** A new folder is outdated too, but has nothing to protect. */
    static boolean holdsBack(DataFolder folder) {
        return folder.isOfEarlierFormat()
                || (folder.isOutdated() && Lookout.hasCluster(folder.diskOf(Slots.name(Address.AGENT))));
    }

    /** For a new node, which a release that shares no level with it turns away without a word. It asks in the background. */
    static void warnOfStrangers(List<String> seeds) {
        var asker = new Thread(
                () -> seeds.stream()
                        .filter(WireVersions::isStranger)
                        .findFirst()
                        .ifPresent(seed -> LOG.warn(
                                "This node cannot join, since {} runs a release that shares no level with this one. Start"
                                        + " this node on that release, or stop all nodes and start them on the later one.",
                                seed)),
                "seed-versions");
        asker.setDaemon(true);
        asker.start();
    }

    /**
     * Blocks until the node may start.
     *
     * @param converts whether its start closes the folder to the release that wrote it
     */
    void await(boolean converts) {
        String said = "";
        for (int period = 0; ; period++) {
            LockSupport.parkNanos(PERIOD_NANOS);
            Optional<String> obstacle = obstacle(converts);
            if (obstacle.isEmpty()) {
                return;
            } else if (!obstacle.get().equals(said) || period % PERIODS_PER_LINE == 0) {
                said = obstacle.get();
                LOG.warn(
                        "This node waits, and has not changed its folder, which an earlier release wrote: {}. To upgrade,"
                                + " stop all nodes and start them on this release. To go back, start this node on the"
                                + " earlier release.",
                        said);
            }
        }
    }

    Optional<String> obstacle(boolean converts) {
        Lookout.Census census = lookout.census();
        List<String> voters = census.voters().getNamesList();
        asked.addAll(voters);
        asked.remove(self);
        Map<String, Answer> answers = new TreeMap<>(Map.of(self, Answer.SAME));
        asked.forEach(node -> answers.put(node, WireVersions.ask(node)));
        List<String> others =
                asked.stream().filter(node -> answers.get(node) == Answer.OTHER).toList();
        Optional<String> caller = versions.takeOtherCaller();
        if (lookout.hasFoundLevel()) {
            return Optional.empty(); // The cluster went on while this node was away.
        } else if (!others.isEmpty() || caller.isPresent()) {
            return Optional.of(
                    "another release runs on " + (others.isEmpty() ? caller.orElseThrow() : String.join(", ", others)));
        }
        // A member of this cluster that runs has passed its own gate, or was admitted by one that has.
        if (!converts || lookout.hasFoundMember() || (!hasVote && !lookout.hasCluster())) {
            return Optional.empty();
        } else if (!hasVote) {
            return Optional.of("it has no vote, and no member of its cluster has been heard to run this release");
        }
        // The cluster cannot serve without a majority of the voters, so waiting for one costs nothing.
        List<String> silent = voters.stream()
                .filter(node ->
                        answers.get(node) == Answer.NONE || !census.heard().contains(node))
                .toList();
        return 2 * silent.size() < voters.size()
                ? Optional.empty()
                : Optional.of("it cannot tell which release its cluster runs, with no answer from "
                        + String.join(", ", silent)
                        + ". If those are gone for good, start nodes with empty folders under their names");
    }
}
