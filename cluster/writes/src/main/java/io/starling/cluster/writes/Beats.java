package io.starling.cluster.writes;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.sources.SourceDesk;
import io.starling.cluster.tickets.Voice;
import io.starling.cluster.wire.Beat;
import io.starling.cluster.wire.CutMessage;
import io.starling.cluster.wire.CutNotice;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Report;
import io.starling.cluster.wire.View;
import org.jspecify.annotations.Nullable;

/** A gateway's link to the cutter. Each beat sends the batch that has gathered, and says how far the log is complete. */
final class Beats {
    /** Requests come unevenly, so a gateway is expected in each round until so many in a row have had no batch. */
    private static final int MOST_EMPTY_BEATS = 3;

    private final Env env;
    private final RequestQueue requests;
    private final GatewayLog log;
    private final SnapshotTimes times;
    private final SourceDesk sources;
    private final Voice voice;
    private final Rhythm rhythm;

    private @Nullable Address cutter;
    private long cluster;
    private long step;

    /** The last batch that a beat has named. */
    private long sent;

    private int emptyBeats = MOST_EMPTY_BEATS;
    private boolean barrierWanted;
    private boolean watched;

    Beats(Env env, RequestQueue requests, GatewayLog log, SnapshotTimes times, SourceDesk sources, Voice voice) {
        this.voice = voice;
        this.env = env;
        this.requests = requests;
        this.log = log;
        this.times = times;
        this.sources = sources;
        rhythm = new Rhythm(env, this::beat);
    }

    void onView(View view) {
        cluster = view.getCluster();
    }

    /** Whether the message brings this process a newer cut. */
    boolean isNews(CutMessage message) {
        return message.getCluster() == cluster
                && message.getIncarnation() == env.incarnation()
                && message.getNotice().getNumber() > step;
    }

    void onNotice(Address from, CutNotice notice) {
        step = notice.getNumber();
        voice.intake().handedNanos(); // So that the answer is a recent one by the time of the beat.
        boolean newCutter = !from.equals(cutter);
        cutter = from;
        rhythm.onCut(notice, newCutter);
    }

    /** Takes what the gateway's queries need of the cuts, and what its agent knows of its links. */
    void onReport(Report report) {
        if (report.hasQueries()) {
            watched = report.getQueries().getStreams() > 0;
        } else if (report.hasCutOff()) {
            times.onCutOff(report.getCutOff());
        } else if (report.getBarrier()) {
            wantBarrier();
        }
    }

    /** Something waits for a cut that answers the next beat. */
    void wantBarrier() {
        barrierWanted = true;
        rhythm.want();
    }

    /** Something waits for the next beat. */
    void want() {
        rhythm.want();
    }

    long followingRoundNanos() {
        return rhythm.followingRoundNanos();
    }

    private void beat() {
        // Whatever was handed over before this time is in the requests by now.
        long handedNanos = voice.intake().handedNanos();
        requests.drainTo(log);
        log.giveUpOverdue();
        log.send();
        long now = env.nanos();
        var beat = Beat.newBuilder()
                .setSentNanos(now)
                .setHeard(times.newest())
                .setBarrier(barrierWanted)
                .setCutOff(times.isCutOff() || voice.isClosing())
                .setMapsVersion(env.maps().names.version())
                .setWatched(watched);
        requests.describe(beat);
        sources.describe(beat);
        log.describe(beat, handedNanos);
        beat.setWord(voice.word(handedNanos));
        emptyBeats = beat.getSent() != sent ? 0 : Math.min(emptyBeats, MOST_EMPTY_BEATS) + 1;
        sent = beat.getSent();
        if (emptyBeats > 0 && emptyBeats <= MOST_EMPTY_BEATS) {
            log.sendNothing(emptyBeats < MOST_EMPTY_BEATS);
        }
        beat.setContinues(cutter != null && (barrierWanted || emptyBeats < MOST_EMPTY_BEATS));
        if (cutter != null) {
            var message = CutMessage.newBuilder()
                    .setCluster(cluster)
                    .setIncarnation(env.incarnation())
                    .setBeat(beat);
            env.send(cutter, Envelope.newBuilder().setCuts(message).build(), Traffic.URGENT);
        }
        rhythm.onBeat(beat.getContinues());
        voice.intake().expectBeat(rhythm.nextRoundNanos());
        barrierWanted = false;
    }
}
