package io.starling.server.api.grpc;

import io.grpc.Codec;
import io.grpc.Decompressor;
import io.grpc.DecompressorRegistry;
import io.grpc.KnownLength;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Has gRPC hand a gzipped message on as it came, so that its reader chooses where to unpack it, and how far. */
final class Packed implements Decompressor {
    private static final Codec GZIP = new Codec.Gzip();

    static final DecompressorRegistry REGISTRY =
            DecompressorRegistry.getDefaultInstance().with(new Packed(), true);

    private Packed() {}

    /** gRPC knows the length of every other message. */
    static boolean is(InputStream message) {
        return !(message instanceof KnownLength);
    }

    /** Returns one byte more than the most if there is more. */
    static byte[] unpack(byte[] packed, int mostBytes) throws IOException {
        try (InputStream unpacked = GZIP.decompress(new ByteArrayInputStream(packed))) {
            return unpacked.readNBytes(mostBytes + 1);
        }
    }

    @Override
    public String getMessageEncoding() {
        return GZIP.getMessageEncoding();
    }

    @Override
    public InputStream decompress(InputStream packed) {
        return packed;
    }
}
