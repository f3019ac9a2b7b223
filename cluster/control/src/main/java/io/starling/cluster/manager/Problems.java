package io.starling.cluster.manager;

import io.starling.api.v1.ClusterStatusOrBuilder;
import io.starling.api.v1.HostStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.cluster.manager.members.Census;
import io.starling.cluster.manager.members.Links;
import io.starling.cluster.manager.members.Membership;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.manager.roles.Replicas;
import io.starling.cluster.sources.SourceProblems;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.CutNews;
import io.starling.cluster.wire.Loss;
import io.starling.cluster.wire.NodeRecord;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.List;

/** Puts what is wrong with the cluster into words, the gravest first. */
final class Problems {
    /** With the usual lag, this is when its results would be stale. */
    private static final long LATE_MS = 250;

    private static final int MOST_PROBLEMS = 40;
    private static final int MOST_NAMES = 12;

    private final Configuration configuration;
    private final Roll roll;
    private final Membership membership;
    private final Census census;
    private final CutNews news;
    private final List<String> found = new ArrayList<>();

    Problems(Configuration configuration, Roll roll, Membership membership, CutNews news) {
        this.configuration = configuration;
        this.roll = roll;
        this.membership = membership;
        census = new Census(configuration);
        this.news = news;
    }

    /** Why a leader cannot act, and whom it waits for. */
    static String ofNoMajority(Configuration configuration, Roll roll, int recentSize, String leader, long nowNanos) {
        List<String> answering = roll.answering(nowNanos).stream()
                .map(contact -> Configuration.name(contact.node()))
                .toList();
        List<String> silent = configuration.recentMembers().stream()
                .map(Configuration::name)
                .filter(node -> !answering.contains(node))
                .distinct()
                .toList();
        return "%s leads, but hears from only %d nodes. It needs a majority of the %d that the cluster has had in the last ten minutes. It waits for %s."
                .formatted(
                        leader,
                        answering.size(),
                        Math.max(recentSize, configuration.members().size()),
                        some(silent));
    }

    List<String> of(ClusterStatusOrBuilder status, List<String> wantedVoters, List<String> ofData) {
        if (!configuration.outage().isEmpty()) {
            found.add(configuration.outage());
        }
        news.getRefusingList()
                .forEach(node -> found.add("Live writes that were sent to " + node
                        + " have not applied there or elsewhere, so results are stale."));
        news.getLateSendersList()
                .forEach(sender -> found.add(SpacePrefix.line(
                        sender.getSpace(),
                        "Live writes from the client " + sender.getName()
                                + " wait or have failed, so the results that they could change are stale.")));
        news.getTrailingList()
                .forEach(node -> found.add("Gateway " + node + " is far behind the others, so it refuses callers."));
        found.addAll(SourceProblems.of(news));
        long thin = status.getShardsList().stream()
                .filter(shard -> shard.getCopies() < Replicas.COPIES)
                .count();
        boolean alone =
                configuration.hasOneDisk() && configuration.recentMembers().size() == 1;
        if (configuration.awaitsSecondDisk()) {
            found.add(Configuration.LACKS_SECOND_DISK);
        } else if (configuration.solo() && !alone) {
            found.add("The cluster began as one node, and some writes are still on that node's disk alone."
                    + " Once a second ledger node has joined, new writes wait until it has a copy of every shard.");
        }
        if (thin > 0 && !alone) {
            found.add(thin + " shards have fewer than " + Replicas.COPIES + " up-to-date copies.");
            addDrained();
        }
        found.addAll(SpreadProblems.of(configuration, roll, news.getVotersList()));
        addVoters(wantedVoters);
        addBareMajority();
        found.addAll(ofData);
        ClusterTime.problem(news.getClockGapMicros()).ifPresent(found::add);
        addLinks();
        configuration.members().forEach(this::addHealth);
        status.getNodesList().forEach(this::addLateHost);
        if (found.size() > MOST_PROBLEMS) {
            int more = found.size() - MOST_PROBLEMS + 1;
            found.subList(MOST_PROBLEMS - 1, found.size()).clear();
            found.add("There are " + more + " more problems.");
        }
        return found;
    }

