import java.util.Map;
import java.util.Scanner;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Sends each input line "TOPIC VALUE" with default settings, and prints "VALUE" or "VALUE ERROR". */
public final class LineProducer {
    public static void main(String[] arguments) {
        Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0]);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
                var input = new Scanner(System.in)) {
            while (input.hasNext()) {
                String topic = input.next();
                String value = input.next();
                producer.send(new ProducerRecord<>(topic, value),
                        (metadata, error) -> System.out.println(error == null ? value : value + " " + error));
            }
        }
    }
}
