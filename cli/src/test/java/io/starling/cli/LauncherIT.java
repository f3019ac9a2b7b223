package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The package's JVM flags follow a container's limits, and give way to the user's. */
class LauncherIT {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            node   | large | -XX:ActiveProcessorCount=4 -Xmx2g      | MaxNewSize         | 134217728
            node   | large | -XX:ActiveProcessorCount=4 -Xmx192m    | MaxNewSize         | 67108864
            node   | large | -XX:ActiveProcessorCount=2             | MaxNewSize         | 33554432
            node   | large | -XX:ActiveProcessorCount=1             | TieredStopAtLevel  | 4
            node   | large | -XX:ActiveProcessorCount=1             | LoopOptsCount      | 5
            node   | small | -XX:ActiveProcessorCount=1             | TieredStopAtLevel  | 1
            node   | large | -XX:MaxRAM=500m                        | MaxHeapSize        | 314572800
            node   | small | -XX:MaxRAM=500m                        | MaxHeapSize        | 314572800
            node   | small | -XX:MaxRAM=64g                         | MaxHeapSize        | 1073741824
            node   | small | -Xms1100m                              | InitialHeapSize    | 1153433600
            node   | large | -XX:+UseZGC -Xmx1g                     | UseZGC             | true
            node   | large | -XX:+UseG1GC                           | MaxGCPauseMillis   | 5
            node   | large | -XX:+DisableExplicitGC                 | G1UseAdaptiveIHOP  | true
            node   | small | -XX:+UseParallelGC                     | UseParallelGC      | true
            node   | large | -XX:OnOutOfMemoryError="echo too full" | OnOutOfMemoryError | echo too full
            ingest | large | -XX:MaxRAM=500m                        | MaxHeapSize        | 314572800
            backup | large | -Xmx128m -XX:+UseG1GC                  | MaxHeapSize        | 134217728
            status | large | -XX:+UseG1GC                           | UseG1GC            | true
            """)
    void flagsCountWhereverTheyAreGiven(String command, String size, String flags, String name, String value)
            throws Exception {
        for (String variable : new String[] {"STARLING_JAVA_OPTS", "JAVA_TOOL_OPTIONS"}) {
            var starling = new Program(folder);
            starling.environment.put("STARLING_NODE_SIZE", size);
            starling.environment.put(variable, flags + " -XX:+PrintFlagsFinal");

            assertThat(starling.run(command + " --version")).containsPattern(" " + name + " += " + value + " ");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            node   | large | -XX:ActiveProcessorCount=2                         | 15
            bench  | large | -XX:ActiveProcessorCount=2                         | 15
            node   | large | -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 | 35
            node   | large | -XX:ActiveProcessorCount=1                         | 35
            node   | small | -XX:ActiveProcessorCount=2                         | 35
            """)
    void theQuickCompilerInlinesLessOnlyWhereTheOptimizingOneSoonFollows(
            String command, String size, String flags, String bytes) throws Exception {
        flagsCountWhereverTheyAreGiven(command, size, flags, "C1MaxInlineSize", bytes);
    }

    @ParameterizedTest
    @ValueSource(strings = {"it's", "a\\b", "a\"b'c'"})
    void aValueKeepsItsBackslashesAndInnerQuotes(String value) throws Exception {
        var starling = new Program(folder);
        starling.environment.put("STARLING_JAVA_OPTS", "-Dsecret=" + value + " -XshowSettings:properties");

        assertThat(starling.run("--version")).contains("secret = " + value + "\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"@", "-XX:VMOptionsFile="})
    void flagsInAFileCountToo(String prefix) throws Exception {
        Path file = Files.writeString(folder.resolve("flags"), "-Xmx256m\n-XX:+UseParallelGC\n");
        var starling = new Program(folder);
        starling.environment.put("STARLING_NODE_SIZE", "large");
        starling.environment.put("STARLING_JAVA_OPTS", prefix + file + " -XX:+PrintFlagsFinal");

        assertThat(starling.run("node --version")).containsPattern(" MaxHeapSize += 268435456 ");
    }

    @Test
    void anUnknownSizeIsNamed() throws Exception {
        var starling = new Program(folder);
        starling.environment.put("STARLING_NODE_SIZE", "medium");

        assertThat(starling.run("node --version", 2)).contains("'medium'", "large or small");
    }
}
