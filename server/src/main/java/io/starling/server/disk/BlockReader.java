package io.starling.server.disk;

import io.starling.cluster.env.Disk;
import io.starling.cluster.env.ReadOnlyFile;
import java.nio.ByteBuffer;
import java.util.function.LongFunction;

/** Serves reads of any size and place from a file that can be read only in large, aligned blocks. */
final class BlockReader extends ReadOnlyFile {
    private final Disk.File file;
    private final int blockBytes;
    private final LongFunction<ByteBuffer> blockAt;
    private ByteBuffer block = ByteBuffer.allocate(0);
    private long blockStart = -1;

    BlockReader(Disk.File file, int blockBytes, LongFunction<ByteBuffer> blockAt) {
        this.file = file;
        this.blockBytes = blockBytes;
        this.blockAt = blockAt;
    }

    @Override
    public long size() {
        return file.size();
    }

    @Override
    public void read(long offset, ByteBuffer into) {
        for (long position = offset; into.hasRemaining(); ) {
            int within = (int) (position % blockBytes);
            if (blockStart != position - within) {
                blockStart = position - within;
                block = blockAt.apply(blockStart);
            }
            int count = Math.min(into.remaining(), block.limit() - within);
            if (count <= 0) {
                return;
            }
            into.put(block.slice(within, count));
            position += count;
        }
    }

    @Override
    public void close() {
        file.close();
    }
}
