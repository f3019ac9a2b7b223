package io.starling.verify.check;

import java.util.ArrayList;
import java.util.List;

/**
 * Something that was done to the cluster, in milliseconds since 1970 on the recorder's clock.
 *
 * @param cutOff the gateways that could not reach a majority for the whole of that time. For a pause, those that were
 *     stopped within it.
 */
public record Fault(long startMillis, long endMillis, String name, List<String> cutOff) {
    /** Reads lines of {@code START END NAME [GATEWAY...]}, with times in seconds since 1970. */
    public static List<Fault> parse(List<String> lines) {
        List<Fault> faults = new ArrayList<>();
        for (String line : lines) {
            if (line.isBlank() || line.startsWith("#")) {
                continue;
            }
            if (!line.strip().matches("(\\d+(\\.\\d+)?\\s+){2}\\S.*")) {
                throw new IllegalArgumentException(
                        "A fault is START END NAME [CUT-OFF-GATEWAY...], in seconds since 1970, not '" + line + "'.");
            }
            List<String> words = List.of(line.strip().split("\\s+", -1));
            faults.add(new Fault(
                    millis(words.get(0)), millis(words.get(1)), words.get(2), words.subList(3, words.size())));
        }
        faults.sort((one, other) -> Long.compare(one.startMillis, other.startMillis));
        return faults;
    }

    boolean isPause() {
        return name.equals("pause") || name.startsWith("pause:");
    }

    private static long millis(String seconds) {
        return Math.round(Double.parseDouble(seconds) * 1000);
    }
}
