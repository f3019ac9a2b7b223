package io.starling.cluster.storage;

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
    /** Takes each sound record in turn, with the offset after it. */
    public interface Ending {
        boolean isLast(ByteBuffer record, long end);
    }
}
