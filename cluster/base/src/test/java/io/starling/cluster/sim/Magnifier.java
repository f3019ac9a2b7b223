package io.starling.cluster.sim;

import io.starling.cluster.env.Address;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.RegionReport;

/** Multiplies the counts in the hosts' reports. */
record Magnifier(int times) implements Network.Tap {
    @Override
    public Envelope pass(Address from, Address to, Envelope message) {
        if (!message.getReport().hasHost()) {
            return message;
        }
        Envelope.Builder larger = message.toBuilder();
        for (RegionReport.Builder region :
                larger.getReportBuilder().getHostBuilder().getRegionsBuilderList()) {
            region.setObjects(times * region.getObjects())
                    .setQueries(times * region.getQueries())
                    .setGuestQueries(times * region.getGuestQueries());
            if (region.hasExpectedObjects()) {
                region.setExpectedObjects(times * region.getExpectedObjects());
            }
        }
        return larger.build();
    }
}
