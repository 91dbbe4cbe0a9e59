"""Runs kafka-python's producer, consumer and every method of its admin client. Argument: a bootstrap server."""

import inspect
import re
import sys

import kafka  # type: ignore[import-untyped]
from kafka import admin

TOPIC = GROUP = "python"
PARTITION = kafka.TopicPartition(TOPIC, 0)
CODECS = [None, "gzip", "snappy", "lz4", "zstd"]
client = kafka.KafkaAdminClient(bootstrap_servers=sys.argv[1])
uncalled_methods = {name for name, _ in inspect.getmembers(type(client), inspect.isfunction) if name[0] != "_"}
failures: list[str] = []


def check_call(method: str, expected_pattern: str, *arguments: object) -> None:
    """Matches expected_pattern against "returned RESULT" or "raised ERROR"."""
    uncalled_methods.discard(method)
    try:
        outcome = f"returned {getattr(client, method)(*arguments)}"
    except kafka.errors.KafkaError as error:
        outcome = f"raised {error}"
    if not re.match(expected_pattern, outcome, re.DOTALL):
        failures.append(f"{method} {outcome[:1000]}, expected {expected_pattern}")


def check_records() -> None:
    values = [f"{codec} ".encode() * 100 for codec in CODECS]
    for codec, value in zip(CODECS, values, strict=True):
        producer = kafka.KafkaProducer(bootstrap_servers=sys.argv[1], compression_type=codec)
        producer.send(TOPIC, value, partition=0, timestamp_ms=1).get()
        producer.close()
    consumer = kafka.KafkaConsumer(TOPIC, bootstrap_servers=sys.argv[1], group_id=GROUP, auto_offset_reset="earliest")
    for value in values:
        record = next(consumer)
        assert record.value == value and record.timestamp > 1, record
    consumer.commit()
    consumer.close()


def new_resource(settings: object = None) -> object:
    return admin.ConfigResource("TOPIC", TOPIC, settings)


def check_topic_calls() -> None:
    check_call("list_topics", "returned .*'python'")
    check_call("create_partitions", "returned .*error_code=0", {TOPIC: 2})
    check_call("describe_topics", "returned .*'partition_index': 1", [TOPIC])
    check_call("alter_configs", "returned .*OK", [new_resource({"segment.ms": "1000"})])
    check_call("describe_configs", "returned .*segment.ms", [new_resource()])
    check_call("reset_configs", "returned .*OK", [new_resource(["segment.ms"])])
    check_call("list_partition_offsets", "returned .*offset=5", {PARTITION: admin.OffsetSpec.LATEST})
    check_call("delete_records", "returned .*'low_watermark': 1", {PARTITION: 1})
    check_call("describe_log_dirs", "returned .*'python'.*partition_size")
    check_call("list_partition_reassignments", "returned {}")
    check_call("describe_cluster", "returned .*'controller_id': 1")
    check_call("describe_features", "returned .*'pacelog.version'")
    check_call("api_versions", "returned .*Produce")
    check_call("get_broker_version_data", "returned .*BrokerVersionData", 1)


def check_consumer_group_calls() -> None:
    check_call("list_groups", "returned .*'python'")
    check_call("describe_groups", "returned .*Empty", [GROUP])
    check_call("list_group_offsets", "returned .*offset=5", GROUP)
    check_call("alter_group_offsets", "returned .*NoError", GROUP, {PARTITION: kafka.OffsetAndMetadata(2, "", -1)})
    check_call("reset_group_offsets", "returned .*NoError.*'offset': 1", GROUP, {PARTITION: admin.OffsetSpec.EARLIEST})
    check_call("remove_group_members", "returned .*UnknownMemberId", GROUP, [admin.MemberToRemove("absent")])
    check_call("delete_group_offsets", "returned .*NoError", GROUP, [PARTITION])
    check_call("delete_groups", "returned .*OK", [GROUP])


def check_transaction_calls() -> None:
    producer = kafka.KafkaProducer(bootstrap_servers=sys.argv[1], transactional_id="a")
    producer.init_transactions()
    producer.begin_transaction()
    producer.send(TOPIC, b"value", partition=0).get()
    check_call("describe_producers", "returned .*current_transaction_start_offset=5", [PARTITION])
    check_call("describe_transactions", "returned .*Ongoing", ["a"])
    check_call("list_transactions", "returned .*Ongoing")
    check_call("find_hanging_transactions", r"returned \[\]")
    check_call("abort_transaction", "raised .*InvalidTxnState", admin.AbortTransactionSpec(PARTITION, 1, 0))
    producer.commit_transaction()
    producer.close()


def check_cluster_calls() -> None:
    pattern = admin.ResourcePattern(admin.ResourceType.TOPIC, TOPIC)
    acl = admin.ACL("User:a", "*", admin.ACLOperation.READ, admin.ACLPermissionType.ALLOW, pattern)
    check_call("create_acls", r"returned {'succeeded': \[<ACL principal=User:a.*'failed': \[\]", [acl])
    check_call("describe_acls", r"returned \(\[<ACL principal=User:a", acl)
    check_call("delete_acls", r"returned .*\[<ACL principal=User:a.*NoError", [acl])
    check_call("describe_user_scram_credentials", "returned {}")
    deletion = admin.UserScramCredentialDeletion("a", admin.ScramMechanism.SCRAM_SHA_256)
    check_call("alter_user_scram_credentials", "returned .*has no credential", [deletion])
    check_call("elect_leaders", "returned .*has its preferred leader", 0)
    check_call("alter_partition_reassignments", "returned .*: None}", {PARTITION: [1]})
    check_call("describe_metadata_quorum", "returned .*'leader_id': 1")
    check_call("update_features", ".*metadata.version", {"metadata.version": 1})
    check_call("alter_replica_log_dirs", ".*LogDirNotFoundError", {(TOPIC, 0, 1): "/other"})
    for method, request, *arguments in [
        ("describe_topic_partitions", "DescribeTopicPartitions", [TOPIC]),
        ("list_config_resources", "ListConfigResources"),
    ]:
        check_call(str(method), f"raised .*{request}", *arguments)


topic_settings = {"compression.type": "lz4", "message.timestamp.type": "LogAppendTime"}
check_call("create_topics", "returned .*'error_code': 0", {TOPIC: {"configs": topic_settings}})
check_call("wait_for_topics", "returned None", [TOPIC])
check_records()
check_topic_calls()
check_consumer_group_calls()
check_transaction_calls()
check_cluster_calls()
check_call("delete_topics", "returned .*'error_code': 0", [TOPIC])
check_call("close", "returned None")
assert not failures, "\n".join(failures)
assert not uncalled_methods, uncalled_methods
