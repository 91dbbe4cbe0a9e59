import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Runs Apache Kafka's clients for test/failover, whose process_library.go describes the input and output. */
public class FailoverClients {
    public static void main(String[] arguments) throws IOException {
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            error.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        var producers = new HashMap<String, KafkaProducer<String, String>>();
        var senders = new HashMap<String, Executor>(); // A send blocks while its producer lacks metadata.
        var input = new BufferedReader(new InputStreamReader(System.in));
        for (String line; (line = input.readLine()) != null; ) {
            String[] fields = line.split("\t");
            String name = fields[1], topic = fields[2];
            switch (fields[0]) {
                case "producer" -> producers.put(
                    name, new KafkaProducer<>(parseSettings(fields), new StringSerializer(), new StringSerializer()));
                case "consumer" -> new Thread(() -> runConsumer(name, topic, parseSettings(fields))).start();
                default -> {
                    var producer = producers.get(name);
                    senders.computeIfAbsent(name, key -> Executors.newSingleThreadExecutor())
                        .execute(() -> sendRecord(producer, name, topic, Integer.parseInt(fields[3]), fields[4]));
                }
            }
        }
        Runtime.getRuntime().halt(0);
    }

    static Map<String, Object> parseSettings(String[] fields) {
        var settings = new HashMap<String, Object>();
        for (int index = 3; index < fields.length; index++) {
            String[] pair = fields[index].split("=", 2);
            settings.put(pair[0], pair[1]);
        }
        return settings;
    }

    static void sendRecord(KafkaProducer<String, String> producer, String name, String topic, int partition, String value) {
        producer.send(new ProducerRecord<>(topic, partition, null, value), (result, error) -> {
            if (error != null) {
                System.err.println(value + ": " + error);
            }
            printResult(name, error == null ? result.offset() : -2, value);
        });
    }

    static void runConsumer(String name, String topic, Map<String, Object> settings) {
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(topic));
            while (true) {
                consumer.poll(Duration.ofSeconds(1)).forEach(record -> printResult(name, record.offset(), record.value()));
            }
        }
    }

    static void printResult(String name, long offset, String value) {
        System.out.println(name + " " + offset + " " + value);
    }
}
