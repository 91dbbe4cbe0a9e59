"""Arguments: BROKERS TOPIC. Runs a transaction of offsets in each of 30 producers, and again after each line of input.
After each round it prints how many producers have not returned from calls with a timeout of 10 s."""
import os
import sys
import threading
import time

from confluent_kafka import Consumer, Producer, TopicPartition

brokers, topic = sys.argv[1:]
producers = [Producer({"bootstrap.servers": brokers, "transactional.id": f"id-{index}", "log_level": 0}) for index in range(30)]
consumers = [Consumer({"group.id": f"group-{index}", "log_level": 0}) for index in range(6)]
for producer in producers:
    producer.init_transactions(60)
call_start_times: dict[int, float] = {}  # by producer index


def run_transaction(index: int) -> None:
    producers[index].begin_transaction()
    try:
        for consumer in consumers:
            call_start_times[index] = time.monotonic()
            producers[index].send_offsets_to_transaction([TopicPartition(topic, 0, 1)], consumer.consumer_group_metadata(), 10)
    finally:
        del call_start_times[index]
    producers[index].commit_transaction(10)


while True:
    threads = [threading.Thread(target=run_transaction, args=(index,), daemon=True) for index in range(len(producers))]
    for thread in threads:
        thread.start()
    deadline = time.monotonic() + 30
    for thread in threads:
        thread.join(max(0, deadline - time.monotonic()))
    print(sum(time.monotonic() - start_time > 20 for start_time in list(call_start_times.values())), flush=True)
    if not sys.stdin.readline():
        os._exit(0)  # The destructor of a hung producer would block.
