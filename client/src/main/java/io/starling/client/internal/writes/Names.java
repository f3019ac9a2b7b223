package io.starling.client.internal.writes;

import io.starling.api.v1.Write;
import io.starling.client.internal.gateways.Allowance;
import io.starling.client.internal.transport.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Names the live writes that wait in this client to a node, which then makes only the results stale that they could change. While a
 * write is named, the client's word that writes wait, which makes the whole space stale, leaves it out.
 */
final class Names {
    /** Few writes wait for so long, and it leaves time to try several nodes before one is late. */
    static final long DUE_NANOS = 200 * Loop.MILLI;

    /** Writes that have waited this long will be due next. In a stall, the first to be due would otherwise seem few. */
    private static final long COUNTED_NANOS = DUE_NANOS / 2;

    private static final long RENEW_NANOS = 1_000 * Loop.MILLI;

    /** A node keeps a name half a second longer, for the pongs that have passed it. */
    private static final long VALID_NANOS = 1_500 * Loop.MILLI;

    /** After this, another node is tried. */
    private static final long ASK_AGAIN_NANOS = 100 * Loop.MILLI;

    /** Beside other writes, an offer has at most so many at first. That grows while they are taken quickly, so they fill no narrow link. */
    private static final int LEAST_ROOM = 32;

    private static final int GROWTH = 4;

    /** More are overload, which names would only add to. */
    private static final int MOST_WRITES = 20_000;

    /** If the cluster is slow, nearly every write waits. So new names are a small share of all writes. */
    private static final double NAMES_PER_WRITE = 0.05;

    private static final double NAMES_PER_TICK = 10;

    /** Some writes, as one request. */
    final class Offer {
        private record Place(Submission submission, int index) {}

        final List<Write> writes = new ArrayList<>();

        /** How long the oldest has waited that is not named yet. */
        long waitedNanos;

        private final List<Place> places = new ArrayList<>();
        private final long sentNanos;
        private final int mostWrites;
        private int bytes;

        private Offer(long sentNanos, int mostWrites) {
            this.mostWrites = mostWrites;
            this.sentNanos = sentNanos;
        }

        void onAnswer(boolean taken, long now) {
            boolean quick = taken && now - sentNanos < ASK_AGAIN_NANOS;
            room = quick ? Math.max(room, Math.min(Batch.MAX_WRITES, GROWTH * writes.size())) : LEAST_ROOM;
            if (taken) {
                places.forEach(place -> place.submission.onNamed(place.index, sentNanos));
                validUntilNanos = Math.max(validUntilNanos, sentNanos + VALID_NANOS);
                pausedUntilNanos = 0;
            }
        }

        private boolean isFull() {
            return writes.size() >= mostWrites || bytes >= Batch.MAX_BYTES / 2;
        }

        private void add(Submission submission, int index, long waited) {
            places.add(new Place(submission, index));
            writes.add(WritePage.spelled(submission.sheet(), index));
            bytes += submission.length(index);
            waitedNanos = Math.max(waitedNanos, waited);
        }
    }

    private final Allowance allowance = new Allowance();

    /** No name is valid from then on. */
    private long validUntilNanos;

    private int room = LEAST_ROOM;
    private long pausedUntilNanos;

    void onTick() {
        allowance.earn(NAMES_PER_TICK);
    }

    void onWrites(int count) {
        allowance.earn(NAMES_PER_WRITE * count);
    }

    /** If not, no write is named. */
    boolean areValid(long now) {
        return now < validUntilNanos;
    }

    /** Takes the batches whose writes count against results. Returns what is to be sent now. */
    Optional<Offer> due(Stream<Batch> batches, boolean uplinkIsIdle, long now) {
        List<Batch> old = batches.filter(batch -> batch.triedNanos(Batch.NEVER) <= now - COUNTED_NANOS)
                .toList();
        if (now < pausedUntilNanos || old.stream().mapToLong(Batch::size).sum() > MOST_WRITES) {
            return Optional.empty();
        }
        var offer = new Offer(now, uplinkIsIdle ? Batch.MAX_WRITES : room);
        for (Batch batch : old) {
            batch.forEach((submission, index) -> {
                long waited = now - Math.max(batch.triedNanos(Batch.NEVER), submission.submittedNanos);
                if (waited >= DUE_NANOS && !offer.isFull() && isToBeOffered(submission.namedNanos(index), now)) {
                    offer.add(submission, index, isNamed(submission, index, now) ? 0 : waited);
                }
            });
        }
        if (offer.writes.isEmpty()) {
            return Optional.empty();
        }
        pausedUntilNanos = now + ASK_AGAIN_NANOS;
        return Optional.of(offer);
    }

    /** From when results lack the batch's oldest write that is not named, or never. */
    long triedNanos(Batch batch, long now) {
        long tried = batch.triedNanos(Batch.NEVER);
        if (!areValid(now) || tried > now - DUE_NANOS) {
            return tried;
        }
        long oldest = Batch.NEVER;
        for (Batch.Run run : batch.runs) {
            long since = Math.max(tried, run.submission.submittedNanos);
            for (int index = run.from; index < run.to && since < oldest; index++) {
                oldest = isNamed(run.submission, index, now) ? oldest : since;
            }
        }
        return oldest;
    }

    /** The same for some writes that are given up. One that is named is late only once its name is due again. */
    static long triedNanos(Submission submission, int from, int to, long triedNanos, long now) {
        long oldest = Batch.NEVER;
        for (int index = from; index < to; index++) {
            oldest = Math.min(
                    oldest, isNamed(submission, index, now) ? submission.namedNanos(index) + RENEW_NANOS : triedNanos);
        }
        return oldest;
    }

    private boolean isToBeOffered(long namedNanos, long now) {
        return isValid(namedNanos, now) ? now - namedNanos >= RENEW_NANOS : allowance.spend(1, 2 * MOST_WRITES);
    }

    private static boolean isNamed(Submission submission, int index, long now) {
        return isValid(submission.namedNanos(index), now);
    }

    private static boolean isValid(long namedNanos, long now) {
        return namedNanos != 0 && now - namedNanos < VALID_NANOS;
    }
}
