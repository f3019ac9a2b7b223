package io.starling.cluster.ledger;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.WriteBatch;
import io.starling.cluster.wire.WriteBatches;
import io.starling.cluster.wire.WriterRun;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Puts arriving batches into the backlog and the log, and decides when to sync. */
final class Intake {
    /** Gateways send at about the same moment, so one sync can take all their batches if it waits this long. */
    private static final long GATHER_NANOS = MILLISECONDS.toNanos(2);

    private static final long UNHEARD_NANOS = SECONDS.toNanos(1);

    private final Env env;
    private final Backlog backlog;
    private final SharedLog log;
    private final long mostBytes;

    /** The writers that had a batch in the last step, and have sent none since. */
    private final Set<Long> expected = new HashSet<>();

    private final Map<String, Long> directNanos = new TreeMap<>();
    private final Map<String, Long> detourNanos = new TreeMap<>();
    private long gatherings;
    private boolean gathering;

    Intake(Env env, Backlog backlog, SharedLog log, long mostBytes) {
        this.env = env;
        this.backlog = backlog;
        this.log = log;
        this.mostBytes = mostBytes;
    }

    boolean isFull() {
        return backlog.bytes() > mostBytes;
    }

    /** A node that is full takes only committed batches, without which its copies could never make room. */
    void onBatches(Address from, WriteBatches message) {
        boolean direct = from.slot() == Address.WRITES;
        for (WriteBatch part : message.getBatchesList()) {
            (direct ? directNanos : detourNanos).put(part.getGateway(), env.nanos());
            boolean decided = Backlog.isDecided(part.getWriter(), part.getOpened(), part.getNumber(), backlog.head());
            if ((decided || (!isFull() && !log.isFull())) && backlog.add(part) != null) {
                log.add(LogFact.newBuilder().setBatch(part));
                if (!decided) {
                    expected.remove(part.getWriter());
                    gather();
                }
            }
        }
    }

    void onHead(Step head) {
        expected.clear();
        for (WriterRun run : head.getWritersList()) {
            if (run.getThrough() > run.getAfter() && backlog.batch(run.getWriter(), run.getThrough() + 1) == null) {
                expected.add(run.getWriter());
            }
        }
    }

    /** The gateways whose batches have lately come only by way of other copies. */
    List<String> unheardGateways() {
        long now = env.nanos();
        directNanos.values().removeIf(nanos -> now - nanos > UNHEARD_NANOS);
        detourNanos.values().removeIf(nanos -> now - nanos > UNHEARD_NANOS);
        return detourNanos.keySet().stream()
                .filter(gateway -> !directNanos.containsKey(gateway))
                .toList();
    }

    private void gather() {
        if (expected.isEmpty()) {
            sync();
        } else if (!gathering) {
            gathering = true;
            long own = gatherings;
            env.schedule(GATHER_NANOS, () -> {
                if (own == gatherings) {
                    expected.clear();
                    sync();
                }
            });
        }
    }

    private void sync() {
        gathering = false;
        gatherings++;
        log.want();
    }
}
