"""Runs each input line "OPERATION TOPIC" with one admin client of librdkafka, and prints "ok" or the error.

Usage: line_admin.py BOOTSTRAP_SERVERS
"""

import sys
from concurrent.futures import Future
from typing import Any

from confluent_kafka import OFFSET_END, KafkaException, TopicPartition
from confluent_kafka.admin import (  # type: ignore[attr-defined]
    AdminClient,
    AlterConfigOpType,
    ConfigEntry,
    ConfigResource,
    ResourceType,
)
from confluent_kafka.cimpl import NewTopic


def start_operation(admin: AdminClient, operation: str, topic: str) -> dict[Any, Future[Any]]:
    if operation == "create":
        return admin.create_topics([NewTopic(topic, 3)])
    if operation == "shorten":
        entry = ConfigEntry("retention.ms", "3600000", incremental_operation=AlterConfigOpType.SET)
        return admin.incremental_alter_configs([ConfigResource(ResourceType.TOPIC, topic, incremental_configs=[entry])])
    if operation == "truncate":
        return admin.delete_records([TopicPartition(topic, partition, OFFSET_END) for partition in range(3)])
    return admin.delete_topics([topic])


def main() -> None:
    admin = AdminClient({"bootstrap.servers": sys.argv[1]})
    for line in sys.stdin:
        try:
            admin.list_topics(timeout=60)
            for future in start_operation(admin, *line.split()).values():
                future.result()
            print("ok", flush=True)
        except KafkaException as error:
            print(error, flush=True)


main()
