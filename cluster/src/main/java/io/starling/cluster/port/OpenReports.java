package io.starling.cluster.port;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Each object's newest report in one body, until the ledger is known to have taken it. One thread uses it at a time. */
public final class OpenReports {
    private final Long2ObjectLinkedOpenHashMap<Report> unanswered = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectMap<Report> refused = new Long2ObjectOpenHashMap<>();

    /** What has become of the writes of one of the body's requests. */
    public interface Fate {
        boolean isAnswered();

        /** Valid once it is answered. */
        boolean wasRefused(int write);
    }

    public record Report(long epoch, long seq, long fixMillis, Fate request, int write) {
        boolean isAfter(Report other) {
            return epoch != other.epoch ? epoch > other.epoch : seq > other.seq;
        }
    }

    /**
     * Takes a hash of the report's id, and returns the earlier report that it must not overtake. A repeated or late one has
     * that too, since it would win if those before it were refused.
     */
    public @Nullable Report add(long print, Report report) {
        Report earlier = unanswered.getOrDefault(print, refused.get(print));
        if (earlier == null || report.isAfter(earlier)) {
            unanswered.putAndMoveToLast(print, report);
        }
        return earlier;
    }

    /** Forgets those that the ledger has taken, and returns how many refused ones it keeps. */
    public int settle() {
        while (!unanswered.isEmpty()
                && unanswered.get(unanswered.firstLongKey()).request.isAnswered()) {
            long print = unanswered.firstLongKey();
            Report report = unanswered.removeFirst();
            if (report.request.wasRefused(report.write)) {
                refused.put(print, report);
            } else {
                refused.remove(print);
            }
        }
        return refused.size();
    }
}
