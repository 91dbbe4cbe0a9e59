import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Runs producers with default settings. The arguments are the bootstrap servers and the topic.
 *
 * <p>Each input message is either -1, which opens a producer, or a producer's index, a record's ID, its partition, and
 * its key and value with their lengths. Each output message is an ID and an offset. ID 0 confirms a new producer, and
 * offset -2 is a failure. IDs and offsets have 64 bits, other numbers 32.
 */
public final class LabProducers {
    private static final long FAILED_OFFSET = -2;

    private record Result(long id, long offset) {}

    /** Each producer has its own thread, because send blocks while its buffer is full. */
    private record Sender(KafkaProducer<byte[], byte[]> producer, Executor executor) {}

    private static final BlockingQueue<Result> results = new LinkedBlockingQueue<>();

    public static void main(String[] arguments) {
        new Thread(LabProducers::writeResults).start();
        try {
            readMessages(arguments[0], arguments[1]);
        } catch (IOException | RuntimeException error) {
            exitWithError(error);
        }
    }

    private static void readMessages(String servers, String topic) throws IOException {
        var input = new DataInputStream(new BufferedInputStream(System.in, 1 << 16));
        List<Sender> senders = new ArrayList<>();
        while (true) {
            int index = input.readInt();
            if (index < 0) {
                Map<String, Object> settings = Map.of("bootstrap.servers", servers);
                var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
                producer.partitionsFor(topic);
                senders.add(new Sender(producer, Executors.newSingleThreadExecutor()));
                results.add(new Result(0, 0));
                continue;
            }
            long id = input.readLong();
            int partition = input.readInt();
            byte[] key = input.readNBytes(input.readInt());
            byte[] value = input.readNBytes(input.readInt());
            var record = new ProducerRecord<>(topic, partition, key, value);
            Sender sender = senders.get(index);
            sender.executor().execute(() -> sender.producer().send(record,
                    (metadata, error) -> results.add(new Result(id, error == null ? metadata.offset() : FAILED_OFFSET))));
        }
    }

    private static void writeResults() {
        var output = new DataOutputStream(new BufferedOutputStream(System.out));
        try {
            while (true) {
                Result result = results.take();
                output.writeLong(result.id());
                output.writeLong(result.offset());
                if (results.isEmpty()) {
                    output.flush();
                }
            }
        } catch (IOException | InterruptedException error) {
            exitWithError(error);
        }
    }

    private static void exitWithError(Exception error) {
        error.printStackTrace();
        System.exit(1);
    }
}
