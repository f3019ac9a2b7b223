package io.starling.cluster.relay;

import static com.google.protobuf.CodedOutputStream.computeBytesSizeNoTag;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.Bundle;
import io.starling.cluster.wire.Envelope;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** {@link Parcels} that wait to be sent, by their next stop, in arrays that are used again. A full bundle leaves at once. */
final class Bundles {
    private static final int FULL_BYTES = 1 << 20;

    /** After so many sendings the arrays are dropped, so that a burst or a node that has gone holds no memory. */
    private static final int SENDS_PER_ARRAY = 500;

    static final List<Traffic> PRECEDENCES = List.of(Traffic.LIVE, Traffic.URGENT, Traffic.REPAIR);

    private final Env env;
    private final Map<Way, Load> loads = new HashMap<>();
    private final List<Load> waiting = new ArrayList<>();
    private int sends;

    private interface Contents {
        void writeTo(CodedOutputStream out) throws IOException;
    }

    Bundles(Env env) {
        this.env = env;
    }

    static int numberOf(Traffic traffic) {
        return PRECEDENCES.indexOf(traffic.precedence());
    }

    static Traffic precedenceOf(Bundle bundle) {
        return PRECEDENCES.get(bundle.getPrecedence());
    }

    int bytes(Way next) {
        Load load = loads.get(next);
        return load == null ? 0 : load.length;
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** Takes the snapshot that the parcel brings its receiver to, or 0. */
    void add(Way next, ByteString from, ByteString to, Envelope message, long snapshot) {
        add(next, from, to, message.getSerializedSize(), message::writeTo, snapshot);
    }

    void add(Way next, ByteString from, ByteString to, ByteString envelope) {
        add(next, from, to, envelope.size(), out -> out.writeRawBytes(envelope), 0);
    }

    void send() {
        if (!waiting.isEmpty()) {
            waiting.forEach(this::send);
            waiting.clear();
            if (++sends % SENDS_PER_ARRAY == 0) {
                loads.clear();
            }
        }
    }

    private void add(Way next, ByteString from, ByteString to, int size, Contents envelope, long snapshot) {
        Load load = loads.computeIfAbsent(next, Load::new);
        if (load.length == 0) {
            waiting.add(load);
        }
        int bytes = computeBytesSizeNoTag(from) + computeBytesSizeNoTag(to) + computeUInt32SizeNoTag(size) + size;
        if (load.length + bytes > load.bytes.length) {
            load.bytes = Arrays.copyOf(load.bytes, Math.max(load.length + bytes, 2 * load.length));
        }
        CodedOutputStream out = CodedOutputStream.newInstance(load.bytes, load.length, bytes);
        try {
            out.writeBytesNoTag(from);
            out.writeBytesNoTag(to);
            out.writeUInt32NoTag(size);
            envelope.writeTo(out);
        } catch (IOException e) {
            throw new IllegalStateException("A parcel is larger than it said", e);
        }
        load.length += bytes;
        load.snapshot = Math.max(load.snapshot, snapshot);
        if (load.length > FULL_BYTES) {
            send(load);
        }
    }

    private void send(Load load) {
        if (load.length > 0) {
            var bundle = Bundle.newBuilder()
                    .setParcels(UnsafeByteOperations.unsafeWrap(load.bytes, 0, load.length))
                    .setSnapshot(load.snapshot)
                    .setPrecedence(numberOf(load.next.precedence()));
            env.send(load.next.to(), Envelope.newBuilder().setBundle(bundle).build(), load.next.precedence());
            load.length = 0;
            load.snapshot = 0;
        }
    }

    private static final class Load {
        final Way next;
        byte[] bytes = {};
        int length;
        long snapshot;

        Load(Way next) {
            this.next = next;
        }
    }
}
