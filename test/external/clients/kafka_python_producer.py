"""Is line_producer.py for kafka-python's idempotent producer.

Usage: kafka_python_producer.py BOOTSTRAP_SERVERS
"""

import sys

import kafka  # type: ignore[import-untyped]


def print_outcome(value: str, result: object) -> None:
    print(f"{value} {result!r}\n" if isinstance(result, Exception) else f"{value}\n", end="", flush=True)


def main() -> None:
    producer = kafka.KafkaProducer(bootstrap_servers=sys.argv[1].split(","), enable_idempotence=True)
    for line in sys.stdin:
        topic, value = line.split()
        try:
            producer.send(topic, value.encode()).add_both(print_outcome, value)
        except kafka.errors.KafkaError as error:
            print_outcome(value, error)


if __name__ == "__main__":
    main()
