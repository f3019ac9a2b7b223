package io.starling.cluster.simulation;

import io.starling.cluster.env.Address;
import io.starling.cluster.sim.Costs;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import java.util.HashMap;
import java.util.Map;

/** What work costs on virtual machines with tunnelled networks, when each simulated byte of the load stands for many. */
final class Prices implements Costs {
    /** A thread that has slept finds less and less of its memory in the caches. */
    private static final long QUICK_WAKE_NANOS = 5_000;

    private static final long COLD_WAKE_NANOS = 180_000;
    private static final long COOLING_NANOS = 10_000_000;

    private static final long LOCAL_MESSAGE_NANOS = 2_000;
    private static final long SEND_NANOS = 35_000;
    private static final long RECEIVE_NANOS = 30_000;
    private static final long PARCEL_NANOS = 1_500;

    /** To copy a byte of cargo in or out, and to encode or decode any other byte. */
    private static final double COPY_NANOS = 0.5;

    private static final double CODING_NANOS = 10;

    private static final long PACKET_NANOS = 50_000;
    private static final double NETWORK_BYTE_NANOS = 1;

    /** To read through the 62,500 objects of one shard. */
    private static final double SCAN_NANOS = 1_000_000;

    /** The public port's work for a byte of writes, and for one of watches or questions. */
    private static final double PACKING_NANOS = 3;

    private static final double CHECKING_NANOS = 60;

    private static final double YOUNG_SLOWNESS = 4;
    private static final long YOUTH_NANOS = World.millis(300);

    /** Smaller requests and replies are pings, heartbeats and progress, which the load does not multiply. */
    private static final int BARE_BYTES = 40;

    private record Scan(Address ledger, long shards) {}

    private final World world;
    private final int standsFor;
    private final Map<Scan, Long> scannedNanos = new HashMap<>();
    private boolean youthMatters;

    Prices(World world, int standsFor) {
        this.world = world;
        this.standsFor = standsFor;
    }

    /** Until this call, all code runs as if it were warm. */
    void chargeForYouth() {
        youthMatters = true;
    }

    @Override
    public Price of(Address from, Address to, Envelope message) {
        var bill = new Bill(from);
        Wire.weigh(message, bill);
        long plainBytes = message.getSerializedSize() - bill.cargoBytes - bill.bulkBytes;
        long bytes = plainBytes + bill.cargoBytes * standsFor;
        boolean local = from.node().equals(to.node());
        double eachEndNanos = bill.parcels * PARCEL_NANOS
                + (local ? LOCAL_MESSAGE_NANOS : plainBytes * CODING_NANOS + bytes * COPY_NANOS);
        return new Price(
                work(from, eachEndNanos + (local ? 0 : SEND_NANOS), bill.sender),
                work(to, eachEndNanos + (local ? 0 : RECEIVE_NANOS), bill.receiver),
                bytes);
    }

    Price ofRequest(String method, byte[] request) {
        long bytes = realBytes(method, request);
        double byteNanos = method.equals("Write") ? PACKING_NANOS : CHECKING_NANOS;
        return new Price(Work.NONE, new Work(RECEIVE_NANOS + (long) (bytes * byteNanos), 0), bytes);
    }

    Price ofReply(String method, byte[] reply) {
        long bytes = realBytes(method, reply);
        return new Price(new Work(SEND_NANOS + (long) (bytes * COPY_NANOS), 0), Work.NONE, bytes);
    }

    @Override
    public long wakeNanos(long sleptNanos) {
        return QUICK_WAKE_NANOS + COLD_WAKE_NANOS * sleptNanos / (sleptNanos + COOLING_NANOS);
    }

    @Override
    public long networkNanos(long packets, long bytes) {
        return packets * PACKET_NANOS + (long) (bytes * NETWORK_BYTE_NANOS);
    }

    @Override
    public double slowness(long ranNanos) {
        return youthMatters ? 1 + (YOUNG_SLOWNESS - 1) * YOUTH_NANOS / (YOUTH_NANOS + ranNanos) : 1;
    }

    private long realBytes(String method, byte[] message) {
        int loaded = method.equals("Status") ? 0 : Math.max(0, message.length - BARE_BYTES);
        return message.length + (long) loaded * (standsFor - 1);
    }

    private static Work work(Address actor, double messageNanos, Sum cargo) {
        return Wire.isRelay(actor)
                ? new Work((long) messageNanos, 0)
                : new Work((long) (messageNanos + cargo.nanos), (long) cargo.bulkNanos);
    }

    private static final class Sum {
        double nanos;
        double bulkNanos;

        void add(boolean bulk, double more) {
            nanos += bulk ? 0 : more;
            bulkNanos += bulk ? more : 0;
        }
    }

    private final class Bill implements Wire.Scales {
        final Sum sender = new Sum();
        final Sum receiver = new Sum();
        private final Address from;

        /** Without bulk, whose messages would be many times too large. */
        long cargoBytes;

        long bulkBytes;
        long parcels;

        Bill(Address from) {
            this.from = from;
        }

        @Override
        public void add(Cargo cargo, long amount) {
            if (cargo == Cargo.PARCELS) {
                parcels += amount;
            } else if (cargo != Cargo.SCANNED_SHARDS) {
                cargoBytes += cargo.isBulk() ? 0 : amount;
                bulkBytes += cargo.isBulk() ? amount : 0;
                sender.add(cargo.isBulk(), cargo.senderNanos * (double) (amount * standsFor));
                receiver.add(cargo.isBulk(), cargo.receiverNanos * (double) (amount * standsFor));
            } else if (amount != 0) {
                // One scan serves all the regions that get the shard's contents at that instant.
                Long lastNanos = scannedNanos.put(new Scan(from, amount), world.nanos());
                sender.add(true, lastNanos != null && lastNanos == world.nanos() ? 0 : SCAN_NANOS);
            }
        }
    }
}
