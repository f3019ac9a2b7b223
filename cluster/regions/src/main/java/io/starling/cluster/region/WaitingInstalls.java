package io.starling.cluster.region;

import io.starling.cluster.parts.Install;
import java.util.ArrayDeque;

/** Installs that wait for their turn at a host, packed as they came. */
final class WaitingInstalls {
    private static final class Block {
        final byte[] bytes;
        final long notBefore;
        int next;

        Block(byte[] bytes, long notBefore) {
            this.bytes = bytes;
            this.notBefore = notBefore;
        }
    }

    private final ArrayDeque<Block> blocks = new ArrayDeque<>();

    /** Does nothing if this very array was added last. */
    void addOnce(byte[] installs, long notBefore) {
        if (blocks.isEmpty() || blocks.getLast().bytes != installs) {
            blocks.add(new Block(installs, notBefore));
        }
    }

    boolean isDue(long snapshot) {
        return !blocks.isEmpty() && blocks.getFirst().notBefore <= snapshot;
    }

    /** Takes out the oldest, and returns the array that it lies in. */
    byte[] take(Install install) {
        Block block = blocks.getFirst();
        block.next = install.read(block.bytes, block.next);
        if (block.next == block.bytes.length) {
            blocks.removeFirst();
        }
        return block.bytes;
    }
}
