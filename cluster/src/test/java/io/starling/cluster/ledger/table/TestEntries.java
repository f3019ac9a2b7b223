package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.cluster.ledger.rows.DiskFormat;
import java.util.ArrayList;
import java.util.List;

/** Entries of one format and limit, and the exceptions that they have had. */
record TestEntries(List<ByteString> entries, int format, int limit, List<ByteString> exceptions) implements Entries {
    TestEntries(List<ByteString> entries, int limit) {
        this(entries, DiskFormat.CURRENT, limit, new ArrayList<>());
    }

    @Override
    public int count() {
        return entries.size();
    }

    @Override
    public ByteString rows(int entry) {
        return entries.get(entry);
    }

    @Override
    public int format(int entry) {
        return format;
    }

    @Override
    public int limit(int entry) {
        return limit;
    }

    @Override
    public void onApplied(int entry, ByteString own) {
        exceptions.add(own);
    }
}
