package io.epochsink.sources.kafka;

import static io.epochsink.sources.kafka.KafkaFixture.createValues;
import static io.epochsink.writer.FakeWriter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.kafkabroker.BrokerCertificate;
import io.epochsink.kafkabroker.KafkaBroker;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.sources.spi.Source;
import io.epochsink.writer.FakeSliceWriter;
import io.epochsink.writer.FakeWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.security.auth.Subject;
import javax.security.auth.callback.CallbackHandler;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The source against a listener that requires TLS and SASL. */
class KafkaSecurityTest {
    private static final String LOGIN_MODULE = "org.apache.kafka.common.security.plain.PlainLoginModule required ";
    private static final int SESSION_LIFETIME_MS = 3_000;
    private static KafkaBroker broker;
    private static BrokerCertificate certificate;

    private final FakeWriter writer = new FakeWriter();

    @BeforeAll
    static void startBroker(@TempDir Path directory) throws Exception {
        certificate = BrokerCertificate.createCertificate(directory);
        Map<String, String> settings = new HashMap<>(certificate.getBrokerSettings("SASL_SSL"));
        settings.put("sasl.enabled.mechanisms", "PLAIN");
        settings.put("connections.max.reauth.ms", Integer.toString(SESSION_LIFETIME_MS));
        settings.put("listener.name.secure.plain.sasl.jaas.config", LOGIN_MODULE + "user_sink=\"right-password\";");
        broker = KafkaBroker.start(directory, settings);
    }

    @AfterAll
    static void stopBroker() {
        broker.close();
    }

    @AfterEach
    void resetPassword() {
        RotatingLoginModule.resetPassword();
    }

    @Test
    void readsWithTheRightPassword() throws Exception {
        try (KafkaFixture kafka = createFixture("right-password")) {
            kafka.createTopic(1);
            kafka.produceValues(0, createValues(0, 10));
            Source source = kafka.openSource();
            List<FakeSliceWriter> slices = writer.discoverSlices(source, 1);
            writer.assignSlices(source, slices);
            waitUntil(() -> slices.get(0).getNextOffset() == 10);
            assertThat(slices.get(0).getTexts()).isEqualTo(createValues(0, 10));
        }
    }

    @Test
    void stopsTheJobOnAWrongPasswordWithoutRevealingIt() {
        try (KafkaFixture kafka = createFixture("wrong-password")) {
            writer.assignSlices(kafka.openSource(), List.of());
            assertThat(writer.waitForFailure())
                    .contains(kafka.topic, "Invalid username or password")
                    .doesNotContain("wrong-password");
        }
    }

    @Test
    void wrongPasswordOfAPoolProcessDoesNotStopANewJob() {
        try (KafkaFixture kafka = createFixture("wrong-password")) {
            FakeWriter poolWriter = new FakeWriter();
            Source source = kafka.openSource();
            JobSpec spec = JobSpec.newBuilder().setPool("main").build();
            source.onAssigned(
                    poolWriter,
                    FakeWriter.createAssignment(spec, TableLayout.getDefaultInstance(), List.of(), List.of()));
            waitUntil(() -> source.findError(poolWriter).isPresent());

            writer.assignSlices(kafka.openSource(), List.of());

            assertThat(writer.waitForFailure())
                    .isEqualTo(source.findError(poolWriter).orElseThrow());
            assertThat(poolWriter.getFailures()).isEmpty();
        }
    }

