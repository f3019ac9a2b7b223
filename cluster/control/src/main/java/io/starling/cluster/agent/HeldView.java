package io.starling.cluster.agent;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.View;
import java.util.Map;
import java.util.TreeMap;

/** A node's newest view, which the leader may send whole or as changes. */
public final class HeldView {
    private View view = View.getDefaultInstance();

    public View get() {
        return view;
    }

    /** Returns false if that is no news, or does not follow from the view that is held. */
    public boolean take(View next) {
        if (next.getVersion() <= view.getVersion() || next.getChanges().getSince() > view.getVersion()) {
            return false;
        }
        view = next.hasChanges() ? with(next) : next;
        return true;
    }

    /**
     * Gives it to the node's other actors, each with only the regions that it reads.
     *
     * <p>All results wait for a gateway to read its sockets, and a process that is still starting can take seconds for that.
     * So the gateway joins only once the node has read its disk.
     */
    void handOut(Env env, boolean hasReadDisk) {
        String node = env.self().node();
        View.Builder own = view.toBuilder().clearRegions();
        view.getRegionsList().stream()
                .filter(region -> region.getOwner().getNode().equals(node))
                .forEach(own::addRegions);
        for (int slot = Address.LEDGER; slot <= Address.FIRST_HOST; slot++) {
            if (slot != Address.RELAY && (hasReadDisk || (slot != Address.WRITES && slot != Address.QUERIES))) {
                View part = slot == Address.QUERIES ? view : own.build();
                env.send(
                        new Address(node, slot),
                        Envelope.newBuilder().setView(part).build());
            }
        }
    }

    private View with(View next) {
        Map<Long, Region> regions = new TreeMap<>();
        view.getRegionsList().forEach(region -> regions.put(region.getId(), region));
        next.getRegionsList().forEach(region -> regions.put(region.getId(), region));
        next.getChanges().getDroppedRegionsList().forEach(regions::remove);
        View.Builder whole = next.toBuilder().clearChanges().clearRegions().addAllRegions(regions.values());
        return (next.getChanges().getSameRelays() ? whole.addAllRelays(view.getRelaysList()) : whole).build();
    }
}
