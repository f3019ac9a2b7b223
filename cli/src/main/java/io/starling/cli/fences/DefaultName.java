package io.starling.cli.fences;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.SslConfigs;

/**
 * The name of a forwarder that was given none. Two targets must not share a place, and a URL may hold a secret.
 *
 * @param former the name under which 0.8.0 and earlier stored its place. Other targets may have had the same.
 */
public record DefaultName(String present, String former) {
    public static DefaultName ofWebhook(String channel, URI url, List<String> headers) {
        List<String> account = headers.stream().sorted().toList();
        return new DefaultName(
                present(channel, "webhook", Stream.concat(Stream.of(url.toString()), account.stream())),
                former(channel, "webhook", url.toString(), account));
    }

    public static DefaultName ofKafka(String channel, String brokers, String topic, Map<String, Object> settings) {
        List<String> account =
                valuesOf(settings, SaslConfigs.SASL_JAAS_CONFIG, SslConfigs.SSL_KEYSTORE_LOCATION_CONFIG);
        List<String> otherLogins = valuesOf(
                settings,
                SslConfigs.SSL_KEYSTORE_CERTIFICATE_CHAIN_CONFIG,
                SaslConfigs.SASL_OAUTHBEARER_CLIENT_CREDENTIALS_CLIENT_ID);
        Stream<String> target =
                Stream.of(List.of(brokers, topic), account, otherLogins).flatMap(List::stream);
        return new DefaultName(
                present(channel, "kafka", target), former(channel, "kafka", brokers + " " + topic, account));
    }

    private static List<String> valuesOf(Map<String, Object> settings, String... keys) {
        return Stream.of(keys)
                .filter(settings::containsKey)
                .map(key -> String.valueOf(settings.get(key)))
                .toList();
    }

    private static String present(String channel, String kind, Stream<String> target) {
        Hasher hasher = Hashing.sha256().newHasher();
        Stream.concat(Stream.of(channel), target)
                .forEach(part -> hasher.putInt(part.length()).putUnencodedChars(part));
        return "%.24s-%s-%016x".formatted(channel, kind, hasher.hash().asLong());
    }

    private static String former(String channel, String kind, String address, List<String> account) {
        String whole = channel + " " + address;
        String logins = String.join("\n", account);
        int hash = logins.isEmpty()
                ? whole.hashCode()
                : Hashing.sha256().hashString(whole + "\n" + logins, UTF_8).asInt();
        return "%.24s-%s-%08x".formatted(channel, kind, hash);
    }
}
