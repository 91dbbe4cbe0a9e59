// Sends "first", and after a line of input "second" and "third", to both partitions of "events".
// Argument: the bootstrap servers.
import { once } from "node:events";
import * as kafkajs from "kafkajs";

let thirdSend: Promise<unknown> | undefined;
const startThirdSend = () => (thirdSend ??= sendValue("third"));

// KafkaJS rewinds its sequence after NOT_ENOUGH_REPLICAS, so a send during its backoff takes the refused one's.
const logCreator: kafkajs.logCreator = () => ({ log }) => {
  console.error(log.message, log.error ?? "");
  if (/fewer in-sync replicas/.test(log.error)) {
    setTimeout(startThirdSend);
  }
};
const kafka = new kafkajs.Kafka({ brokers: process.argv[2].split(","), connectionTimeout: 30_000, logCreator });
const producer = kafka.producer({ idempotent: true, maxInFlightRequests: 1, retry: { retries: 100, maxRetryTime: 1000 } });

function sendValue(value: string): Promise<unknown> {
  return producer.send({ topic: "events", messages: [0, 1].map((partition) => ({ partition, value })) });
}

async function runProducer() {
  await producer.connect();
  await sendValue("first");
  console.log("acknowledged");
  await once(process.stdin, "data");
  await sendValue("second");
  await startThirdSend();
  await producer.disconnect();
}

void runProducer();
