package io.starling.cluster.env;

import java.nio.ByteBuffer;

/** A file that cannot be changed. By itself it is empty. */
public class ReadOnlyFile implements Disk.File {
    @Override
    public long size() {
        return 0;
    }

    @Override
    public void read(long offset, ByteBuffer into) {}

    @Override
    public final void write(long offset, ByteBuffer from) {
        throw new UnsupportedOperationException();
    }

    @Override
    public final void truncate(long size) {
        throw new UnsupportedOperationException();
    }

    @Override
    public final void sync() {}

    @Override
    public void close() {}
}
