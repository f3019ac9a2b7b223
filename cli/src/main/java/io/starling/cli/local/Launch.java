package io.starling.cli.local;

import java.util.List;
import java.util.Map;

/**
 * How one local node gets its share of the machine.
 *
 * @param options more options for {@code starling node}
 * @param environment the variables by which the launcher picks the JVM's flags
 */
record Launch(List<String> options, Map<String, String> environment) {}
