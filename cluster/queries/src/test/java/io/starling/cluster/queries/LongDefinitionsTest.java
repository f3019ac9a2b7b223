package io.starling.cluster.queries;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.starling.api.v1.Query;
import io.starling.api.v1.WatchList;
import io.starling.cluster.port.Reply;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

/** The list of watches whose definitions are long. The gateway's work is counted in the bytes that it allocates. */
final class LongDefinitionsTest {
    private static final int WATCHES = 40;
    private static final int LISTS = 8;

    private final Rig rig = new Rig(1, 20);

    @Test
    void listsReadNoDefinitionWhole() {
        List<String> excluded =
                IntStream.range(0, 10_000).mapToObj(Integer::toHexString).toList();
        Query query =
                Callers.nearest(0, 1, 1).toBuilder().addAllExclude(excluded).build();
        var subscriber = new CheckingSubscriber(rig, true);
        IntStream.range(0, WATCHES).forEach(number -> subscriber.watch("q" + number, query, false, 0));
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(5_000))).isTrue();

        var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        List<WatchList> lists = new ArrayList<>();
        long before = thread.getCurrentThreadAllocatedBytes();
        for (int caller = 0; caller < LISTS; caller++) {
            rig.gateway.listWatches(WATCHES, Reply.of(lists::add, Assertions::fail));
        }
        assertThat(rig.world.runUntil(() -> lists.size() == LISTS, millis(500))).isTrue();

        assertThat(thread.getCurrentThreadAllocatedBytes() - before)
                .isLessThan((long) LISTS * WATCHES * query.getSerializedSize());
        Query abridged = query.toBuilder()
                .clearExclude()
                .addAllExclude(excluded.subList(0, 8))
                .build();
        assertThat(lists)
                .allSatisfy(list -> assertThat(list.getWatchesList())
                        .hasSize(WATCHES)
                        .allMatch(watch ->
                                watch.getAbridged() && watch.getDefinition().equals(abridged)));
    }
}
