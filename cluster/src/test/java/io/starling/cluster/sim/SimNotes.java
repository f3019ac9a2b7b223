package io.starling.cluster.sim;

import io.starling.cluster.env.Notes;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/** A machine's notes, which no fault of its disk touches. */
public final class SimNotes implements Notes {
    private final Map<String, Long> numbers = new HashMap<>();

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
