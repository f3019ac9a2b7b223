package io.starling.cluster.queries.limits;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.starling.model.Limits;
import java.util.concurrent.atomic.AtomicLong;

/** Counts what a gateway has a limit on. A space that has only a few may pass the limit, so no other keeps it out. Any thread may use it. */
public final class SharedCount {
    /** A few are this part of the limit. */
    private static final int FEW_PARTS = 100;

    private final int most;
    private final AtomicLong total = new AtomicLong();
    private final Multiset<Integer> bySpace = ConcurrentHashMultiset.create();

    SharedCount(int most) {
        this.most = most;
    }

    /** Counts them, and returns whether they are within the limit. Either way they must be given back. */
    public boolean add(int space, int count) {
        long all = total.addAndGet(count);
        long own = (long) bySpace.add(space, count) + count;
        return all <= most || (own <= most / FEW_PARTS && all <= (long) Limits.SPACE_SHARES * most);
    }

    public void giveBack(int space, int count) {
        total.addAndGet(-count);
        bySpace.remove(space, count);
    }

    public boolean hasFew(int space) {
        return bySpace.count(space) <= most / FEW_PARTS;
    }
}
