import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/**
 * Runs transactions of one 100-byte record in closed loops, first with 200 producers and then with one, and checks that a
 * read_committed consumer gets each once. Arguments: bootstrap address, warm-up seconds, measured seconds, retry.backoff.ms.
 */
public class TransactionLoad {
    static final String TOPIC = "transactions";
    static final int PARTITION_COUNT = 12, PRODUCER_COUNT = 200;

    /** The durations of a whole transaction, and of its commitTransaction call alone. */
    record Sample(long totalNanos, long commitNanos) {}

    static final Set<String> committedKeys = ConcurrentHashMap.newKeySet();

    public static void main(String[] args) throws Exception {
        String bootstrap = args[0];
        int warmUpSeconds = Integer.parseInt(args[1]), measuredSeconds = Integer.parseInt(args[2]);
        try (var admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
            while (admin.describeCluster().nodes().get().size() < 3) Thread.sleep(200);
            admin.createTopics(List.of(new NewTopic(TOPIC, PARTITION_COUNT, (short) 3))).all().get();
        }
        var producers = new ArrayList<Producer<String, byte[]>>();
        for (int index = 0; index < PRODUCER_COUNT; index++) {
            producers.add(new KafkaProducer<>(Map.of("bootstrap.servers", bootstrap, "transactional.id", "load-" + index,
                    "linger.ms", 0, "retry.backoff.ms", args[3]), new StringSerializer(), new ByteArraySerializer()));
        }
        producers.parallelStream().forEach(Producer::initTransactions);
        runTransactions(producers, warmUpSeconds);
        printResult(PRODUCER_COUNT, runTransactions(producers, measuredSeconds), measuredSeconds);
        printResult(1, runTransactions(producers.subList(0, 1), measuredSeconds), measuredSeconds);
        verifyRecords(bootstrap);
        System.exit(0);
    }

    static List<Sample> runTransactions(List<Producer<String, byte[]>> producers, int seconds) throws Exception {
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
        var executor = Executors.newFixedThreadPool(producers.size(), task -> {
            var thread = new Thread(task);
            thread.setDaemon(true);
            return thread;
        });
        var samples = new ArrayList<Sample>();
        for (var future : producers.stream().map(producer -> executor.submit(() -> runProducer(producer, endNanos))).toList()) {
            samples.addAll(future.get());
        }
        return samples;
    }

    static List<Sample> runProducer(Producer<String, byte[]> producer, long endNanos) throws Exception {
        var samples = new ArrayList<Sample>();
        var random = ThreadLocalRandom.current();
        for (long startNanos = System.nanoTime(); startNanos < endNanos; startNanos = System.nanoTime()) {
            String key = new UUID(random.nextLong(), random.nextLong()).toString();
            var value = new byte[100];
            random.nextBytes(value);
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(TOPIC, key, value)).get();
            long commitStartNanos = System.nanoTime();
            producer.commitTransaction();
            long commitEndNanos = System.nanoTime();
            samples.add(new Sample(commitEndNanos - startNanos, commitEndNanos - commitStartNanos));
            committedKeys.add(key);
        }
        return samples;
    }

    static void printResult(int producerCount, List<Sample> samples, int seconds) {
        long[] total = samples.stream().mapToLong(Sample::totalNanos).sorted().toArray();
        long[] commit = samples.stream().mapToLong(Sample::commitNanos).sorted().toArray();
        int median = samples.size() / 2, p99 = (int) (samples.size() * 0.99);
        System.out.printf("%d producers: %d/s, commit p50 %.1f p99 %.1f ms, transaction p50 %.1f p99 %.1f ms%n", producerCount,
                samples.size() / seconds, commit[median] / 1e6, commit[p99] / 1e6, total[median] / 1e6, total[p99] / 1e6);
    }

    static void verifyRecords(String bootstrap) {
        var consumer = new KafkaConsumer<>(Map.of("bootstrap.servers", bootstrap, "isolation.level", "read_committed",
                "auto.offset.reset", "earliest"), new StringDeserializer(), new ByteArrayDeserializer());
        consumer.assign(consumer.partitionsFor(TOPIC).stream().map(info -> new TopicPartition(TOPIC, info.partition())).toList());
        while (!committedKeys.isEmpty()) {
            var records = consumer.poll(Duration.ofSeconds(20));
            if (records.isEmpty() && records.nextOffsets().isEmpty()) throw new AssertionError(committedKeys.size() + " committed records are missing");
            for (var record : records) {
                if (!committedKeys.remove(record.key())) throw new AssertionError("key " + record.key() + " is a duplicate or was not committed");
            }
        }
    }
}
