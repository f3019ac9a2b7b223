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

    private static final class Life {
        final Peer process;
        final long startNanos;
        boolean restarted;

        /** How long it must last to count again, or 0 if the one before it did not end early. */
        long proofNanos;

        /** When the first of an unbroken row of such processes started. */
        long loopNanos;

        long idleNanos;
        boolean hasStored;

        /** It has stored for a while as a member, or has stored and was stopped on purpose. Its end is then no loop's. */
        boolean sound;

        Life(Peer process, long nowNanos) {
            this.process = process;
            startNanos = nowNanos;
            idleNanos = nowNanos;
        }

        Life next(Peer successor, long nowNanos) {
            var next = new Life(successor, nowNanos);
            long lengthNanos = nowNanos - startNanos;
            next.restarted = true;
            if (restarted && !sound && lengthNanos < SHORT_LIFE_NANOS) {
                next.proofNanos = Math.max(LEAST_PROOF_NANOS, 2 * lengthNanos);
                next.loopNanos = proofNanos > 0 ? loopNanos : nowNanos;
            }
            return next;
        }

        boolean isUnproven(long nowNanos) {
            return !sound && nowNanos - startNanos < proofNanos;
        }
    }

    void survey(List<Contact> answering, long nowNanos) {
        if (nowNanos - surveyedNanos > LEAST_PROOF_NANOS) {
            lives.clear(); // Another node has led, so a process that is new here may be old.
        }
        surveyedNanos = nowNanos;
        for (Contact contact : answering) {
            Peer process = contact.node().getPeer();
            Life before = lives.get(process.getNode());
            if (before == null) {
                lives.put(process.getNode(), new Life(process, nowNanos));
            } else if (!before.process.equals(process)) {
                lives.put(process.getNode(), before.next(process, nowNanos));
            }
        }
    }

    /** Takes whether a member now stores what it is sent, and whether it has said that it stops. */
    void observe(Peer member, boolean stores, boolean stops, long nowNanos) {
        Life life = lives.get(member.getNode());
        if (life == null || !life.process.equals(member)) {
            return;
        } else if (!stores || !life.hasStored) {
            life.idleNanos = nowNanos;
        }
        life.hasStored |= stores;
        life.sound |= (stops && life.hasStored) || nowNanos - life.idleNanos >= LEAST_PROOF_NANOS;
    }

    /** Whether it has restarted twice in a short time, and its process has yet to outlast those before. */
    boolean isUnproven(String node, long nowNanos) {
        Life life = lives.get(node);
        return life != null && life.isUnproven(nowNanos);
    }

    boolean isAnyUnproven(long nowNanos) {
        return lives.values().stream().anyMatch(life -> life.isUnproven(nowNanos));
    }

    /** Whether it has been unproven for as long as a node may be silent. */
    boolean hasLoopedForLong(String node, long nowNanos) {
        Life life = lives.get(node);
        return life != null && life.isUnproven(nowNanos) && nowNanos - life.loopNanos >= Health.LOST_NANOS;
    }
}
