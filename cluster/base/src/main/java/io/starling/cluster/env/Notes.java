package io.starling.cluster.env;

import java.util.Optional;
import java.util.OptionalLong;

/**
 * A few numbers that a machine keeps apart from its data folder, so that they stay when the folder is rolled back. A
 * machine may have no place for them, so a missing note proves nothing.
 */
public interface Notes {
    OptionalLong read(String name);

    /** The note is durable on return, if the machine has a place for it. */
    void write(String name, long number);

    /** Why the machine has no place for a note now, if so. */
    default Optional<String> obstacle() {
        return Optional.empty();
    }

    /** The same at each start of one node with one folder and cluster name, and else different. Fit for a note's name. */
    String owner();

    /** Where an operator finds the note. */
    String place(String name);
}
