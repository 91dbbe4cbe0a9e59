"""Sends each input line "TOPIC VALUE" with librdkafka's idempotent producer, and prints "VALUE" or "VALUE ERROR".

Usage: line_producer.py BOOTSTRAP_SERVERS
"""

import sys
import threading

from confluent_kafka import KafkaError, KafkaException, Message, Producer


def print_outcome(value: str, error: object) -> None:
    print(f"{value} {error}\n" if error else f"{value}\n", end="", flush=True)


def report_delivery(error: KafkaError | None, message: Message) -> None:
    print_outcome((message.value() or b"").decode(), error)


def poll_forever(producer: Producer) -> None:
    while True:
        try:
            producer.poll(1)
        except KafkaException as error:  # a fatal error, which delivery reports follow
            print(error, file=sys.stderr)


def main() -> None:
    producer = Producer({"bootstrap.servers": sys.argv[1], "enable.idempotence": True})
    threading.Thread(target=poll_forever, args=[producer], daemon=True).start()
    for line in sys.stdin:
        topic, value = line.split()
        try:
            producer.produce(topic, value, on_delivery=report_delivery)
        except KafkaException as error:
            print_outcome(value, error)


if __name__ == "__main__":
    main()
