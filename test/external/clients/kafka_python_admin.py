"""Runs each input line "shorten TOPIC" with one admin client of kafka-python.

Prints "ok" or the error for each. Usage: kafka_python_admin.py BOOTSTRAP_SERVERS
"""

import sys

import kafka  # type: ignore[import-untyped]
from kafka import admin


def main() -> None:
    client = kafka.KafkaAdminClient(bootstrap_servers=sys.argv[1].split(","))
    for line in sys.stdin:
        _, topic = line.split()
        try:
            client.alter_configs([admin.ConfigResource("TOPIC", topic, {"retention.ms": "3600000"})])
            print("ok", flush=True)
        except kafka.errors.KafkaError as error:
            print(repr(error), flush=True)
    client.close()


main()
