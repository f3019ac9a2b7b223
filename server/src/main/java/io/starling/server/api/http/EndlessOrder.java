package io.starling.server.api.http;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteReply;
import io.starling.cluster.port.ReportVersion;
import io.starling.cluster.port.Turn;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.json.WriteDraft;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each object's order in a body that may never end, and so must go on after a failure. Once all its batches are
 * answered, it begins a new series of turns. In that, a write follows its object's failed reports until they are made
 * good, in this body or elsewhere.
 */
final class EndlessOrder {
    private static final int RETRY_SECONDS = 10;
    private static final int FAILED_REPORT_BYTES = 200;
    private static final int MOST_FAILED = 1 << 16;

    /** A mark has no version. */
    private record Sent(long object, @Nullable ReportVersion version) {}

    private record Batch(List<Sent> writes, CompletableFuture<WriteReply> reply) {}

    private final Budget.Account memory;
    private final LongSupplier clock;
    private final ArrayDeque<Batch> unanswered = new ArrayDeque<>();

    /** For each object with a failed report: all its reports that have not applied, and when each was last tried. */
    private final Map<Long, TreeMap<ReportVersion, Long>> failed = new HashMap<>();

    private List<Sent> filling = new ArrayList<>();
    private Turn turn = Turn.first();
    private int failedCount;
    private boolean seriesFailed;
    private boolean lostTrack;
    private boolean neglected;

    EndlessOrder(Budget.Account memory, LongSupplier clock) {
        this.memory = memory;
        this.clock = clock;
    }

    void add(WriteDraft write) {
        filling.add(new Sent(write.idHash(), write.version()));
    }

    /** A write has failed whose object cannot be kept, so all the rest must fail too. */
    void loseTrack() {
        lostTrack = true;
        turn = turn.next();
        turn.fail();
    }

    /** For the writes that were added since the last call, which get this reply. */
    Turn takeTurn(CompletableFuture<WriteReply> reply) {
        takeReplies();
        List<Sent> writes = filling;
        unanswered.add(new Batch(writes, reply));
        filling = new ArrayList<>();
        turn = turn.next(failed.isEmpty() || lostTrack ? Turn.NO_RETRIES : retriesAmong(writes));
        return turn;
    }

    /** Only the ledger's door knows which writes are valid, and nothing may await another. */
    private Turn.Retries retriesAmong(List<Sent> writes) {
        return new Turn.Retries() {
            @Override
            public Turn.@Nullable Awaited awaitedBy(int index) {
                return follow(writes.get(index));
            }

            @Override
            public void onInvalid(int index) {
                onOutcome(writes.get(index), Outcome.INVALID);
            }
        };
    }

    private Turn.@Nullable Awaited follow(Sent write) {
        TreeMap<ReportVersion, Long> reports = failed.get(write.object);
        if (reports == null) {
            return null;
        }
        ReportVersion before = write.version == null ? reports.lastKey() : reports.lowerKey(write.version);
        if (write.version != null) {
            owe(reports, write.version);
        }
        // Reports that left before a failure was known are not among these until they have failed too.
        return new Turn.Awaited(before, !seriesFailed);
    }

    /** While it does, further writes would only fail too. */
    boolean awaitsReplies() {
        takeReplies();
        return seriesFailed;
    }

    /** Why a live body should end, since some of its objects would else never move again. */
    Optional<String> deadEnd() {
        return neglected
                ? Optional.of("A report that failed was not sent again within " + RETRY_SECONDS
                        + " s, and its object's later ones must not overtake it. Go on in a new request.")
                : Optional.empty();
    }

    private void takeReplies() {
        while (!unanswered.isEmpty() && unanswered.element().reply.isDone()) {
            Batch batch = unanswered.remove();
            WriteReply reply = batch.reply.join();
            for (int index = 0; index < batch.writes.size(); index++) {
                onOutcome(batch.writes.get(index), reply.getOutcomes(index));
            }
        }
        if (seriesFailed && unanswered.isEmpty()) {
            seriesFailed = false;
            turn = lostTrack ? turn : Turn.first();
        }
    }

    private void onOutcome(Sent write, Outcome outcome) {
        boolean fails = outcome == Outcome.REFUSED || outcome == Outcome.UNKNOWN;
        seriesFailed |= fails;
        if (write.version != null && fails && !lostTrack) {
            onFailed(write.object, write.version);
        } else if (write.version != null && !fails && !failed.isEmpty()) {
            onSettled(write.object, write.version, outcome != Outcome.INVALID);
        }
    }

    private void onFailed(long object, ReportVersion version) {
        TreeMap<ReportVersion, Long> reports = failed.computeIfAbsent(object, absent -> new TreeMap<>());
        owe(reports, version);
        neglected |= clock.getAsLong() - reports.firstEntry().getValue() > TimeUnit.SECONDS.toNanos(RETRY_SECONDS);
    }

    private void owe(Map<ReportVersion, Long> reports, ReportVersion version) {
        if (reports.put(version, clock.getAsLong()) == null
                && (!memory.add(FAILED_REPORT_BYTES) || ++failedCount > MOST_FAILED)) {
            loseTrack();
        }
    }

    private void onSettled(long object, ReportVersion version, boolean withOlder) {
        TreeMap<ReportVersion, Long> reports = failed.get(object);
        if (reports == null) {
            return;
        }
        Map<ReportVersion, Long> over =
                withOlder ? reports.headMap(version, true) : reports.subMap(version, true, version, true);
        memory.give((long) FAILED_REPORT_BYTES * over.size());
        failedCount -= over.size();
        over.clear();
        if (reports.isEmpty()) {
            failed.remove(object);
        }
    }
}
