package io.starling.cluster.manager.members;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the only node of a second machine while it keeps restarting. Every commit waits for it, and it is never silent for
 * long enough to be removed.
 */
final class CrashLoops {
    private static final long SHORT_LIFE_NANOS = SECONDS.toNanos(30);
    private static final long LEAST_PROOF_NANOS = SECONDS.toNanos(8);

    private final Configuration configuration;
    private final Map<String, Life> lives = new HashMap<>();

    /** @param proofNanos how long it must last to count again, or 0 if the one before it did not end early */
    private record Life(Peer process, long startNanos, boolean restarted, long proofNanos) {}

    CrashLoops(Configuration configuration) {
        this.configuration = configuration;
    }

    void survey(List<Contact> answering, long nowNanos) {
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

    boolean keepsOut(NodeRecord node, long nowNanos) {
        String name = Configuration.name(node);
        Life life = lives.get(name);
        if (life == null || nowNanos - life.startNanos >= life.proofNanos) {
            return false;
        }
        List<NodeRecord> others = configuration.members().stream()
                .filter(member ->
                        member.getMayKeepCopies() && !Configuration.name(member).equals(name))
                .toList();
        return node.getMayKeepCopies()
                && others.size() >= 2
                && !Configuration.spansMachines(others)
                && !others.get(0).getMachine().equals(node.getMachine());
    }
}
