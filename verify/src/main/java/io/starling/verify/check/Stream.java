package io.starling.verify.check;

import io.starling.api.v1.Answer;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import io.starling.verify.history.Event;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Follows one stream of standing queries as its subscriber would, and passes on each claim that it makes. */
final class Stream {
    /** A gateway with no news repeats its progress within this time. The rest of a longer gap was spent on the way. */
    private static final long HEARTBEAT_MICROS = 100_000;

    interface Claims {
        /** The query has a whole result. The news are the members that this frame told of. */
        void onResult(Event event, Standing standing, long snapshot, List<Member> news);

        /** A large result is still being assembled. */
        default void onPart() {}

        /** The query has no unsent change up to the snapshot. */
        default void onUnchanged(Event event, Standing standing, long snapshot) {}

        /**
         * The stream has told of its progress.
         *
         * @param pingMicros when the ping that it answers was sent, or -1
         * @param madeAfterMicros when the newest ping or watch was sent that the stream has answered so far, plus the
         *     time that its heartbeats since then have taken
         * @param included the queries that it speaks for
         */
        default void onProgress(
                Event event, Progress progress, long pingMicros, long madeAfterMicros, List<Standing> included) {}

        default void onViolation(Violation kind, Event event, String detail) {}
    }

    static final class Standing {
        final Watch watch;
        final long askedMicros;
        private final Map<Integer, Member> members = new HashMap<>();

        /** The newest snapshot that was claimed for it, or 0 before its first result. */
        long through;

        private OptionalInt count = OptionalInt.empty();
        private Change named = Change.getDefaultInstance();
        private boolean dropped;

        private Standing(Watch watch, long askedMicros) {
            this.watch = watch;
            this.askedMicros = askedMicros;
        }

        Answer resultAt(long snapshot) {
            var answer = Answer.newBuilder()
                    .setSnapshot(snapshot)
                    .addAllMembers(members.values())
                    .setMap(named.getMap())
                    .setOffRoad(named.getOffRoad());
            count.ifPresent(answer::setCount);
            return answer.build();
        }

        Shown shown() {
            return Shown.of(watch.getQuery(), resultAt(through), watch.getMoves());
        }
    }

    private final Claims claims;
    private final Queue<Standing> unanswered = new ArrayDeque<>();
    private final Map<Integer, Standing> byNumber = new TreeMap<>();
    private final Map<Long, Long> pingMicros = new HashMap<>();
    private long progressed;
    private long madeAfterMicros;
    private Progress lastProgress = Progress.getDefaultInstance();
    private long lastProgressMicros;

    Stream(Claims claims) {
        this.claims = claims;
    }

    void onSent(Event event) {
        for (WatchOp op : event.request(WatchRequest.parser()).getOpsList()) {
            switch (op.getOpCase()) {
                case WATCH -> unanswered.add(new Standing(op.getWatch(), event.sent()));
                case PING -> pingMicros.put(op.getPing(), event.sent());
                default -> {
                    // An unwatch has no receipt, so from now on the gateway's silence claims nothing.
                    unanswered.forEach(standing -> drop(standing, op.getUnwatch()));
                    byNumber.values().forEach(standing -> drop(standing, op.getUnwatch()));
                }
            }
        }
    }

    void onFrame(Event event) {
        WatchFrame frame = event.reply(WatchFrame.parser());
        frame.getReceiptsList().forEach(receipt -> onReceipt(event, receipt));
        frame.getResultsList().forEach(result -> onResult(event, result, frame.getSnapshot()));
        if (frame.hasProgress()) {
            countHeartbeat(event, frame);
            onProgress(event, frame.getProgress());
        }
    }

    /** A cut-off gateway may answer nothing more, and a frame's arrival does not date it, since it may have sat in a backlog. */
    private void countHeartbeat(Event event, WatchFrame frame) {
        if (frame.getProgress().equals(lastProgress) && frame.getResultsCount() + frame.getReceiptsCount() == 0) {
            madeAfterMicros += Math.min(HEARTBEAT_MICROS, event.got() - lastProgressMicros);
        }
        lastProgress = frame.getProgress();
        lastProgressMicros = event.got();
    }

