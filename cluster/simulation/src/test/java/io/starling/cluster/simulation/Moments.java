package io.starling.cluster.simulation;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Message;
import io.starling.cluster.env.Address;
import io.starling.cluster.sim.Network;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Moment.Kind;
import io.starling.cluster.wire.Envelope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Watches the messages for the moments at which something changes. */
final class Moments implements Network.Tap, Wire.States {
    private static final long RARE_NANOS = World.millis(1_000);

    private record Thing(Kind kind, long number) {}

    private record Seen(long version, Object state) {}

    private record Sort(Address sender, FieldDescriptor field) {}

    private final World world;
    private final Map<Thing, Seen> seen = new HashMap<>();
    private final Map<Sort, Long> sentNanos = new HashMap<>();
    private String sender = "";
    private String toBeRemoved = "";
    private Consumer<Moment> listener = moment -> {};

    Moments(World world) {
        this.world = world;
    }

    /** It is called from within the sender's step, so it may harm the network but no node. */
    void listen(Consumer<Moment> next) {
        listener = next;
    }

    /** Runs until a leader proposes to remove the node. Returns whether one did in time. */
    boolean awaitRemoval(String node, long mostNanos) {
        toBeRemoved = node;
        boolean proposed = world.runUntil(() -> toBeRemoved.isEmpty(), mostNanos);
        toBeRemoved = "";
        return proposed;
    }

    /** How many things of this kind there have been. */
    int count(Kind kind) {
        return (int) seen.keySet().stream().filter(thing -> thing.kind == kind).count();
    }

    @Override
    public Envelope pass(Address from, Address to, Envelope message) {
        sender = from.node();
        Wire.observe(from, message, this);
        if (!toBeRemoved.isEmpty() && Wire.removedBy(message).contains(toBeRemoved)) {
            toBeRemoved = "";
        }
        if (!from.node().equals(to.node())) {
            Long lastNanos = sentNanos.put(new Sort(from, sortOf(message)), world.nanos());
            if (lastNanos == null || world.nanos() - lastNanos > RARE_NANOS) {
                listener.accept(new Moment(Kind.RARE, from.node(), List.of(to.node())));
            }
        }
        return message;
    }

    @Override
    public void show(Kind kind, long number, long version, Object state, List<String> nodes) {
        var thing = new Thing(kind, number);
        Seen before = seen.get(thing);
        if (before == null || version > before.version) {
            seen.put(thing, new Seen(version, state));
            if (before == null ? kind == Kind.REGIONS : !before.state.equals(state)) {
                listener.accept(new Moment(kind, sender, nodes));
            }
        }
    }

    /** The choice that an envelope makes, or the one that its body makes in turn. */
    private static FieldDescriptor sortOf(Envelope message) {
        FieldDescriptor body =
                Envelope.getDescriptor().findFieldByNumber(message.getBodyCase().getNumber());
        if (message.getField(body) instanceof Message inner) {
            for (OneofDescriptor choice : inner.getDescriptorForType().getRealOneofs()) {
                if (inner.hasOneof(choice)) {
                    return inner.getOneofFieldDescriptor(choice);
                }
            }
        }
        return body;
    }
}
