import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/** Runs each input line "OPERATION TOPIC" with one admin client, and prints "ok" or the error. */
public final class LineAdmin {
    private static KafkaFuture<Void> startOperation(Admin admin, String operation, String topic) {
        var shorterRetention = new AlterConfigOp(new ConfigEntry("retention.ms", "3600000"), AlterConfigOp.OpType.SET);
        var allRecords = RecordsToDelete.beforeOffset(-1);
        return switch (operation) {
            case "create" -> admin.createTopics(List.of(new NewTopic(topic, 3, (short) 3))).all();
            case "shorten" -> admin.incrementalAlterConfigs(
                    Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(shorterRetention))).all();
            case "truncate" -> admin.deleteRecords(Map.of(new TopicPartition(topic, 0), allRecords,
                    new TopicPartition(topic, 1), allRecords, new TopicPartition(topic, 2), allRecords)).all();
            default -> admin.deleteTopics(List.of(topic)).all();
        };
    }

    public static void main(String[] arguments) throws InterruptedException {
        try (var admin = Admin.create(Map.of("bootstrap.servers", arguments[0])); var input = new Scanner(System.in)) {
            while (input.hasNext()) {
                try {
                    startOperation(admin, input.next(), input.next()).get();
                    System.out.println("ok");
                } catch (ExecutionException error) {
                    System.out.println(error);
                }
            }
        }
    }
}
