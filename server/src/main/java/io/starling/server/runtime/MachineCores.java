package io.starling.server.runtime;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The cores of the whole machine, however few of them this process may use. */
final class MachineCores {
    private MachineCores() {}

    /** Returns 0 where the system does not say. Linux lists them as in {@code 0-3,8}. */
    static int read(Path sys) {
        try {
            int cores = 0;
            String online = Files.readString(sys.resolve("devices/system/cpu/online"));
            for (String range : Splitter.on(',').trimResults().split(online)) {
                List<String> ends = Splitter.on('-').splitToList(range);
                cores += Integer.parseInt(ends.get(ends.size() - 1)) - Integer.parseInt(ends.get(0)) + 1;
            }
            return cores;
        } catch (IOException | NumberFormatException e) {
            return 0;
        }
    }
}
