import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.source.SourceConnector;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;

/** Emits 0, 1, 2 and so on to the setting "topic", resumes from Connect's stored offset, and prints acknowledgements. */
public class CounterSource extends SourceConnector {
    private Map<String, String> settings;

    @Override public String version() { return "1"; }
    @Override public ConfigDef config() { return new ConfigDef(); }
    @Override public void start(Map<String, String> settings) { this.settings = settings; }
    @Override public void stop() {}
    @Override public Class<? extends Task> taskClass() { return CounterTask.class; }
    @Override public List<Map<String, String>> taskConfigs(int maxTasks) { return List.of(settings); }

    public static class CounterTask extends SourceTask {
        private static final Map<String, String> SOURCE_PARTITION = Map.of("source", "counter");
        private String topic;
        private long nextValue;

        @Override public String version() { return "1"; }
        @Override public void stop() {}

        @Override
        public void start(Map<String, String> settings) {
            topic = settings.get("topic");
            Map<String, Object> offset = context.offsetStorageReader().offset(SOURCE_PARTITION);
            nextValue = offset == null ? 0 : (Long) offset.get("next");
        }

        @Override
        public void commitRecord(SourceRecord record, RecordMetadata metadata) {
            System.out.printf("{\"name\":\"producer_send_success\",\"value\":\"%s\",\"partition\":%d,\"offset\":%d}%n",
                record.value(), metadata.partition(), metadata.offset());
        }

        @Override
        public List<SourceRecord> poll() throws InterruptedException {
            Thread.sleep(5);
            String value = Long.toString(nextValue++);
            return List.of(new SourceRecord(
                SOURCE_PARTITION, Map.of("next", nextValue), topic, Schema.STRING_SCHEMA, value, Schema.STRING_SCHEMA, value));
        }
    }
}
