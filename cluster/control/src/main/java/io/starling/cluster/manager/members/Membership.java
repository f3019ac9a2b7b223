package io.starling.cluster.manager.members;

import io.starling.api.v1.DrainRequest;
import io.starling.cluster.env.Level;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.state.Place;
import io.starling.cluster.wire.Absence;
import io.starling.cluster.wire.AbsenceList;
import io.starling.cluster.wire.CutNews;
import io.starling.cluster.wire.Loss;
import io.starling.cluster.wire.Losses;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits new processes, removes lost ones, and records drains and health. */
public final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

    private static final long UNPLANNED = Long.MAX_VALUE;

    private final Configuration configuration;
    private final Roll roll;
    private final Admission admission;
    private final Health health;

    private final Map<String, NodeRecord.Drain> drains = new TreeMap<>();
    /** Those of the last change, which may not be committed yet. */
    private Map<String, NodeRecord.Drain> proposedDrains = Map.of();

    /** By member, the version that will take an operator's word on its drain. */
    private final Map<String, Long> words = new TreeMap<>();

    /** By member, when an operator said that its disk is lost. */
    private final Map<String, Long> diskLostNanos = new TreeMap<>();

    private final Set<String> leavers = new HashSet<>();
    private final Set<String> crowdedOut = new HashSet<>();
    private final Map<String, List<Long>> requestIds = new TreeMap<>();
    /** The absent nodes, machines and zones to give up, by the request's id. */
    private final Map<Long, DrainRequest> retirements = new TreeMap<>();

    public Membership(Configuration configuration, Roll roll, String leader, long nowNanos) {
        this.configuration = configuration;
        this.roll = roll;
        admission = new Admission(configuration, roll, leader);
        health = new Health(configuration, roll, leader, nowNanos);
    }

    public Laggards laggards() {
        return health.laggards;
    }

    public Overload overload() {
        return health.overload;
    }

    public Flaps flaps() {
        return health.flaps;
    }

    public Links links() {
        return health.links;
    }

    /** The member that the request names, by its name or its public address. */
    public Optional<NodeRecord> named(DrainRequest request) {
        return configuration.members().stream()
                .filter(member -> isCalled(member, request.getNode()))
                .findFirst();
    }

    /**
     * Has the next change say so, even if the member is like that already: only its commit shows that no later leader
     * has said otherwise. A brief drain of a node that is fully drained is its word that it stops.
     */
    public void drain(NodeRecord member, DrainRequest request, long requestId, long nowNanos) {
        String name = Configuration.name(member);
        if (request.getDiskLost()) {
            diskLostNanos.put(name, nowNanos);
        }
        requestIds.computeIfAbsent(name, unused -> new ArrayList<>()).add(requestId);
        if (!request.getBrief()) {
            words.put(name, UNPLANNED);
        }
        if (request.getBrief() && isCrowdedOut(member)) {
            crowdedOut.add(name);
        } else {
            crowdedOut.remove(name);
        }
        if (request.getUndo()) {
            drains.put(name, NodeRecord.Drain.NONE);
        } else if (request.getBrief() && drainOf(member) == NodeRecord.Drain.FULL) {
            drains.put(name, NodeRecord.Drain.FULL);
            leavers.add(name);
        } else {
            drains.put(name, request.getBrief() ? NodeRecord.Drain.BRIEF : NodeRecord.Drain.FULL);
        }
    }

    /** Has the next change outdate a request that is refused, whose late copy might otherwise find the obstacle gone. */
    public void refuseDrain(NodeRecord member) {
        drains.put(Configuration.name(member), drainOf(member));
        words.put(Configuration.name(member), UNPLANNED);
    }

    /** Whether a word on the node's drain has yet to be committed. */
    public boolean awaitsWord(NodeRecord member) {
        return words.getOrDefault(Configuration.name(member), 0L) > configuration.version();
    }

    /** Whether the request's sender has not seen the last word on the node's drain. */
    public boolean isOutdated(DrainRequest request, NodeRecord node) {
        return request.getSeen() != 0 && request.getSeen() < node.getDrainVersion();
    }

    /** Has a member that is stopping hand over its copies and its vote too. */
    public void crowdOut(NodeRecord member) {
        String name = Configuration.name(member);
        if (drains.putIfAbsent(name, NodeRecord.Drain.FULL) == null) {
            leavers.add(name);
            crowdedOut.add(name);
        }
    }

    /** Has a member that is stopping count towards no majority, while it keeps its copies and its vote. */
    public void excuse(NodeRecord member) {
        if (!drains.containsKey(Configuration.name(member))) {
            leavers.add(Configuration.name(member));
        }
    }

    /** The absent node that the request is to give up, or the absent nodes of its machine or zone. */
    public List<NodeRecord> retiredBy(DrainRequest request) {
        if (request.getUndo() || request.getBrief() || named(request).isPresent()) {
            return List.of();
        }
        List<NodeRecord> meant = Stream.concat(
                        configuration.absences().stream().map(Absence::getNode),
                        configuration.losses().stream().map(Loss::getNode).filter(this::isAbsent))
                .filter(node -> isMeant(node, request.getNode()))
                .toList();
        return meant.stream().anyMatch(node -> isOutdated(request, node)) ? List.of() : meant;
    }

    /** Has the next change carry out such a request. */
    public void retire(DrainRequest request, long requestId) {
        LOG.info("Retiring {}, which is absent", request.getNode());
        retirements.put(requestId, request);
    }

    private Optional<DrainRequest> retirementOf(NodeRecord node) {
        return retirements.values().stream()
                .filter(request -> isMeant(node, request.getNode()))
                .max(Comparator.comparing(DrainRequest::getDiskLost));
    }

    private boolean isAbsent(NodeRecord node) {
        return configuration.member(Configuration.name(node)) == null;
    }

    private static boolean isCalled(NodeRecord node, String name) {
        return !name.isEmpty() && (name.equals(Configuration.name(node)) || name.equals(node.getApi()));
    }

    private boolean isMeant(NodeRecord node, String name) {
        return isCalled(node, name)
                || Stream.of(Place.values()).anyMatch(place -> name.equals(place.of(node)) && isAbsent(place, name));
    }

    /** A place that has merely lost some of its nodes is not, and must not be called retired. */
    private boolean isAbsent(Place place, String name) {
        return !name.isEmpty()
                && (configuration.places().awaited(place).map(place::of).anyMatch(name::equals)
                        || configuration.members().stream().map(place::of).noneMatch(name::equals));
    }

    /** As it will be once all that has been asked is committed. */
    public NodeRecord.Drain drainOf(NodeRecord member) {
        String name = Configuration.name(member);
        return drains.getOrDefault(name, proposedDrains.getOrDefault(name, member.getDrain()));
    }

    private boolean isCrowdedOut(NodeRecord member) {
        String name = Configuration.name(member);
        return (drains.containsKey(name) || proposedDrains.containsKey(name))
                ? crowdedOut.contains(name)
                : member.getCrowdedOut();
    }

    /** Whether some drain has yet to go into a change. */
    public boolean hasDrains() {
        return !drains.isEmpty() || !retirements.isEmpty();
    }

    /** Takes what gives the node that relays for a member, or else that member, and whether an upgrade is uncommitted. */
    public void plan(
            Reconfiguration.Builder change,
            CutNews news,
            UnaryOperator<String> relayOf,
            boolean upgrading,
            long timeMicros,
            long nowNanos) {
        health.survey(news, nowNanos);

        proposedDrains = Map.of();
        List<Loss> losses = withoutRetired(rememberedLosses(timeMicros, upgrading));
        int size = configuration.members().size();
        for (NodeRecord member : configuration.members()) {
            String name = Configuration.name(member);
            if (health.isLost(member, nowNanos)) {
                LOG.warn(
                        "Removing {}, which has been silent for {} ms",
                        name,
                        roll.silentNanos(name, nowNanos) / 1_000_000);
                change.addRemoved(name);
                if (staysDrained(member)) {
                    change.addRetired(member.getPeer());
                }
                if (member.getDrain() == NodeRecord.Drain.FULL) {
                    size--;
                    countOneLess(losses);
                } else {
                    losses.add(
                            loss(member, timeMicros, member.getDrain() == NodeRecord.Drain.BRIEF ? 0 : size, losses));
                }
            } else if (roll.heardFrom(name).isEmpty() || roll.of(name).isPresent()) {
                review(member, health.of(member, relayOf.apply(name), nowNanos), change);
            }
        }

        if (!losses.equals(configuration.losses())) {
            change.setLosses(Losses.newBuilder().addAllLosses(losses));
        }
        admission.plan(change);
        for (Contact contact : roll.answering(nowNanos)) {
            if (!configuration.isMember(contact.node().getPeer())
                    && admission.admits(contact.beat())
                    && Level.runsAt(contact.node().getNewestLevel(), configuration.level())) {
                LOG.info("Admitting {}", Configuration.name(contact.node()));
                change.addJoined(contact.node().toBuilder()
                        .setAdmission(configuration.version() + 1)
                        .setHealth(health.ofNew(contact.node()))
                        .setDrainVersion(drainVersion(Configuration.name(contact.node())))
                        .setCatchingUp(isBehind(contact) && mostRunOn())
                        .setDrain(inheritedDrain(contact)));
            }
        }
        List<Absence> absences = Absences.after(configuration, change, news.getVotersList(), this::retirementOf);
        if (change.hasLosses() || !absences.equals(configuration.absences())) {
            change.setAbsences(AbsenceList.newBuilder().addAllAbsences(absences));
        }
        change.addAllDrainRequests(retirements.keySet());
        retirements.values().forEach(request -> retiredBy(request).forEach(node -> change.addRetired(node.getPeer())));
        retirements.clear();
        proposedDrains = Map.copyOf(drains);
        words.values().removeIf(version -> version <= configuration.version());
        words.replaceAll((name, version) -> configuration.version() + 1);
        drains.clear();
        leavers.clear();
        requestIds.clear();
    }

    /** Whether the node still reads its disk, or some copy that it had is not up to date yet, while the cluster serves without it. */
    private boolean isBehind(Contact contact) {
        String name = Configuration.name(contact.node());
        return configuration.outage().isEmpty()
                && (!contact.beat().hasLedger()
                        || IntStream.range(0, Shards.COUNT)
                                .anyMatch(shard -> Configuration.wholeCopies(
                                                        configuration.shards().get(shard))
                                                .contains(name)
                                        && !contact.isUpToDate(shard)));
    }

    private boolean mostRunOn() {
        return 2
                        * configuration.members().stream()
                                .filter(member -> !member.getCatchingUp()
                                        && roll.of(member).isPresent())
                                .count()
                > configuration.members().size();
    }

    /** A retired node no longer counts in the size before its own loss, or before an earlier one. */
    private List<Loss> withoutRetired(List<Loss> losses) {
        List<Loss> rest = new ArrayList<>();
        for (Loss loss : losses) {
            if (retirementOf(loss.getNode()).isPresent() && isAbsent(loss.getNode())) {
                countOneLess(rest);
            } else {
                rest.add(loss);
            }
        }
        return rest;
    }

    private static void countOneLess(List<Loss> losses) {
        losses.replaceAll(loss ->
                loss.toBuilder().setMembers(Math.max(0, loss.getMembers() - 1)).build());
    }

    private long drainVersion(String name) {
        NodeRecord before = configuration.member(name);
        if (before != null && !awaitsWord(before)) {
            return before.getDrainVersion();
        }
        return configuration.version() + 1;
    }

    /** Whether an operator has drained the member, unless it knows that already or is stopping. */
    public static Optional<Boolean> untoldDrain(NodeRecord member, Contact contact) {
        return Optional.of(member.getDrain() == NodeRecord.Drain.FULL)
                .filter(drained ->
                        !member.getLeaving() && drained != contact.beat().getDrained());
    }

    /** A node that was removed meanwhile may remember its drain by itself. One with an empty folder is a replacement. */
    private NodeRecord.Drain inheritedDrain(Contact contact) {
        Peer process = contact.node().getPeer();
        NodeRecord before = configuration.member(process.getNode());
        boolean drained = before != null
                ? staysDrained(before)
                : contact.beat().getDrained()
                        || retired()
                                .filter(last -> last.getNode().equals(process.getNode()))
                                .anyMatch(last ->
                                        last.equals(process) || contact.beat().getRestarted());
        return drained ? NodeRecord.Drain.FULL : NodeRecord.Drain.NONE;
    }

    /** An operator's drain outlasts a restart, unless it was finished and the node had said that it stops. */
    private boolean staysDrained(NodeRecord member) {
        return drainOf(member) == NodeRecord.Drain.FULL
                && !isCrowdedOut(member)
                && !(member.getLeaving() && configuration.hasLeft(member));
    }

    /** With those that the next change retires. */
    private Stream<Peer> retired() {
        return Stream.concat(
                configuration.retired(),
                retirements.values().stream()
                        .flatMap(request -> retiredBy(request).stream())
                        .map(NodeRecord::getPeer));
    }

    /** A node that keeps coming and going has one entry, with the largest size. */
    private static Loss loss(NodeRecord member, long timeMicros, int size, List<Loss> losses) {
        int most = size;
        for (Loss earlier : List.copyOf(losses)) {
            if (Configuration.name(earlier.getNode()).equals(Configuration.name(member))) {
                most = Math.max(most, earlier.getMembers());
                losses.remove(earlier);
            }
        }
        return Loss.newBuilder()
                .setNode(member)
                .setSnapshot(timeMicros)
                .setMembers(most)
                .build();
    }

    /** An absent node may run the earlier release, however long it has been cut off. */
    private List<Loss> rememberedLosses(long timeMicros, boolean upgrading) {
        List<Loss> kept = new ArrayList<>();
        for (Loss loss : configuration.losses()) {
            if (Census.isRecent(loss, timeMicros) || (upgrading && isAbsent(loss.getNode()))) {
                kept.add(loss);
            } else if (Census.isUnreplaced(loss, configuration)) {
                kept.add(loss.toBuilder().clearSnapshot().build());
            }
        }
        return kept;
    }

    /** The word may come before the node counts as absent. It holds until the node answers a later poll. */
    private boolean isDiskLost(NodeRecord member) {
        String name = Configuration.name(member);
        Long saidNanos = diskLostNanos.get(name);
        boolean answered = roll.of(member)
                .filter(contact -> saidNanos == null ? contact.hasAnswered() : contact.hasAnsweredSince(saidNanos))
                .isPresent();
        if (answered) {
            diskLostNanos.remove(name);
        }
        return !answered && (member.getDiskLost() || (saidNanos != null && drains.containsKey(name)));
    }

    private void review(NodeRecord member, NodeRecord.Health now, Reconfiguration.Builder change) {
        String name = Configuration.name(member);
        NodeRecord.Drain drain = drains.getOrDefault(name, member.getDrain());
        long restNanos = health.restNanos(member);
        boolean withdrawn = health.withdrawals.includes(member);
        long leadDelayNanos = health.slowLeaders.delayOf(member, now);
        boolean catchingUp =
                member.getCatchingUp() && roll.of(member).map(this::isBehind).orElse(true);
        boolean leaving = drain != NodeRecord.Drain.NONE && (member.getLeaving() || leavers.contains(name));
        boolean diskLost = drain == NodeRecord.Drain.FULL && isDiskLost(member);
        if (drains.containsKey(name)
                || now != member.getHealth()
                || diskLost != member.getDiskLost()
                || leaving != member.getLeaving()
                || catchingUp != member.getCatchingUp()
                || withdrawn != member.getWithdrawn()
                || leadDelayNanos != member.getLeadDelayNanos()
                || restNanos != member.getRestNanos()) {
            String more = leaving ? ". It stops" : withdrawn ? ". It is to keep its port closed" : "";
            LOG.info("{} is {}, and its drain is {}{}", name, now, drain, more);
            change.addAllDrainRequests(requestIds.getOrDefault(name, List.of()));
            change.addJoined(member.toBuilder()
                    .setDrain(drain)
                    .setDrainVersion(drainVersion(name))
                    .setHealth(now)
                    .setLeaving(leaving)
                    .setDiskLost(diskLost)
                    .setCatchingUp(catchingUp)
                    .setCrowdedOut(leaving && isCrowdedOut(member))
                    .setWithdrawn(withdrawn)
                    .setLeadDelayNanos(leadDelayNanos)
                    .setRestNanos(restNanos));
        }
    }
}
