import java.util.Map;
import java.util.Scanner;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Is invalid_records.py for the Java client. Arguments: the bootstrap servers and the topic. */
public final class InvalidRecords {
    public static void main(String[] arguments) {
        Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0], "linger.ms", 60_000);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
                var input = new Scanner(System.in)) {
            for (int index = 0; input.hasNext(); index++) {
                String key = input.next();
                String value = String.valueOf(index);
                producer.send(new ProducerRecord<>(arguments[1], 0, input.nextLong(), key.equals("-") ? null : key, value),
                        (metadata, error) -> System.out.println(value + " " + (error == null ? "none" : error.getClass().getSimpleName())));
            }
        }
    }
}
