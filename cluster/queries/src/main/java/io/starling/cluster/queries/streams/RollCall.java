package io.starling.cluster.queries.streams;

import io.starling.api.v1.ListedWatch;
import io.starling.api.v1.WatchList;
import io.starling.cluster.env.Sidework;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds one space's dearest standing queries at one actor, for all who have asked before it begins. */
final class RollCall implements Sidework.Job {
    private static final int NANOS_PER_LOOK = 100;
    private static final int NANOS_PER_LISTED = 5_000;
    private static final int NANOS_PER_BYTE = 20;

    private record Candidate(StandingQuery query, double cores) {}

    private final Roll roll;
    private final int space;
    private final List<Consumer<WatchList>> callers = new ArrayList<>();
    private final PriorityQueue<Candidate> dearest = new PriorityQueue<>(Comparator.comparingDouble(Candidate::cores));
    private final WatchList.Builder list = WatchList.newBuilder();
    private int limit;

    /** Those that it has yet to look at, once it has begun. */
    private @Nullable List<WatchStream> streams;

    /** Of the next query in the last of them. */
    private int number;

    RollCall(Roll roll, int space) {
        this.roll = roll;
        this.space = space;
    }

    /** The caller may get more than its limit. */
    void add(int most, Consumer<WatchList> caller) {
        limit = Math.max(limit, most);
        callers.add(caller);
    }

    @Override
    public boolean isOver() {
        return callers.isEmpty();
    }

    @Override
    public long work(long mostNanos) {
        if (streams == null) {
            streams = roll.begin(space);
        }
        long nanos = 0;
        while (nanos < mostNanos && !isOver()) {
            nanos += !streams.isEmpty() ? look(streams) : !dearest.isEmpty() ? describe(dearest.remove()) : answer();
        }
        return nanos;
    }

    private long look(List<WatchStream> rest) {
        WatchStream stream = rest.get(rest.size() - 1);
        if (stream.closed || number >= stream.numbers()) {
            rest.remove(rest.size() - 1);
            number = 0;
            return NANOS_PER_LOOK;
        }
        StandingQuery query = stream.running(number++);
        if (query != null) {
            list.setTotal(list.getTotal() + 1);
            double cores = roll.coresOf(query);
            if (dearest.size() == limit && cores > dearest.element().cores) {
                dearest.remove();
            }
            if (dearest.size() < limit) {
                dearest.add(new Candidate(query, cores));
            }
        }
        return NANOS_PER_LOOK;
    }

    private long describe(Candidate found) {
        StandingQuery query = found.query;
        if (query.stream.closed || !query.equals(query.stream.running(query.number))) {
            list.setTotal(list.getTotal() - 1);
            return NANOS_PER_LOOK;
        }
        ListedWatch listed = roll.describe(query).setCores(found.cores).build();
        list.addWatches(listed);
        return NANOS_PER_LISTED + (long) NANOS_PER_BYTE * listed.getSerializedSize();
    }

    private long answer() {
        WatchList whole = list.build();
        callers.remove(callers.size() - 1).accept(whole);
        return whole.getSerializedSize();
    }
}
