package io.starling.cluster.relay;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.starling.cluster.env.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Reads the parcels of a bundle where they lie. Each is three runs of bytes, with their lengths as varints before them:
 * its sender's label, its receiver's, and an envelope. A label is an actor's slot in one byte, and then its node's name.
 */
public final class Parcels {
    /** Nodes come and go, so what is remembered of them starts over at this size. */
    static final int MOST_KNOWN = 10_000;

    public interface Reader {
        /** All three are views of the bundle. */
        void onParcel(ByteString from, ByteString to, ByteString envelope);
    }

    private final Map<ByteString, Address> addresses = new HashMap<>();
    private final Map<Address, ByteString> labels = new HashMap<>();

    public static void read(ByteString parcels, Reader reader) {
        CodedInputStream in = parcels.newCodedInput();
        in.enableAliasing(true);
        try {
            while (!in.isAtEnd()) {
                reader.onParcel(in.readBytes(), in.readBytes(), in.readBytes());
            }
        } catch (IOException e) {
            throw new UncheckedIOException("A bundle is broken", e);
        }
    }

    ByteString labelOf(Address address) {
        ByteString label = labels.get(address);
        return label == null ? learn(address) : label;
    }

    Address addressOf(ByteString label) {
        Address address = addresses.get(label);
        if (address == null) {
            address = new Address(label.substring(1).toStringUtf8(), label.byteAt(0));
            learn(address);
        }
        return address;
    }

    private ByteString learn(Address address) {
        if (labels.size() >= MOST_KNOWN) {
            labels.clear();
            addresses.clear();
        }
        ByteString label = ByteString.copyFromUtf8((char) address.slot() + address.node());
        labels.put(address, label);
        addresses.put(label, address);
        return label;
    }
}
