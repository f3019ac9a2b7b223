package io.starling.bench.oracle;

import io.starling.api.v1.FenceEvent;
import io.starling.bench.record.Acks;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** One slice's reports and events that are still to be checked. Events are kept as numbers, which cost the collector nothing. */
final class SliceEvents {
    private static final int LONGS = 8;

    /** The event lacks its names and its cursor. */
    record Seen(int object, int fence, FenceEvent event) {}

    /**
     * What one check takes.
     *
     * @param continues whether an earlier check ended with the first of the rounds
     * @param lasting the enters of the visits that lasted then
     */
    record Portion(List<Acks> rounds, boolean continues, List<Seen> lasting, List<Seen> events) {}

    private final TreeMap<Integer, Acks> rounds = new TreeMap<>();
    private final LongArrayList events = new LongArrayList();
    private final LongArrayList lasting = new LongArrayList();
    private int checkedRound = -1;

    synchronized void put(Acks acks) {
        if (acks.getRound() > checkedRound) {
            rounds.put(acks.getRound(), acks);
        }
    }

    synchronized void add(Seen seen) {
        pack(seen, events);
    }

    /** Takes all up to the last round that had applied in full by this snapshot. */
    synchronized Portion takeSettled(long through) {
        int last = rounds.values().stream()
                .filter(acks -> Fates.allApplied(acks) && Fates.latest(acks) <= through)
                .mapToInt(Acks::getRound)
                .max()
                .orElse(checkedRound);
        return take(last, false);
    }

    synchronized Portion takeAll() {
        return take(Integer.MAX_VALUE, true);
    }

    /** Notes the enter of a visit that outlasts the last portion. */
    synchronized void addLasting(Seen enter) {
        pack(enter, lasting);
    }

    private Portion take(int lastRound, boolean all) {
        List<Seen> taken = new ArrayList<>();
        for (Seen seen : drain(events)) {
            // An expiry comes after the report that it names.
            boolean expiry = seen.event.getReason() == FenceEvent.Reason.EXPIRED;
            if (all || seen.event.getSeq() + (expiry ? 1 : 0) <= lastRound) {
                taken.add(seen);
            } else {
                pack(seen, events);
            }
        }
        var portion = new Portion(
                List.copyOf(rounds.headMap(lastRound, true).values()), checkedRound >= 0, drain(lasting), taken);
        rounds.headMap(lastRound).clear();
        checkedRound = lastRound;
        return portion;
    }

    private static void pack(Seen seen, LongArrayList into) {
        FenceEvent event = seen.event;
        into.add(pair(seen.object, seen.fence));
        into.add(pair(event.getKindValue(), event.getReasonValue()));
        into.add(pair(event.getLonE7(), event.getLatE7()));
        into.add(event.getSnapshot());
        into.add(event.getEpoch());
        into.add(event.getSeq());
        into.add(event.getTime());
        into.add(event.getEntered());
    }

    private static List<Seen> drain(LongArrayList packed) {
        List<Seen> all = new ArrayList<>(packed.size() / LONGS);
        for (var numbers = packed.iterator(); numbers.hasNext(); ) {
            long who = numbers.nextLong();
            long what = numbers.nextLong();
            long where = numbers.nextLong();
            var event = FenceEvent.newBuilder()
                    .setKindValue((int) (what >> 32))
                    .setReasonValue((int) what)
                    .setLonE7((int) (where >> 32))
                    .setLatE7((int) where)
                    .setSnapshot(numbers.nextLong())
                    .setEpoch(numbers.nextLong())
                    .setSeq(numbers.nextLong())
                    .setTime(numbers.nextLong())
                    .setEntered(numbers.nextLong());
            all.add(new Seen((int) (who >> 32), (int) who, event.build()));
        }
        packed.clear();
        return all;
    }

    private static long pair(int high, int low) {
        return (long) high << 32 | Integer.toUnsignedLong(low);
    }
}
