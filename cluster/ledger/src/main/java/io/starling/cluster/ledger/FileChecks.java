package io.starling.cluster.ledger;

import io.starling.cluster.env.Env;
import io.starling.cluster.storage.Rereader;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Keeps rereading all that a ledger has on disk. The events have a pass of their own, since it may take hours. */
final class FileChecks {
    private final Rereader state;
    private final Rereader events;
    private final DoubleConsumer ageGauge;
    private final DoubleConsumer damageCounter;

    FileChecks(Env env, Env.Lane lane, FenceStore fences, Checkpoints checkpoints, SharedLog log) {
        ageGauge = env.meters().gauge("ledger_reread_age_seconds", "How long damage to a file may have gone unseen.");
        damageCounter = env.meters().counter("ledger_damaged_files_total", "Files that were damaged when reread.");
        state = new Rereader(
                env,
                lane,
                () -> Stream.of(
                                fences.expectedCatalog(lane),
                                checkpoints.expected(),
                                log.expected(checkpoints::replaceLog))
                        .flatMap(List::stream)
                        .toList(),
                this::onDamage);
        events = new Rereader(env, lane, fences.events::expected, this::onDamage);
    }

    void tick() {
        state.tick();
        events.tick();
        ageGauge.accept(Math.max(state.ageNanos(), events.ageNanos()) / 1e9);
    }

    private void onDamage(String name) {
        damageCounter.accept(1);
        LoggerFactory.getLogger(FileChecks.class)
                .error("The file {} is damaged, and is being replaced. Check this node's disk.", name);
    }
}
