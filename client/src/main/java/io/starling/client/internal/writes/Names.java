package io.starling.client.internal.writes;

import io.starling.api.v1.Write;
import io.starling.client.internal.gateways.Allowance;
import io.starling.client.internal.transport.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * Names the live writes that wait in this client to a node, which then makes only the results stale that they could change. While a
 * write is named, the client's word that writes wait, which makes the whole space stale, leaves it out.
 */
final class Names {
    /** Few writes wait for so long, and it leaves time to try several nodes before one is late. */
    static final long DUE_NANOS = 200 * Loop.MILLI;

    private static final long RENEW_NANOS = 1_000 * Loop.MILLI;

    /** A node keeps a name half a second longer, for the pongs that have passed it. */
    private static final long VALID_NANOS = 1_500 * Loop.MILLI;

    private static final long ASK_AGAIN_NANOS = 100 * Loop.MILLI;

    /** More are overload, which names would only add to. */
    private static final int MOST_WRITES = 20_000;

    /** On a link that is too narrow, nearly every write waits. So new names are a small share of all writes. */
    private static final double NAMES_PER_WRITE = 0.05;

    private static final double NAMES_PER_TICK = 10;

    /** Some writes, as one request. */
    final class Offer {
        private record Place(NameTimes times, int index) {}

        final List<Write> writes = new ArrayList<>();

        /** How long the oldest has waited that is not named yet. */
        long waitedNanos;

        private final List<Place> places = new ArrayList<>();
        private final long sentNanos;
        private int bytes;

        private Offer(long sentNanos) {
            this.sentNanos = sentNanos;
        }

        void onTaken() {
            places.forEach(place -> place.times.namedNanos[place.index] =
                    Math.max(place.times.namedNanos[place.index], sentNanos));
            validUntilNanos = Math.max(validUntilNanos, sentNanos + VALID_NANOS);
        }

        private boolean isFull() {
            return writes.size() >= Batch.MAX_WRITES || bytes >= Batch.MAX_BYTES / 2;
        }

        private void add(Submission submission, int index, long waited) {
            NameTimes times = submission.nameTimes();
            times.offeredNanos[index] = sentNanos;
            places.add(new Place(times, index));
            writes.add(Packing.spelled(submission.sheet(), index));
            bytes += submission.length(index);
            waitedNanos = Math.max(waitedNanos, waited);
        }
    }

    private final Allowance allowance = new Allowance();

    /** No name is valid from then on. */
    private long validUntilNanos;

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
    List<Offer> due(List<Batch> batches, long now) {
        List<Batch> old = batches.stream()
                .filter(batch -> batch.triedNanos(Batch.NEVER) <= now - DUE_NANOS)
                .toList();
        List<Offer> offers = new ArrayList<>();
        if (old.stream().mapToLong(Batch::size).sum() > MOST_WRITES) {
            return offers;
        }
        for (Batch batch : old) {
            batch.forEach((submission, index) -> {
                long waited = now - Math.max(batch.triedNanos(Batch.NEVER), submission.submittedNanos);
                if (waited >= DUE_NANOS && isToBeOffered(submission.nameTimes(), index, now)) {
                    if (offers.isEmpty() || offers.get(offers.size() - 1).isFull()) {
                        offers.add(new Offer(now));
                    }
                    offers.get(offers.size() - 1).add(submission, index, isNamed(submission, index, now) ? 0 : waited);
                }
            });
        }
        return offers;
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

    /** The same for one write that is given up. If it is named, it is late only once its name is due again. */
    static long triedNanos(Submission submission, int index, long triedNanos, long now) {
        return isNamed(submission, index, now) ? submission.nameTimes().namedNanos[index] + RENEW_NANOS : triedNanos;
    }

    private boolean isToBeOffered(NameTimes times, int index, long now) {
        if (times.offeredNanos[index] != 0 && now - times.offeredNanos[index] < ASK_AGAIN_NANOS) {
            return false;
        }
        long namedNanos = times.namedNanos[index];
        return isValid(namedNanos, now) ? now - namedNanos >= RENEW_NANOS : allowance.spend(1, 2 * MOST_WRITES);
    }

    private static boolean isNamed(Submission submission, int index, long now) {
        return submission.nameTimes != null && isValid(submission.nameTimes.namedNanos[index], now);
    }

    private static boolean isValid(long namedNanos, long now) {
        return namedNanos != 0 && now - namedNanos < VALID_NANOS;
    }
}
