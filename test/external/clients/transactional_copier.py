"""Copies a topic exactly once with librdkafka, and aborts every third transaction.

Arguments: bootstrap servers, input topic, output topic, record count.
"""

import sys

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaException, Producer

bootstrap_servers, input_topic, output_topic = sys.argv[1:4]
remaining_count = int(sys.argv[4])
consumer = Consumer(
    {"bootstrap.servers": bootstrap_servers, "group.id": output_topic, "enable.auto.commit": False, "auto.offset.reset": "earliest"}
)
producer = Producer({"bootstrap.servers": bootstrap_servers, "transactional.id": output_topic})
producer.init_transactions()
consumer.subscribe([input_topic])
transaction_count = 0
while remaining_count > 0:
    messages = consumer.consume(10, 0.1)
    if not messages:
        continue
    producer.begin_transaction()
    for message in messages:
        if message.error():
            raise KafkaException(message.error())
        producer.produce(output_topic, message.value())
    producer.send_offsets_to_transaction(consumer.position(consumer.assignment()), consumer.consumer_group_metadata())
    transaction_count += 1
    if transaction_count % 3 != 0:
        producer.commit_transaction()
        remaining_count -= len(messages)
        continue
    producer.flush()
    producer.abort_transaction()
    for partition in consumer.committed(consumer.assignment()):
        if partition.offset < 0:
            partition.offset = OFFSET_BEGINNING
        consumer.seek(partition)
consumer.close()
