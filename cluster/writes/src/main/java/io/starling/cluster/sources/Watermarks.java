package io.starling.cluster.sources;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.api.v1.VouchReply;
import io.starling.api.v1.Watermark;
import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.wire.Beat;
import io.starling.cluster.wire.Commit;
import io.starling.cluster.wire.CutNews;
import io.starling.cluster.wire.CutNotice;
import io.starling.cluster.wire.SourceNotice;
import io.starling.cluster.wire.SourceRecord;
import io.starling.cluster.wire.SourceRecord.Phase;
import io.starling.cluster.wire.SourceWord;
import io.starling.cluster.wire.SourcesCommit;
import io.starling.cluster.wire.StateEntry;
import io.starling.model.BadInput;
import io.starling.model.SourceRules;
import io.starling.model.SpacePrefix;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The cutter's side of the sources, for one spell of leadership. Only the leader knows each part's watermark. A cut
 * stores just each space's oldest, from which the next leader starts for all, so its size does not grow with the parts.
 */
public final class Watermarks {
    /** Of words and their answers. The rest come again with the next beats. */
    private static final int MOST_BYTES_PER_CUT = 512 << 10;

    private final ClusterState state;
    private final Map<Integer, UnnamedSource> unnamed = new TreeMap<>();
    private final Map<String, Parts> sources = new HashMap<>();
    private final Map<String, Gateway> gateways = new HashMap<>();

    private final Map<Integer, String> behind = new TreeMap<>();
    private long termStart;
    private long previousTermStart;

    private static final class Gateway {
        Beat beat = Beat.getDefaultInstance();
        long arrivedNanos;

        /** The beat that the cut under way answers, and what it says to that. */
        long askedNanos;

        SourceNotice notice = SourceNotice.getDefaultInstance();
    }

    public Watermarks(ClusterState state) {
        this.state = state;
    }

    public void onBeat(String node, Beat beat, long nowNanos) {
        if (beat.getSourceWordsCount() > 0 || state.commit().hasSources()) {
            Gateway gateway = gateways.computeIfAbsent(node, unknown -> new Gateway());
            gateway.beat = beat;
            gateway.arrivedNanos = nowNanos;
        } else {
            gateways.remove(node);
        }
    }

    /** Adds to a cut that is otherwise complete. It may be called again, for a cut that takes that one's place. */
    public void plan(StateEntry.Builder entry, long nowNanos) {
        if (termStart == 0) {
            termStart = entry.getSnapshot();
            previousTermStart =
                    state.commit().hasSources() ? state.commit().getSources().getTermStart() : termStart;
        }
        var registrar = new Registrar(state.sources(), entry);
        gateways.keySet().removeIf(node -> state.configuration().member(node) == null);
        int bytes = 0;
        for (Gateway gateway : gateways.values()) {
            gateway.askedNanos = gateway.beat.getSentNanos();
            var notice = SourceNotice.newBuilder().setMadeNanos(gateway.askedNanos + nowNanos - gateway.arrivedNanos);
            for (SourceWord word : gateway.beat.getSourceWordsList()) {
                if (bytes < MOST_BYTES_PER_CUT && entry.getSourcesCount() < SourceRules.SOURCES) {
                    VouchReply answer = take(word, registrar, entry.getSnapshot(), gateway.arrivedNanos);
                    notice.putAnswers(word.getNumber(), answer);
                    bytes += word.getSerializedSize() + answer.getSerializedSize();
                }
            }
            gateway.notice = notice.build();
        }
        Map<Integer, Long> oldest = new TreeMap<>();
        behind.clear();
        for (SourceRecord record : registrar.registry().all()) {
            if (record.getPhase() == Phase.REGISTERED) {
                int space = SpacePrefix.spaceOf(record.getName());
                long watermark = partsOf(record).oldest();
                if (oldest.merge(space, watermark, Math::min) == watermark
                        && MICROSECONDS.toNanos(entry.getSnapshot() - watermark) > Freshness.PROMISED_NANOS / 2) {
                    behind.put(space, SpacePrefix.plain(record.getName()));
                }
            }
        }
        sources.keySet().removeIf(name -> registrar.registry().named(name).getPhase() != Phase.REGISTERED);
        if (!oldest.isEmpty()) {
            long ofDefault = Objects.requireNonNullElse(oldest.remove(SpacePrefix.DEFAULT), Long.MAX_VALUE);
            entry.getCommitBuilder()
                    .getSourcesBuilder()
                    .setWatermark(ofDefault)
                    .putAllOfSpaces(oldest)
                    .setTermStart(termStart);
        }
        unnamed.values().removeIf(UnnamedSource::isIdle);
        state.commit().getSendersOfSpacesMap().keySet().forEach(this::unnamedOf);
        if (state.commit().getSenders() != Commit.Senders.NONE) {
            unnamedOf(SpacePrefix.DEFAULT);
        }
        unnamed.values().forEach(source -> source.plan(entry, nowNanos));
    }

