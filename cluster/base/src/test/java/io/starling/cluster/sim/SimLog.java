package io.starling.cluster.sim;

import java.util.function.LongSupplier;
import org.slf4j.ILoggerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOP_FallbackServiceProvider;

/** Prints all nodes' logs with the time of the newest world, if it is named in {@code -Dslf4j.provider}. */
public final class SimLog extends NOP_FallbackServiceProvider {
    private static volatile LongSupplier nanos = () -> 0;

    static void follow(LongSupplier clock) {
        nanos = clock;
    }

    @Override
    public ILoggerFactory getLoggerFactory() {
        return Printer::new;
    }

    @SuppressWarnings("serial")
    private static final class Printer extends LegacyAbstractLogger {
        Printer(String className) {
            name = className.substring(className.lastIndexOf('.') + 1);
        }

        @Override
        protected void handleNormalizedLoggingCall(
                Level level, Marker marker, String pattern, Object[] arguments, Throwable failure) {
            System.out.printf(
                    "%7d ms %s: %s%n",
                    nanos.getAsLong() / 1_000_000, name, MessageFormatter.basicArrayFormat(pattern, arguments));
        }

        @Override
        protected String getFullyQualifiedCallerName() {
            return null;
        }

        @Override
        public boolean isTraceEnabled() {
            return false;
        }

        @Override
        public boolean isDebugEnabled() {
            return true;
        }

        @Override
        public boolean isInfoEnabled() {
            return true;
        }

        @Override
        public boolean isWarnEnabled() {
            return true;
        }

        @Override
        public boolean isErrorEnabled() {
            return true;
        }
    }
}
