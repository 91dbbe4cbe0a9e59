import java.time.Duration;
import java.util.List;
import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.CloseOptions;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.JoinWindows;
import org.apache.kafka.streams.kstream.KStream;

/** Counts the words of "lines", and joins "orders" with "payments". Arguments: bootstrap servers, state directory, processing guarantee. */
public final class StreamsApplication {
  private StreamsApplication() {}

  public static void main(String[] arguments) {
    Properties settings = new Properties();
    settings.put("bootstrap.servers", arguments[0]);
    settings.put("state.dir", arguments[1]);
    settings.put("processing.guarantee", arguments[2]);
    settings.put("application.id", "streams");
    settings.put("default.key.serde", Serdes.StringSerde.class);
    settings.put("default.value.serde", Serdes.StringSerde.class);

    StreamsBuilder builder = new StreamsBuilder();
    builder.<String, String>stream("lines")
        .flatMapValues(line -> List.of(line.split(" ")))
        .selectKey((key, word) -> word)
        .repartition()
        .peek((word, value) -> System.out.println(word))
        .groupByKey()
        .count()
        .toStream()
        .mapValues(count -> Long.toString(count))
        .to("results");
    KStream<String, String> payments = builder.stream("payments");
    builder.<String, String>stream("orders")
        .join(payments, (order, payment) -> order + "+" + payment, JoinWindows.ofTimeDifferenceWithNoGrace(Duration.ofHours(1)))
        .to("results");

    KafkaStreams streams = new KafkaStreams(builder.build(), settings);
    // By default a member stays in its consumer group, and its successor waits for the session timeout.
    Runtime.getRuntime().addShutdownHook(new Thread(() ->
        streams.close(CloseOptions.groupMembershipOperation(CloseOptions.GroupMembershipOperation.LEAVE_GROUP))));
    streams.start();
  }
}
