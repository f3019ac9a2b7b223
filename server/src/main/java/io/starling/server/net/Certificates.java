package io.starling.server.net;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's certificate authority, kept in a folder. */
public final class Certificates {
    private static final String AUTHORITY_KEY_FILE = "ca.key";
    private static final Duration AUTHORITY_LIFE = Duration.ofDays(3650);

    /** A machine whose clock is behind should accept a new certificate too. */
    private static final Duration BACKDATING = Duration.ofDays(1);

    private final X509CertificateHolder certificate;
    private final PrivateKey key;

    private Certificates(X509CertificateHolder certificate, PrivateKey key) {
        this.certificate = certificate;
        this.key = key;
    }

    /** Reads the folder's authority, or makes one there if it has none. */
    public static Certificates openAuthority(Path folder) throws IOException, GeneralSecurityException {
        Path certificateFile = folder.resolve(Tls.AUTHORITY_FILE);
        Path keyFile = folder.resolve(AUTHORITY_KEY_FILE);
        if (Files.exists(certificateFile)) {
            PrivateKey key = new JcaPEMKeyConverter().getPrivateKey(readPem(keyFile, PrivateKeyInfo.class));
            return new Certificates(readPem(certificateFile, X509CertificateHolder.class), key);
        } else if (Files.exists(keyFile)) {
            throw new IOException(
                    certificateFile + " is missing beside its key. Copy it back from any node's folder, or" + " delete "
                            + keyFile + " to have a new authority made, which all nodes and clients then need.");
        }
        KeyPair keys = newKeys();
        var name = new X500Name("CN=Starling authority " + Long.toHexString(new SecureRandom().nextLong()));
        X509CertificateHolder certificate = sign(
                draft(name, name, keys.getPublic(), AUTHORITY_LIFE)
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
                keys.getPrivate());
        Secrets.write(keyFile, pem(new JcaPKCS8Generator(keys.getPrivate(), null)));
        Files.writeString(certificateFile, pem(certificate));
        return new Certificates(certificate, keys.getPrivate());
    }

    /** Fills a folder with what {@link Tls#load} reads, for a node that is called by any of these names or addresses. */
    public void issue(Path folder, List<String> hosts, Duration life) throws IOException, GeneralSecurityException {
        KeyPair keys = newKeys();
        var names =
                new GeneralNames(hosts.stream().map(Certificates::generalName).toArray(GeneralName[]::new));
        var uses =
                new ExtendedKeyUsage(new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth});
        X509CertificateHolder issued = sign(
                draft(certificate.getSubject(), new X500Name("CN=Starling node"), keys.getPublic(), life)
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                        .addExtension(Extension.extendedKeyUsage, false, uses)
                        .addExtension(Extension.subjectAlternativeName, false, names)
                        .addExtension(
                                Extension.authorityKeyIdentifier,
                                false,
                                new JcaX509ExtensionUtils()
                                        .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo())),
                key);
        Secrets.write(folder.resolve(Tls.KEY_FILE), pem(new JcaPKCS8Generator(keys.getPrivate(), null)));
        Files.writeString(folder.resolve(Tls.CERTIFICATE_FILE), pem(issued));
        Files.writeString(folder.resolve(Tls.AUTHORITY_FILE), pem(certificate));
    }

    private static GeneralName generalName(String host) {
        boolean numeric = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
        return new GeneralName(numeric ? GeneralName.iPAddress : GeneralName.dNSName, host);
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, PublicKey key, Duration life)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        var serial = new BigInteger(127, new SecureRandom());
        return new JcaX509v3CertificateBuilder(
                        issuer, serial, Date.from(now.minus(BACKDATING)), Date.from(now.plus(life)), subject, key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey key)
            throws GeneralSecurityException {
        try {
            return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException("The authority's key cannot sign: " + e.getMessage(), e);
        }
    }

    private static String pem(Object value) throws IOException {
        var text = new StringWriter();
        try (var out = new JcaPEMWriter(text)) {
            out.writeObject(value);
        }
        return text.toString();
    }

    private static <T> T readPem(Path file, Class<T> type) throws IOException {
        try (Reader text = Files.newBufferedReader(file);
                var parser = new PEMParser(text)) {
            Object value = parser.readObject();
            if (!type.isInstance(value)) {
                throw new IOException(file + " was not made by `starling certs`. Use another folder.");
            }
            return type.cast(value);
        }
    }
}
