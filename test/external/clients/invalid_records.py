"""Sends the input lines "KEY TIMESTAMP" as one batch, and prints "INDEX ERROR_NAME" for each. The key "-" means none.

Usage: invalid_records.py librdkafka|kafka-python BOOTSTRAP_SERVERS TOPIC
"""

import sys

import confluent_kafka
import kafka  # type: ignore[import-untyped]

LINGER_MS = 60_000  # flush() sends the batch
Record = tuple[bytes | None, int]


def send_with_librdkafka(servers: str, topic: str, records: list[Record]) -> None:
    def report_delivery(error: confluent_kafka.KafkaError | None, message: confluent_kafka.Message) -> None:
        print((message.value() or b"").decode(), error.name() if error else "none")

    producer = confluent_kafka.Producer({"bootstrap.servers": servers, "enable.idempotence": True, "linger.ms": LINGER_MS})
    for index, (key, timestamp) in enumerate(records):
        producer.produce(topic, str(index), key, partition=0, timestamp=timestamp, on_delivery=report_delivery)
    producer.flush()


def send_with_kafka_python(servers: str, topic: str, records: list[Record]) -> None:
    producer = kafka.KafkaProducer(bootstrap_servers=servers, linger_ms=LINGER_MS)
    futures = [producer.send(topic, b"value", key, timestamp_ms=timestamp) for key, timestamp in records]
    producer.flush()
    for index, future in enumerate(futures):
        print(index, type(future.exception).__name__)


def main() -> None:
    library, servers, topic = sys.argv[1:]
    records = [(None if key == "-" else key.encode(), int(timestamp)) for key, timestamp in map(str.split, sys.stdin)]
    {"librdkafka": send_with_librdkafka, "kafka-python": send_with_kafka_python}[library](servers, topic, records)


if __name__ == "__main__":
    main()
