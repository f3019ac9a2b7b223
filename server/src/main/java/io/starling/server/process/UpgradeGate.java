package io.starling.server.process;

import io.starling.cluster.agent.Lookout;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Platform;
import io.starling.cluster.wire.KnownVoters;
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
 * Holds back a node whose folder is of an earlier format, until its cluster runs this release. The conversion cannot be
 * undone, so a node that made it alone could neither join nor go back.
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

    /** Blocks until the folder may be converted. */
    void await() {
        String said = "";
        for (int period = 0; ; period++) {
            LockSupport.parkNanos(PERIOD_NANOS);
            Optional<String> obstacle = obstacle();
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

    Optional<String> obstacle() {
        Lookout.Census census = lookout.census();
        List<String> voters = census.voters().getNamesList();
        asked.addAll(voters);
        asked.remove(self);
        Map<String, Answer> answers = new TreeMap<>(Map.of(self, Answer.SAME));
        asked.forEach(node -> answers.put(node, WireVersions.ask(node)));
        List<String> others =
                asked.stream().filter(node -> answers.get(node) == Answer.OTHER).toList();
        Optional<String> caller = versions.takeOtherCaller();
        if (!others.isEmpty() || caller.isPresent()) {
            return Optional.of(
                    "another release runs on " + (others.isEmpty() ? caller.orElseThrow() : String.join(", ", others)));
        }
        // A member of this cluster that runs has passed its own gate, or was admitted by one that has.
        if (lookout.hasFoundMember() || (!hasVote && !lookout.hasCluster())) {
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
                        + String.join(", ", silent));
    }
}
