import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Apache Kafka's client with the input and output of the audit's kcat commands: produce|consume TOPIC NAME=VALUE... */
public class AuditClient {
    public static void main(String[] arguments) throws IOException {
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            error.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        var properties = new Properties();
        for (int i = 2; i < arguments.length; i++) {
            String[] pair = arguments[i].split("=", 2);
            properties.put(pair[0], pair[1]);
        }
        if (arguments[0].equals("produce")) {
            produceLines(arguments[1], properties);
            return;
        }
        for (int i = 0; i < 2; i++) {
            new Thread(() -> runMember(arguments[1], properties)).start();
        }
    }

    static void produceLines(String topic, Properties properties) throws IOException {
        int partition = Integer.parseInt((String) properties.remove("partition"));
        var input = new BufferedReader(new InputStreamReader(System.in));
        try (var producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
            for (String line; (line = input.readLine()) != null; ) {
                String[] pair = line.split(":", 2);
                producer.send(new ProducerRecord<>(topic, partition, pair[0], pair[1]), (result, error) -> System.err.println(
                    error == null ? "Message delivered to partition " + partition + " (offset " + result.offset() + ") with key " + pair[0]
                        : "Delivery failed with key " + pair[0] + ": " + error));
            }
        }
    }

    /** Joins the consumer group repeatedly. An offset out of range or a truncated log ends the process. */
    static void runMember(String topic, Properties properties) {
        while (true) {
            try (var consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
                consumer.subscribe(List.of(topic));
                var deadline = Instant.now().plusSeconds(ThreadLocalRandom.current().nextInt(10, 40));
                while (Instant.now().isBefore(deadline)) {
                    try {
                        consumer.poll(Duration.ofMillis(300)).forEach(AuditClient::printRecord);
                    } catch (NoOffsetForPartitionException error) {
                        error.partitions().forEach(partition -> consumer.seek(partition, 0));
                    }
                    LockSupport.parkNanos(Duration.ofMillis(30).toNanos());
                }
            }
        }
    }

    static void printRecord(ConsumerRecord<String, String> record) {
        var header = record.headers().lastHeader("id");
        System.out.println(record.partition() + "," + record.offset() + "," + record.serializedValueSize() + ","
            + (header == null ? "" : "id=" + new String(header.value())) + "," + record.key() + "," + record.value());
    }
}
