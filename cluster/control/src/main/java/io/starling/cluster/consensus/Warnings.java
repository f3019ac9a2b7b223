package io.starling.cluster.consensus;

import java.util.HashSet;
import java.util.Set;
import org.slf4j.LoggerFactory;

/** Tells the operator of what every tick finds anew. */
final class Warnings {
    private static final int MOST = 100;

    private final Set<String> given = new HashSet<>();

    void once(String warning) {
        if (given.size() < MOST && given.add(warning)) {
            LoggerFactory.getLogger(RaftConsensus.class).warn(warning);
        }
    }
}
