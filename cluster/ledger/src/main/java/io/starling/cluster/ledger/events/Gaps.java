package io.starling.cluster.ledger.events;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.starling.cluster.wire.EventRemains;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The snapshots after which one copy lacks the next event, and what other nodes have said of them. */
final class Gaps {
    /** The shard's other keepers, and the nodes that are handing a copy of it over. */
    List<String> sources = List.of();

    private final EventStore store;
    private final EventLog log;
    private final RangeSet<Long> missing = TreeRangeSet.create();
    private final Map<String, RangeSet<Long>> deniedBySource = new HashMap<>();
    /** Those that the copy can do without. It goes on asking for them. */
    private final RangeSet<Long> givenUp = TreeRangeSet.create();

    private long expiredElsewhere;

    Gaps(EventStore store, int shard) {
        this.store = store;
        log = store.log(shard);
    }

    boolean isEmpty() {
        return missing.isEmpty();
    }

    void onDenied(String source, Range<Long> snapshots, long expiredThrough) {
        deniedBySource.computeIfAbsent(source, key -> TreeRangeSet.create()).add(snapshots);
        expiredElsewhere = Math.max(expiredElsewhere, expiredThrough);
    }

    /** A source may have fetched since what it denied. */
    void askAgain() {
        deniedBySource.clear();
    }

    /** What was given up may be within reach after all. */
    void hopeAgain() {
        givenUp.clear();
    }

    /** A gap is given up once every source has denied it. A silent one is passed over only for events that have expired. */
    void update(long lastEvent, Set<String> silent) {
        missing.clear();
        missing.addAll(before(lastEvent));
        RangeSet<Long> nowhere = deniedByAll(sources);
        givenUp.addAll(nowhere);
        expiredAmong(nowhere).forEach(gap -> store.raiseFloor(gap.upperEndpoint()));
        List<String> answering =
                sources.stream().filter(source -> !silent.contains(source)).toList();
        if (!answering.isEmpty()) {
            expiredAmong(deniedByAll(answering)).forEach(givenUp::add);
        }
        givenUp.removeAll(missing.complement());
    }

    /** Whether it waits for an event after this snapshot. */
    boolean awaitsAfter(long snapshot) {
        return !givenUp.enclosesAll(missing.subRangeSet(Range.atLeast(snapshot)));
    }

    /** The first from this snapshot on that the source has not denied. */
    Optional<Long> firstToAsk(String source, long snapshot) {
        RangeSet<Long> open = TreeRangeSet.create(missing.subRangeSet(Range.atLeast(snapshot)));
        open.removeAll(deniedBy(source));
        return open.asRanges().stream().findFirst().map(Range::lowerEndpoint);
    }

    long expiredThrough() {
        return Math.max(store.expiredThrough(), expiredElsewhere);
    }

    /** The snapshot of the newest event that is given up although it has not expired, or 0. */
    long lostThrough() {
        long through = givenUp.isEmpty() ? 0 : givenUp.span().upperEndpoint();
        return through > expiredThrough() ? through : 0;
    }

    EventRemains remains(long lastEvent) {
        var remains = EventRemains.newBuilder().setLast(lastEvent).setExpiredThrough(expiredThrough());
        before(lastEvent)
                .complement()
                .subRangeSet(Range.closedOpen(Math.min(store.floor(), lastEvent), lastEvent))
                .asRanges()
                .forEach(held -> remains.putHeld(held.lowerEndpoint(), held.upperEndpoint()));
        return remains.build();
    }

    private RangeSet<Long> before(long lastEvent) {
        RangeSet<Long> gaps = TreeRangeSet.create();
        for (long gap = log.firstGap(store.floor()); gap < lastEvent; ) {
            long end = log.endOfGap(gap, lastEvent);
            gaps.add(Range.closedOpen(gap, end));
            gap = log.firstGap(end);
        }
        return gaps;
    }

    private Stream<Range<Long>> expiredAmong(RangeSet<Long> gaps) {
        return gaps.asRanges().stream().filter(gap -> gap.upperEndpoint() <= expiredThrough());
    }

    private RangeSet<Long> deniedByAll(List<String> some) {
        RangeSet<Long> denied = TreeRangeSet.create(missing);
        some.forEach(source -> denied.removeAll(deniedBy(source).complement()));
        return denied;
    }

    private RangeSet<Long> deniedBy(String source) {
        return deniedBySource.getOrDefault(source, ImmutableRangeSet.of());
    }
}
