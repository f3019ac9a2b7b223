package io.starling.cluster.simulation;

import io.starling.cluster.env.Address;
import io.starling.cluster.sim.Network;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.RegionReport;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Makes regions split, move, merge and mirror several times a second, where real loads would take minutes. It distorts
 * the loads in the hosts' reports, and repeats the reports so that the balancer soon has its samples.
 */
final class RestlessLoads implements Network.Tap {
    private static final long REPEAT_NANOS = World.millis(25);
    private static final long MOOD_NANOS = World.millis(1_200);

    private final World world;
    private final long salt;
    private final Map<Address, Integer> sent = new HashMap<>();

    RestlessLoads(World world) {
        this.world = world;
        this.salt = world.random().nextLong();
    }

    @Override
    public Envelope pass(Address from, Address to, Envelope message) {
        if (!message.getReport().hasHost()) {
            return message;
        }
        SimNode node = world.node(from.node());
        var host = node.env(from.slot());
        int number = sent.merge(from, 1, Integer::sum);
        host.schedule(REPEAT_NANOS, () -> {
            if (sent.get(from) == number) {
                host.send(to, message);
            }
        });
        Envelope.Builder distorted = message.toBuilder();
        distorted.getReportBuilder().getHostBuilder().getRegionsBuilderList().forEach(this::distort);
        return distorted.build();
    }

    /** At times every region is a pile of queries that no line divides. Otherwise each is either idle or crowded. */
    private void distort(RegionReport.Builder region) {
        long mood = salt + world.nanos() / MOOD_NANOS;
        if (new SplittableRandom(mood).nextInt(4) == 0) {
            region.clearSample().setQueries(region.getQueries() * 200);
        } else if (new SplittableRandom(mood * 31 + region.getId()).nextInt(3) > 0) {
            region.setObjects(0).setQueries(0);
        } else {
            region.setObjects(region.getObjects() * 1_000);
        }
    }
}