    private UnnamedSource unnamedOf(int space) {
        return unnamed.computeIfAbsent(space, same -> new UnnamedSource(state, space));
    }

    private List<Integer> spacesWithSenderBehind() {
        return unnamed.isEmpty()
                ? List.of()
                : unnamed.keySet().stream()
                        .filter(space -> unnamedOf(space).makesStale())
                        .toList();
    }

    /** Adds to a gateway's notice of the cut that was planned last, and is now committed. */
    public void describe(String node, CutNotice.Builder notice) {
        Gateway gateway = gateways.get(node);
        // Otherwise the beat may have been that of another process of this name.
        if (gateway != null && notice.hasAskedNanos() && notice.getAskedNanos() == gateway.askedNanos) {
            notice.setSources(gateway.notice);
        }
        if (gateway != null && gateway.beat.getSentNanos() == gateway.askedNanos) {
            gateway.beat = Beat.newBuilder().setSentNanos(gateway.askedNanos).build();
        }
        if (state.commit().hasSources()) {
            SourcesCommit oldest = state.commit().getSources();
            notice.getSourcesBuilder().putAllWatermarks(oldest.getOfSpacesMap()).putAllBehind(behind);
            if (oldest.getWatermark() != Long.MAX_VALUE) {
                notice.getSourcesBuilder().putWatermarks(SpacePrefix.DEFAULT, oldest.getWatermark());
            }
        }
        spacesWithSenderBehind()
                .forEach(space ->
                        notice.getSourcesBuilder().putWatermarks(space, 0).removeBehind(space));
    }

    public void describe(CutNews.Builder news) {
        for (SourceRecord record : state.sources().all()) {
            Parts parts = sources.get(record.getName());
            if (record.getPhase() == Phase.REGISTERED) {
                news.addSources((parts != null ? parts : inherit(record)).describe(record.getName(), state.snapshot()));
            }
        }
        news.addAllSendersBehind(spacesWithSenderBehind());
    }

    private VouchReply take(SourceWord word, Registrar registrar, long snapshot, long arrivedNanos) {
        if (word.hasBehind()) {
            unnamedOf(word.getSpace()).onWord(word.getBehind(), arrivedNanos);
        } else if (word.getDeleted()) {
            registrar.forgetSpace(word.getSpace());
        }
        VouchReply.Builder reply = VouchReply.newBuilder().setSnapshot(snapshot).setTakesSeen(true);
        for (Watermark watermark : word.getNamed().getWatermarksList()) {
            try {
                take(watermark, registrar, reply);
            } catch (BadInput refusal) {
                reply.setError(String.valueOf(refusal.getMessage()));
            }
        }
        return reply.build();
    }

    private void take(Watermark word, Registrar registrar, VouchReply.Builder reply) {
        long named = Math.max(word.getSnapshot(), word.getSeen());
        if (named > state.snapshot()) {
            throw BadInput.of(
                    "this cluster has not reached the snapshot %d; send that of a reply, and no clock's time", named);
        }
        long time = timeOf(word);
        if (word.getSnapshot() != 0 && !word.getEnd() && time > reply.getSnapshot()) {
            throw BadInput.of("%d ms have not passed since the snapshot %d", word.getAfterMs(), word.getSnapshot());
        }
        registrar.take(word);
        SourceRecord record = registrar.registry().named(word.getSource());
        if (word.getRecall()) {
            reply.setRegistered(record.getPhase() == Phase.REGISTERED).putAllBookmarks(record.getBookmarksMap());
        }
        if (word.getSnapshot() != 0 && record.getPhase() == Phase.REGISTERED) {
            partsOf(record).advance(word, time);
        }
    }

    /** Snapshot time may jump as a leader begins, so the time that a sender has counted carries no word past that. */
    private long timeOf(Watermark word) {
        long snapshot = word.getSnapshot();
        long latest = snapshot >= termStart ? Long.MAX_VALUE : snapshot >= previousTermStart ? termStart - 1 : snapshot;
        return Math.min(latest, snapshot + Snapshots.atLeast(MILLISECONDS.toMicros(word.getAfterMs())));
    }

    private Parts partsOf(SourceRecord record) {
        Parts parts = sources.get(record.getName());
        if (parts == null || parts.since != record.getSince()) {
            SourceRecord committed = state.sources().named(record.getName());
            parts = committed.getSince() == record.getSince() ? inherit(committed) : new Parts(record.getSince(), 0, 0);
            sources.put(record.getName(), parts);
        }
        parts.growTo(record.getParts());
        return parts;
    }

    private Parts inherit(SourceRecord committed) {
        int space = SpacePrefix.spaceOf(committed.getName());
        SourcesCommit oldest = state.commit().getSources();
        long watermark = space == SpacePrefix.DEFAULT ? oldest.getWatermark() : oldest.getOfSpacesOrDefault(space, 0);
        return new Parts(committed.getSince(), committed.getParts(), watermark == Long.MAX_VALUE ? 0 : watermark);
    }
}
