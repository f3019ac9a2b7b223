package io.starling.cluster.port;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Each object's newest report in one body, until the ledger is known to have taken it. One thread uses it at a time. */
public final class OpenReports {
    private final Long2ObjectLinkedOpenHashMap<Earlier> unanswered = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectMap<Earlier> refused = new Long2ObjectOpenHashMap<>();

    /** What has become of the writes of one of the body's requests. */
    public interface Fate {
        boolean isAnswered();

        /** Valid once it is answered. */
        boolean wasRefused(int write);
    }

    /** One without a fix time has {@link Long#MAX_VALUE}, since it is never too old. */
    public record Report(long epoch, long seq, long fixMillis, Fate request, int write) {
        boolean isAfter(Report other) {
            return epoch != other.epoch ? epoch > other.epoch : seq > other.seq;
        }

        boolean isAnswered() {
            return request.isAnswered();
        }

        boolean wasRefused() {
            return request.wasRefused(write);
        }
    }

    /**
     * What an object's next report must not overtake. Only the table knows whether the newest is from before the id was
     * forgotten. If so, all that were taken no later are too, and the rival stands for the rest.
     *
     * @param rival has a version no lower than any that was taken after the newest. It is null if none was.
     * @param latest was taken last
     */
    public record Earlier(Report newest, @Nullable Report rival, Report latest) {
        Earlier with(Report report) {
            Report last = report.fixMillis >= latest.fixMillis ? report : latest;
            if (!report.isAfter(newest)) {
                boolean rivals = report.fixMillis > newest.fixMillis && (rival == null || report.isAfter(rival));
                return new Earlier(newest, rivals ? report : rival, last);
            } else if (report.fixMillis >= latest.fixMillis) {
                return new Earlier(report, null, last);
            }
            return new Earlier(report, newest.fixMillis > report.fixMillis ? newest : rival, last);
        }

        boolean isAnswered() {
            return newest.isAnswered() && (rival == null || (rival.isAnswered() && latest.isAnswered()));
        }

        boolean wasRefused() {
            return newest.wasRefused() || (rival != null && (rival.wasRefused() || latest.wasRefused()));
        }
    }

    /**
     * Takes a hash of the report's id, and returns what it must not overtake. A repeated or late one has that too, since it
     * would win if those before it were refused.
     */
    public @Nullable Earlier add(long print, Report report) {
        Earlier earlier = earlier(print);
        unanswered.putAndMoveToLast(print, earlier == null ? new Earlier(report, null, report) : earlier.with(report));
        return earlier;
    }

    /** The same for a mark, which nothing can follow, since it has no version. */
    public @Nullable Earlier earlier(long print) {
        return unanswered.getOrDefault(print, refused.get(print));
    }

    public void forget(long print) {
        unanswered.remove(print);
        refused.remove(print);
    }

    /** Forgets those that the ledger has taken, and returns how many refused ones it keeps. */
    public int settle() {
        while (!unanswered.isEmpty()
                && unanswered.get(unanswered.firstLongKey()).isAnswered()) {
            long print = unanswered.firstLongKey();
            Earlier earlier = unanswered.removeFirst();
            if (earlier.wasRefused()) {
                refused.put(print, earlier);
            } else {
                refused.remove(print);
            }
        }
        return refused.size();
    }
}