    private static void drop(Standing standing, String name) {
        standing.dropped |= standing.watch.getName().equals(name);
    }

    private void onReceipt(Event event, Receipt receipt) {
        @Nullable Standing standing = unanswered.poll();
        if (standing != null && receipt.getNoRoom()) {
            return; // The gateway is at a limit, or has yet to fetch the map.
        }
        if (standing == null
                || standing.watch.getVersion() != receipt.getVersion()
                || !receipt.getError().isEmpty()) {
            claims.onViolation(Violation.BROKEN_STREAM, event, "unexpected receipt " + receipt);
            return;
        }
        madeAfterMicros = Math.max(madeAfterMicros, standing.askedMicros);
        byNumber.values().removeIf(old -> old.watch.getName().equals(receipt.getName()));
        byNumber.put(receipt.getNumber(), standing);
    }

    private void onResult(Event event, Result result, long snapshot) {
        Standing standing = byNumber.get(result.getNumber());
        if (standing == null) {
            claims.onViolation(Violation.BROKEN_STREAM, event, "a result for no query: " + result.getNumber());
            return;
        }
        Change change = result.getChange();
        Map<Integer, Member> members = standing.members;
        if (!change.getMap().isEmpty()) { // A line of changes names its map without a reset.
            standing.named = change;
        }
        if (change.getReset()) {
            members.clear();
            standing.count = change.hasCount() ? OptionalInt.of(change.getCount()) : OptionalInt.empty();
        }
        boolean fits = true;
        List<Member> news = new ArrayList<>(change.getEnteredList());
        for (int key : change.getLeftList()) {
            fits &= members.remove(key) != null;
        }
        for (Member member : change.getEnteredList()) {
            fits &= members.put(member.getKey(), member) == null;
        }
        for (Member moved : change.getMovedList()) {
            Member member = members.computeIfPresent(
                    moved.getKey(),
                    (key, old) -> moved.toBuilder().setId(old.getId()).build());
            if (member == null) {
                fits = false;
            } else {
                news.add(member);
            }
        }
        if (!fits) {
            claims.onViolation(Violation.BROKEN_STREAM, event, "keys that do not fit " + standing.watch.getName());
        }
        if (result.getMore()) {
            claims.onPart();
        } else {
            if (snapshot < standing.through) {
                claims.onViolation(
                        Violation.SNAPSHOT_WENT_BACK,
                        event,
                        standing.watch.getName() + " got " + snapshot + " after " + standing.through);
            }
            claims.onResult(event, standing, snapshot, news);
            standing.through = snapshot;
        }
    }

    private void onProgress(Event event, Progress progress) {
        long snapshot = progress.getSnapshot();
        if (snapshot < progressed) {
            claims.onViolation(Violation.SNAPSHOT_WENT_BACK, event, "progress " + snapshot + " after " + progressed);
        }
        progressed = snapshot;
        List<Standing> included = new ArrayList<>();
        byNumber.forEach((number, standing) -> {
            if (!standing.dropped
                    && standing.through != 0
                    && !progress.getExceptList().contains(number)) {
                included.add(standing);
            }
        });
        for (Standing standing : included) {
            if (standing.through < snapshot) {
                claims.onUnchanged(event, standing, snapshot);
                standing.through = snapshot;
            }
        }
        long pinged = pingMicros.getOrDefault(progress.getPong(), -1L);
        if (pinged < 0 && progress.getPong() != 0) {
            claims.onViolation(Violation.FALSE_PONG, event, "no ping had the token " + progress.getPong());
        }
        madeAfterMicros = Math.max(madeAfterMicros, pinged);
        claims.onProgress(event, progress, pinged, madeAfterMicros, included);
    }
}
