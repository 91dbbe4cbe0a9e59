"""Runs librdkafka's clients for test/failover, whose process_library.go describes the input and output."""

import os
import sys
from functools import partial
from threading import Thread

from confluent_kafka import Consumer, KafkaError, Message, Producer

UNKNOWN_OFFSET = -1
FAILED_OFFSET = -2


def print_result(name: str, error: KafkaError | None, message: Message) -> None:
    offset, value = message.offset(), message.value()
    if error is not None:
        print(name, error, file=sys.stderr)
        offset = FAILED_OFFSET
    elif offset is None or offset < 0:
        offset = UNKNOWN_OFFSET
    if value and value[:1] == b"#":  # The value of a consumer's error is its text.
        os.write(sys.stdout.fileno(), f"{name} {offset} {value.decode()}\n".encode())


def poll_producer(producer: Producer) -> None:
    while True:
        producer.poll(1)


def poll_consumer(name: str, consumer: Consumer) -> None:
    while True:
        if (message := consumer.poll(1)) is not None:
            print_result(name, message.error(), message)


def run_commands() -> None:
    producers: dict[str, Producer] = {}
    for line in sys.stdin:
        command, name, topic, *fields = line.rstrip("\n").split("\t")
        if command == "send":
            producers[name].produce(
                topic, fields[1].encode(), partition=int(fields[0]), on_delivery=partial(print_result, name)
            )
        elif command == "producer":
            producers[name] = Producer(dict(field.split("=", 1) for field in fields))
            Thread(target=poll_producer, args=(producers[name],), daemon=True).start()
        else:
            consumer = Consumer(dict(field.split("=", 1) for field in fields))
            consumer.subscribe([topic])
            Thread(target=poll_consumer, args=(name, consumer), daemon=True).start()
    os._exit(0)  # Closing the clients would wait for the failed node.


if __name__ == "__main__":
    run_commands()
