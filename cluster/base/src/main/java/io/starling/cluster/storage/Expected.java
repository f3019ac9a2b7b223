package io.starling.cluster.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A file of {@link Records} that its owner relies on, from the first record to a certain last one.
 *
 * @param name is asked on the lane that writes the file, as the ending is
 * @param repair runs on the actor's thread if the file broke off earlier. It returns whether the file still mattered.
 */
public record Expected(Supplier<String> name, Ending ending, BooleanSupplier repair) {
    /** A disk that has lost a write or a rename shows older records, whose checksums are right. */
    public static void checkCurrent(boolean isCurrent) throws IOException {
        if (!isCurrent) {
            throw new IOException("The file has been rolled back");
        }
    }

    /** For a file whose name says all. */
    public static final Ending EMPTY = (record, end) -> true;

    /** Takes each sound record in turn, with the offset after it. It throws if the record is not the one that was written. */
    public interface Ending {
        boolean isLast(ByteBuffer record, long end) throws IOException;
    }
}
