// Sends each input line "TOPIC VALUE" with an idempotent producer, one at a time, and prints "VALUE" or "VALUE ERROR".
// Argument: the bootstrap servers.
import { createInterface } from "node:readline";
import * as kafkajs from "kafkajs";

const kafka = new kafkajs.Kafka({ brokers: process.argv[2].split(","), connectionTimeout: 30_000, logLevel: kafkajs.logLevel.NOTHING });
const producer = kafka.producer({ idempotent: true, maxInFlightRequests: 1 });

async function runProducer() {
  await producer.connect();
  for await (const line of createInterface({ input: process.stdin })) {
    const [topic, value] = line.split(" ");
    await producer.send({ topic, messages: [{ value }] }).then(
      () => console.log(value),
      (error) => console.log(value, String(error)),
    );
  }
}

void runProducer();
