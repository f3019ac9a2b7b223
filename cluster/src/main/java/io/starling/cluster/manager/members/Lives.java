package io.starling.cluster.manager.members;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.wire.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How long the nodes' processes have lasted. It outlives a term, since voters that restart together may end one. */
public final class Lives {
    private static final long SHORT_LIFE_NANOS = SECONDS.toNanos(30);
    private static final long LEAST_PROOF_NANOS = SECONDS.toNanos(8);

    private final Map<String, Life> lives = new HashMap<>();
    private long surveyedNanos;

    /** @param proofNanos how long it must last to count again, or 0 if the one before it did not end early */
    private record Life(Peer process, long startNanos, boolean restarted, long proofNanos) {}

    void survey(List<Contact> answering, long nowNanos) {
        if (nowNanos - surveyedNanos > LEAST_PROOF_NANOS) {
            lives.clear(); // Another node has led, so a process that is new here may be old.
        }
        surveyedNanos = nowNanos;
        for (Contact contact : answering) {
            Peer process = contact.node().getPeer();
            Life before = lives.get(process.getNode());
            if (before == null) {
                lives.put(process.getNode(), new Life(process, nowNanos, false, 0));
            } else if (!before.process.equals(process)) {
                long lengthNanos = nowNanos - before.startNanos;
                boolean early = before.restarted && lengthNanos < SHORT_LIFE_NANOS;
                long proofNanos = early ? Math.max(LEAST_PROOF_NANOS, 2 * lengthNanos) : 0;
                lives.put(process.getNode(), new Life(process, nowNanos, true, proofNanos));
            }
        }
    }

    /** Whether it has restarted twice in a short time, and its process has yet to outlast those before. */
    boolean isUnproven(String node, long nowNanos) {
        Life life = lives.get(node);
        return life != null && nowNanos - life.startNanos < life.proofNanos;
    }

    boolean isAnyUnproven(long nowNanos) {
        return lives.values().stream().anyMatch(life -> nowNanos - life.startNanos < life.proofNanos);
    }

    boolean hasJustStarted(String node, long nowNanos) {
        Life life = lives.get(node);
        return life != null && nowNanos - life.startNanos < LEAST_PROOF_NANOS;
    }
}
