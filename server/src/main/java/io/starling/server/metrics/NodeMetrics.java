package io.starling.server.metrics;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryPoolAllocationMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.starling.cluster.env.Meters;
import io.starling.server.net.Tls;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.stream.DoubleStream;

/** The metrics of all of a node's actors, and of its JVM. */
public final class NodeMetrics {
    private static final String PREFIX = "starling_";

    /** Fine where the stages of a round lie. The targets and promises are at 50, 100, 250 and 500 ms. */
    private static final double[] BOUNDS_SECONDS = DoubleStream.of(
                    .25, .5, .75, 1, 1.5, 2, 3, 4, 5, 6, 8, 10, 12, 15, 20, 25, 35, 50, 75, 100, 250, 500, 1000, 2500,
                    10_000)
            .map(ms -> ms / 1000)
            .toArray();

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Map<String, Counter> counters = new ConcurrentHashMap<>();
    private final Map<String, Gauge> gauges = new ConcurrentHashMap<>();
    private final Map<String, Histogram> histograms = new ConcurrentHashMap<>();

    public NodeMetrics() {
        ProcessMetrics.builder().register(registry);
        JvmMemoryMetrics.builder().register(registry);
        JvmMemoryPoolAllocationMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        JvmBufferPoolMetrics.builder().register(registry);
    }

    public Meters metersOf(String actor) {
        return new Meters() {
            @Override
            public DoubleConsumer counter(String name, String help, Map<String, String> labels) {
                var sorted = new TreeMap<>(labels);
                return counters.computeIfAbsent(
                                name,
                                unused -> Counter.builder()
                                        .name(PREFIX + name)
                                        .help(help)
                                        .labelNames(sorted.keySet().toArray(String[]::new))
                                        .withoutExemplars()
                                        .register(registry))
                        .labelValues(sorted.values().toArray(String[]::new))::inc;
            }

            @Override
            public DoubleConsumer gauge(String name, String help) {
                return gauges.computeIfAbsent(
                                name,
                                unused -> Gauge.builder()
                                        .name(PREFIX + name)
                                        .help(help)
                                        .labelNames("actor")
                                        .withoutExemplars()
                                        .register(registry))
                        .labelValues(actor)::set;
            }

            @Override
            public Consumer<Map<String, Double>> gauges(String name, String help, String label) {
                // Prometheus takes an empty label for none. Without a series, nobody could tell that the metric exists.
                Map<String, Double> none = Map.of("", 0.0);
                var newest = new AtomicReference<>(none);
                GaugeWithCallback.builder()
                        .name(PREFIX + name)
                        .help(help)
                        .labelNames(label)
                        .callback(scrape ->
                                Objects.requireNonNull(newest.get()).forEach((key, value) -> scrape.call(value, key)))
                        .register(registry);
                return values -> newest.set(values.isEmpty() ? none : values);
            }

            @Override
            public DoubleConsumer histogram(String name, String help) {
                return histograms.computeIfAbsent(
                        name,
                        unused -> Histogram.builder()
                                .name(PREFIX + name)
                                .help(help)
                                .classicOnly()
                                .classicUpperBounds(BOUNDS_SECONDS)
                                .withoutExemplars()
                                .register(registry))::observe;
            }
        };
    }

    /** Reports when the certificates of a TLS folder stop being valid. Of several in one file, the first to do so counts. */
    public void watchCertificates(Path folder) throws IOException {
        Gauge expiry = Gauge.builder()
                .name(PREFIX + "tls_certificate_expiry_seconds")
                .help("When a certificate that this node loaded expires, in seconds since 1970.")
                .labelNames("certificate")
                .withoutExemplars()
                .register(registry);
        expiry.labelValues("node").set(expirySeconds(folder.resolve(Tls.CERTIFICATE_FILE)));
        expiry.labelValues("authority").set(expirySeconds(folder.resolve(Tls.AUTHORITY_FILE)));
    }

    private static double expirySeconds(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            return CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
                    .mapToDouble(certificate -> ((X509Certificate) certificate)
                            .getNotAfter()
                            .toInstant()
                            .getEpochSecond())
                    .min()
                    .orElse(0);
        } catch (CertificateException e) {
            throw new IOException(file + " holds something that is no certificate", e);
        }
    }

    /** All metrics, in the Prometheus text format. */
    public String text() {
        var out = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(out, registry.scrape());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return out.toString(StandardCharsets.UTF_8);
    }
}