    @Test
    void continuesAfterRefusedAuthenticationsAndNamesThemMeanwhile() throws Exception {
        try (KafkaFixture kafka = createFixture("right-password");
                KafkaFixture refused = createFixtureWithJaas(
                        RotatingLoginModule.class.getName() + " required username=sink password=expired;")) {
            kafka.createTopic(1);
            kafka.produceValues(0, createValues(0, 10));
            List<FakeSliceWriter> slices = writer.discoverSlices(kafka.openSource(), 1);
            Source source = refused.openSource("parcels", KafkaFixture.parseOptions(kafka.topic, ""));
            writer.assignSlices(source, slices);
            waitUntil(() -> source.findError(writer).orElse("").contains("Invalid username or password")
                    || !writer.getFailures().isEmpty());
            assertThat(writer.getFailures()).isEmpty();

            RotatingLoginModule.setPassword("right-password");

            waitUntil(() -> slices.get(0).getNextOffset() == 10
                    && source.findError(writer).isEmpty());
            assertThat(writer.getFailures()).isEmpty();
        }
    }

    /** A client whose metadata request fails to reauthenticate repeats that error for metadata.max.age.ms. */
    @Test
    void adminClientRecoversFromARefusedReauthentication() throws InterruptedException {
        KafkaAdmin admin = new KafkaAdmin(new HashMap<>(
                createSettings(RotatingLoginModule.class.getName() + " required username=sink password=unused;")));
        RotatingLoginModule.setPassword("right-password");
        try {
            waitUntil(() -> canLogIn(admin));
            RotatingLoginModule.setPassword("expired");
            Thread.sleep(SESSION_LIFETIME_MS);
            // A request for an unknown broker makes the client request metadata.
            ConfigResource unknownBroker = new ConfigResource(ConfigResource.Type.BROKER, "99");
            assertThatThrownBy(admin.getClient()
                            .describeConfigs(List.of(unknownBroker))
                            .all()::get)
                    .hasRootCauseInstanceOf(SaslAuthenticationException.class);

            RotatingLoginModule.setPassword("right-password");

            waitUntil(() -> canLogIn(admin));
        } finally {
            admin.close(Duration.ZERO);
        }
    }

    private static boolean canLogIn(KafkaAdmin admin) {
        try {
            return !admin.fetchBrokers().isEmpty();
        } catch (AuthenticationException | TimeoutException e) {
            return false;
        }
    }

    @Test
    void refusesAnInvalidJaasConfigWithoutQuotingIt() {
        assertThatThrownBy(() -> createFixture("first\"remainder"))
                .hasMessageContaining("sasl.jaas.config is not of the form")
                .hasMessageNotContaining("remainder")
                .hasNoCause();
    }

    /** Lets a test replace the password of running clients. */
    public static final class RotatingLoginModule extends PlainLoginModule {
        private static final List<Subject> SUBJECTS = new CopyOnWriteArrayList<>();
        /** Replaces the configured password of later logins, unless it is empty. */
        private static String currentPassword = "";

        static synchronized void resetPassword() {
            SUBJECTS.clear();
            currentPassword = "";
        }

        static synchronized void setPassword(String password) {
            currentPassword = password;
            for (Subject subject : SUBJECTS) {
                subject.getPrivateCredentials().add(password);
                subject.getPrivateCredentials().retainAll(List.of(password));
            }
        }

        @Override
        public void initialize(Subject subject, CallbackHandler handler, Map<String, ?> state, Map<String, ?> options) {
            super.initialize(subject, handler, state, options);
            addSubject(subject);
        }

        private static synchronized void addSubject(Subject subject) {
            SUBJECTS.add(subject);
            if (!currentPassword.isEmpty()) {
                setPassword(currentPassword);
            }
        }
    }

    private static KafkaFixture createFixture(String password) {
        return createFixtureWithJaas(LOGIN_MODULE + "username=\"sink\" password=\"" + password + "\";");
    }

    private static KafkaFixture createFixtureWithJaas(String jaasConfig) {
        return new KafkaFixture(broker, createSettings(jaasConfig));
    }

    private static Map<String, String> createSettings(String jaasConfig) {
        Map<String, String> settings = new HashMap<>(certificate.getClientSettings("SASL_SSL"));
        settings.put("bootstrap.servers", broker.getSecureBootstrapServers());
        settings.put("sasl.mechanism", "PLAIN");
        settings.put("sasl.jaas.config", jaasConfig);
        return settings;
    }
}
