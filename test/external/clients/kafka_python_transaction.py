"""Appends one record in a transaction of kafka-python, and commits it after a line of input.

Prints "sent" and "committed". Usage: kafka_python_transaction.py BOOTSTRAP_SERVERS TOPIC TRANSACTIONAL_ID
"""

import sys

import kafka  # type: ignore[import-untyped]


def main() -> None:
    servers, topic, transactional_id = sys.argv[1:]
    producer = kafka.KafkaProducer(bootstrap_servers=servers.split(","), transactional_id=transactional_id)
    producer.init_transactions()
    producer.begin_transaction()
    producer.send(topic, b"value").get()
    print("sent", flush=True)
    sys.stdin.readline()
    producer.commit_transaction()
    print("committed", flush=True)


main()