    private void addDrained() {
        List<String> drained = configuration.members().stream()
                .filter(node ->
                        node.getMayKeepCopies() && node.getDrain() == NodeRecord.Drain.FULL && !node.getLeaving())
                .map(Configuration::name)
                .toList();
        boolean tooFew = configuration.shards().stream().anyMatch(shard -> shard.getReplicasCount() < Replicas.COPIES);
        if (tooFew && !drained.isEmpty()) {
            found.add("The missing copies do not go to " + some(drained)
                    + ", because of a drain. Add a node, or run `starling drain --undo " + drained.get(0) + "`.");
        }
    }

    private void addVoters(List<String> wanted) {
        List<String> voters = news.getVotersList();
        for (String voter : voters) {
            NodeRecord member = configuration.member(voter);
            if (member == null || member.getHealth() == NodeRecord.Health.SILENT) {
                found.add("Voter " + voter + " is down.");
            } else if (news.getLaggingVotersList().contains(voter)) {
                found.add("Voter " + voter + " is not up to date yet.");
            }
        }
        wanted.stream()
                .filter(node -> !voters.contains(node))
                .forEach(node -> found.add("Voter " + node + " is not up to date yet."));
        if (wanted.size() == 1 && !wanted.containsAll(configuration.keepers())) {
            found.add("The cluster has only one voter, " + wanted.get(0)
                    + ", and cannot outlive its disk. Give two more nodes the role voter.");
        }
        List<Loss> losses = configuration.losses().stream()
                .filter(loss -> Census.isUnreplaced(loss, configuration))
                .toList();
        int size = configuration.members().size();
        int before = losses.stream().mapToInt(Loss::getMembers).max().orElse(0);
        if (voters.size() < 5 && size < 5 && Math.min(before, size + losses.size()) >= 5) {
            found.add("The cluster has lost nodes, and has " + voters.size() + " voters in place of 5.");
        }
    }

    private void addBareMajority() {
        int counted = census.counted().size();
        int size = census.sizeWith(counted, news.getSnapshot());
        if (size > counted && 2 * (counted - 1) <= size) {
            found.add(
                    "One more crash would stop the cluster, which needs a majority of the %d nodes that it has had in the last ten minutes. Start, replace or drain %s."
                            .formatted(size, some(census.missing(news.getSnapshot()))));
        }
    }

    private void addLinks() {
        for (Links.Link link : membership.links().bad()) {
            found.add("The link between " + link.one() + " and " + link.other()
                    + " is bad: both run, but their connections fail.");
        }
    }

    private void addHealth(NodeRecord member) {
        String name = Configuration.name(member);
        if (roll.isWithdrawn(member)) {
            found.add("Node " + name + " is too slow for fresh results, so it has closed its port for now."
                    + " Check its CPU and its links.");
        } else if (roll.keepsCrashing(member)) {
            found.add("Node " + name + " keeps restarting, so its copies and its vote go to others. Read its log.");
        } else if (membership.flaps().includes(member)) {
            found.add("Node " + name + " keeps falling silent, so it gets no work. Check its machine and its links.");
        } else if (member.getHealth() == NodeRecord.Health.SILENT) {
            found.add("Node " + name + " does not answer the leader.");
        } else if (member.getHealth() == NodeRecord.Health.SLOW) {
            found.add("Node " + name + " has been short of CPU or badly connected, so it gets no work for now.");
        } else if (membership.laggards().rests(member) && news.getLaggingList().contains(name)) {
            found.add("Gateway " + name + " keeps lagging behind the others, so clients are led past it for now.");
        }
    }

    /** A host that is late where its twin is not delays nobody, but it leaves its regions without a spare. */
    private void addLateHost(NodeStatus node) {
        int behindMs = node.getHostsList().stream()
                .mapToInt(HostStatus::getBehindMs)
                .max()
                .orElse(0);
        if (behindMs > LATE_MS && isAnswering(node.getName())) {
            found.add("The regions of " + node.getName() + " are " + behindMs + " ms behind.");
        }
    }

    private boolean isAnswering(String node) {
        NodeRecord member = configuration.member(node);
        return member != null && member.getHealth() != NodeRecord.Health.SILENT;
    }

    static String some(List<String> names) {
        String first = String.join(", ", names.subList(0, Math.min(MOST_NAMES, names.size())));
        return names.size() > MOST_NAMES ? first + " and " + (names.size() - MOST_NAMES) + " more" : first;
    }
}
