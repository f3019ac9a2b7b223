package io.starling.cluster.region;

/** Merges and sends the frames that have had no room. Each session's work may be on another thread. */
final class LateFrames {
    private final GatewaySessions sessions;
    private final Crew.Shift<FrameSender> merging;
    private final Crew.Shift<FrameSender> writing;

    LateFrames(GatewaySessions sessions, Crew crew) {
        this.sessions = sessions;
        merging = crew.newShift(FrameSender::bytes, (frames, hand) -> frames.merge());
        writing = crew.newShift(FrameSender::bytes, (frames, hand) -> frames.writeLate());
    }

    /** Sends what has waited, as far as there is room. All parts have settled the present snapshot. */
    void catchUp() {
        for (GatewaySession session : sessions.all()) {
            if (session.frame.hasUnmerged()) {
                merging.add(session.frame);
            }
        }
        merging.run();
        while (findRoom()) {
            writing.run();
            sessions.all().forEach(session -> session.frame.postLate());
        }
    }

    private boolean findRoom() {
        for (GatewaySession session : sessions.all()) {
            if (session.frame.mayCatchUp()) {
                writing.add(session.frame);
            }
        }
        return writing.size() > 0;
    }
}
