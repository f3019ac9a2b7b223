package io.starling.cli.ingest;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class TopicsTest {
    @Test
    void brokersThatGiveTopicsNoIdAreRefused() {
        var topic = new TopicDescription("fixes", false, List.of(), Set.of(), Uuid.ZERO_UUID);
        var answer = new DescribeTopicsResult(null, Map.of("fixes", KafkaFuture.completedFuture(topic))) {};
        Admin admin = Reflection.newProxy(Admin.class, (proxy, method, arguments) -> answer);

        assertThatThrownBy(new Topics(admin, List.of("fixes"), "group", IsolationLevel.READ_COMMITTED)::layout)
                .hasMessageContainingAll("Kafka 2.8", "inter.broker.protocol.version");
    }
}
