package io.starling.cluster.ledger.table;

import io.starling.cluster.wire.ImagePart;
import java.util.ArrayDeque;

/**
 * Lets another thread encode an image's parts in their order, while the table goes on. The table's own thread only copies the next
 * pages, which takes a twentieth of the time. The two threads must take turns with the window.
 */
public final class ImageWindow implements AutoCloseable {
    /** More than one write of a checkpoint usually takes. */
    private static final int PAGES = 32;

    private final TableImage image;
    private final ArrayDeque<PageCopy> copied = new ArrayDeque<>();
    private final ArrayDeque<PageCopy> spares = new ArrayDeque<>();
    private int nextCopy;
    private int nextPart;

    public ImageWindow(Table table) {
        image = table.image();
    }

    /** On the table's thread. */
    public void fill() {
        while (copied.size() < PAGES && nextCopy < image.pageCount()) {
            copied.add(image.copyPage(nextCopy++, spares.isEmpty() ? new PageCopy() : spares.remove()));
        }
        image.forgetPagesBefore(nextCopy);
    }

    /** Whether there is a further part before the next {@link #fill}. */
    public boolean hasNext() {
        return !isDone() && !(image.isPage(nextPart) && copied.isEmpty());
    }

    public ImagePart next() {
        if (!image.isPage(nextPart++)) {
            return image.part(nextPart - 1);
        }
        PageCopy page = copied.remove();
        spares.add(page);
        return image.part(page);
    }

    public boolean isDone() {
        return nextPart == image.partCount();
    }

    /** On the table's thread. */
    @Override
    public void close() {
        image.close();
    }
}
