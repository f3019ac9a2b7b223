package io.starling.cluster.simulation;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.starling.cluster.shards.Shards;
import io.starling.cluster.simulation.Violation.Promise;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.HeldBatch;
import io.starling.cluster.wire.RaftEntry;
import io.starling.cluster.wire.RaftPacket;
import io.starling.cluster.wire.Seat;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.WriterRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Checks, for machines or for zones, that the cluster never gives up its spread by itself. Once three places have had
 * votes, no change of voters gives one a majority. Once a shard has had whole copies in enough places, no batch is
 * committed that only one of them holds. It judges by the messages, and not by what the cluster remembers.
 */
public final class SpreadCheck {
    private record Batch(long writer, long number) {}

    private record Roster(int term, List<String> voters) {}

    private final UnaryOperator<String> placeOf;
    private final int placesForCopies;
    private final Predicate<String> drained;
    private final Map<Batch, Map<String, Long>> shardsByPlace = new HashMap<>();
    private final Map<Long, Long> checkedLengths = new HashMap<>();
    private final NavigableMap<Long, Roster> rosters = new TreeMap<>();
    /** By shard, the last whole copies that were spread. They bind the cluster until too many of them are drained. */
    private final List<List<String>> spreadCopies = new ArrayList<>(Collections.nCopies(Shards.COUNT, List.of()));

    private List<String> spreadVoters = List.of();
    private long viewVersion;
    private int term;

    public SpreadCheck(UnaryOperator<String> placeOf, int placesForCopies, Predicate<String> drained) {
        this.placeOf = placeOf;
        this.placesForCopies = placesForCopies;
        this.drained = drained;
    }

    public void observe(String sender, Envelope message) {
        for (HeldBatch held : message.getCuts().getHoldings().getBatchesList()) {
            for (long number = held.getNumber() - held.getEarlier(); number <= held.getNumber(); number++) {
                shardsByPlace
                        .computeIfAbsent(new Batch(held.getWriter(), number), batch -> new HashMap<>())
                        .merge(placeOf.apply(sender), held.getShards(), (one, other) -> one | other);
            }
        }
        if (message.getView().getVersion() > viewVersion) {
            viewVersion = message.getView().getVersion();
            onShards(message.getView().getShardsList());
        }
        // A sole voter sends its entries to nobody until another joins, so its commits first show as steps.
        for (Step step : message.getCuts().getSteps().getStepsList()) {
            step.getWritersList().forEach(run -> onLength(run.getWriter(), run.getThrough()));
        }
        RaftPacket raft = message.getConsensus().getRaft();
        if (raft.getEntriesCount() > 0 && raft.getTerm() >= term) {
            term = raft.getTerm();
            raft.getEntriesList().forEach(this::onEntry);
        }
    }

    private void onShards(List<Shard> shards) {
        for (int number = 0; number < shards.size(); number++) {
            List<String> whole = new ArrayList<>(shards.get(number).getReplicasList());
            whole.removeAll(shards.get(number).getJoiningList());
            if (places(whole) >= placesForCopies) {
                spreadCopies.set(number, whole);
            }
        }
    }

    private void onEntry(RaftEntry entry) {
        rosters.tailMap(entry.getIndex(), true).values().removeIf(roster -> roster.term < entry.getTerm());
        if (entry.hasChange() && !rosters.containsKey(entry.getIndex())) {
            onVoters(
                    entry,
                    entry.getChange().getRoster().getVotersList().stream()
                            .map(Seat::getNode)
                            .toList());
        }
        for (WriterRecord writer : Wire.commitOf(entry).getWritersList()) {
            onLength(writer.getId(), writer.getLength());
        }
    }

    private void onLength(long writer, long length) {
        long checked = checkedLengths.getOrDefault(writer, length);
        for (long number = checked + 1; number <= length; number++) {
            checkCommit(new Batch(writer, number));
        }
        checkedLengths.put(writer, Math.max(checked, length));
    }

    private void onVoters(RaftEntry entry, List<String> voters) {
        Map.Entry<Long, Roster> before = rosters.lastEntry();
        if (before != null && before.getKey() > entry.getIndex()) {
            return;
        }
        rosters.put(entry.getIndex(), new Roster(entry.getTerm(), voters));
        List<String> earlier = before == null ? voters : before.getValue().voters;
        spreadVoters = places(earlier) >= 3 ? earlier : spreadVoters;
        Optional<String> ruler = withMajority(voters);
        if (places(spreadVoters) >= 3 && ruler.isPresent() && !ruler.equals(withMajority(earlier))) {
            throw new Violation(Promise.DURABLE, ruler.get() + " got most votes: from " + earlier + " to " + voters);
        }
    }

    private void checkCommit(Batch batch) {
        long once = 0;
        long twice = 0;
        Map<String, Long> held = shardsByPlace.getOrDefault(batch, Map.of());
        for (long shards : held.values()) {
            twice |= once & shards;
            once |= shards;
        }
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            if ((twice >>> shard & 1) == 0 && places(spreadCopies.get(shard)) >= placesForCopies) {
                throw new Violation(Promise.DURABLE, "shard " + shard + " committed " + batch + " in one place");
            }
        }
    }

    private long places(List<String> nodes) {
        return nodes.stream().filter(drained.negate()).map(placeOf).distinct().count();
    }

    private Optional<String> withMajority(List<String> voters) {
        return voters.stream().collect(groupingBy(placeOf, counting())).entrySet().stream()
                .filter(votes -> votes.getValue() > 1 && 2 * votes.getValue() > voters.size())
                .map(Map.Entry::getKey)
                .findAny();
    }
}
