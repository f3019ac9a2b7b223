package io.starling.cluster.sim;

import io.starling.cluster.env.Notes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** A machine's notes, which no fault of its disk touches. */
public final class SimNotes implements Notes {
    private final Map<String, Long> numbers = new HashMap<>();

    /** The notes to which the machine's nodes have pointed their operator. */
    public final Set<String> named = new HashSet<>();

    @Override
    public OptionalLong read(String name) {
        Long number = numbers.get(name);
        return number == null ? OptionalLong.empty() : OptionalLong.of(number);
    }

    @Override
    public void write(String name, long number) {
        numbers.put(name, number);
    }

    @Override
    public String place(String name) {
        named.add(name);
        return name;
    }

    @Override
    public String owner() {
        return "node";
    }

    public void lose() {
        numbers.clear();
    }
}
