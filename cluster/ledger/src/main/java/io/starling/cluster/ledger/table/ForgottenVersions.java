package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.cluster.rows.Malformed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The last version of each id in a run of {@link ForgottenIds}. The low bits of an id's hash pick a bucket. That has for
 * each id the high half of its hash (4 bytes), its epoch, and one more than its seq (varints). This is a disk format.
 */
final class ForgottenVersions {
    private static final int BUCKETS = 64;

    /** There are none until it has an id. */
    private final List<ByteString> buckets;

    private long bytes;

    ForgottenVersions(List<ByteString> saved) {
        Malformed.unless(saved.isEmpty() || saved.size() == BUCKETS, "some versions of forgotten ids are missing");
        buckets = new ArrayList<>(saved);
        bytes = saved.stream().mapToLong(ByteString::size).sum();
    }

    void add(long idHash, Version version) {
        if (buckets.isEmpty()) {
            buckets.addAll(Collections.nCopies(BUCKETS, ByteString.EMPTY));
        }
        ByteString before = buckets.get(bucketOf(idHash));
        int size = Integer.BYTES
                + CodedOutputStream.computeUInt64SizeNoTag(version.epoch())
                + CodedOutputStream.computeUInt64SizeNoTag(version.seq() + 1);
        byte[] longer = new byte[before.size() + size];
        try {
            var out = CodedOutputStream.newInstance(longer);
            out.writeRawBytes(before);
            out.writeFixed32NoTag(nameOf(idHash));
            out.writeUInt64NoTag(version.epoch());
            out.writeUInt64NoTag(version.seq() + 1);
        } catch (IOException full) {
            throw new UncheckedIOException(full);
        }
        buckets.set(bucketOf(idHash), UnsafeByteOperations.unsafeWrap(longer));
        bytes += size;
    }

    /** The newest of those that have such a hash. */
    Version of(long idHash) {
        Version newest = Version.NONE;
        CodedInputStream in = (buckets.isEmpty() ? ByteString.EMPTY : buckets.get(bucketOf(idHash))).newCodedInput();
        try {
            while (!in.isAtEnd()) {
                int name = in.readFixed32();
                long epoch = in.readUInt64();
                long seq = in.readUInt64() - 1;
                newest = name == nameOf(idHash) ? newest.max(new Version(epoch, seq)) : newest;
            }
        } catch (IOException cutShort) {
            throw new UncheckedIOException(cutShort);
        }
        return newest;
    }

    long bytes() {
        return bytes;
    }

    List<ByteString> save() {
        return List.copyOf(buckets);
    }

    private static int bucketOf(long idHash) {
        return (int) idHash & (BUCKETS - 1);
    }

    private static int nameOf(long idHash) {
        return (int) (idHash >>> Integer.SIZE);
    }
}
