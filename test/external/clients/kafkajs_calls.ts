// Runs the producer, the consumer and every admin call of KafkaJS. Argument: a bootstrap server.
import assert from "node:assert/strict";
import { inspect } from "node:util";
import * as kafkajs from "kafkajs";

const topic = "kafkajs";
const groupId = topic;
const kafka = new kafkajs.Kafka({ brokers: [process.argv[2]], logLevel: kafkajs.logLevel.NOTHING });
const admin = kafka.admin();

type Method = Exclude<keyof kafkajs.Admin, "events" | "logger" | "on">;
const calledMethods = new Set(["events", "logger", "on"]);

/** Matches expected against "returned RESULT" or "threw ERROR". */
async function checkCall<M extends Method>(method: M, expected: RegExp, ...parameters: Parameters<kafkajs.Admin[M]>) {
  calledMethods.add(method);
  const format = (value: unknown) => inspect(value, { depth: null }).replace(/\s+/g, " ");
  const result: Promise<unknown> = Reflect.apply(admin[method], admin, parameters);
  const outcome = await result.then((value) => `returned ${format(value)}`, (error) => `threw ${format(error)}`);
  if (!expected.test(outcome)) {
    console.error(`${method} ${outcome.slice(0, 1000)}, expected ${expected}`);
    process.exitCode = 1;
  }
}

async function checkRecords() {
  const producer = kafka.producer({ idempotent: true });
  await producer.connect();
  for (const compression of [kafkajs.CompressionTypes.None, kafkajs.CompressionTypes.GZIP]) {
    await producer.send({ topic, compression, messages: [{ value: `codec ${compression}` }] });
  }
  await producer.disconnect();
  const consumer = kafka.consumer({ groupId, maxWaitTimeInMs: 100 });
  await consumer.subscribe({ topic, fromBeginning: true });
  const values: string[] = [];
  await new Promise<void>((resolve, reject) => {
    const eachMessage = async ({ message }: kafkajs.EachMessagePayload) => {
      if (values.push(String(message.value)) === 2) resolve();
    };
    consumer.run({ eachMessage }).catch(reject);
  });
  await consumer.commitOffsets([{ topic, partition: 0, offset: "2" }]);
  await consumer.disconnect();
  assert.deepEqual(values, ["codec 0", "codec 1"]);
}

async function checkTransactions() {
  const name = "transactional";
  await checkCall("createTopics", /^returned true/, { topics: [{ topic: name }] });
  const producer = kafka.producer({ transactionalId: name });
  await producer.connect();
  for (const value of ["aborted", "committed"]) {
    const transaction = await producer.transaction();
    await transaction.send({ topic: name, messages: [{ value }] });
    await (value === "aborted" ? transaction.abort() : transaction.commit());
  }
  await producer.disconnect();
  const consumer = kafka.consumer({ groupId: name, maxWaitTimeInMs: 100 });
  await consumer.subscribe({ topic: name, fromBeginning: true });
  const firstValue = await new Promise<string>((resolve, reject) => {
    consumer.run({ eachMessage: async ({ message }) => resolve(String(message.value)) }).catch(reject);
  });
  await consumer.disconnect();
  assert.equal(firstValue, "committed");
}

async function runChecks() {
  await checkCall("connect", /^returned/);
  await checkCall("createTopics", /^returned true/, { topics: [{ topic }] });
  await checkRecords();

  const resource = { type: kafkajs.ConfigResourceTypes.TOPIC, name: topic };
  const configEntries = [{ name: "segment.ms", value: "1000" }];
  const partitions = [{ partition: 0, offset: "1" }];
  await checkCall("listTopics", /^returned .*'kafkajs'/);
  await checkCall("describeCluster", /^returned .*controller: 1/);
  await checkCall("alterConfigs", /^returned .*errorCode: 0/, { validateOnly: false, resources: [{ ...resource, configEntries }] });
  await checkCall("describeConfigs", /^returned .*'segment.ms', configValue: '1000'/, { resources: [resource], includeSynonyms: true });
  await checkCall("fetchTopicOffsetsByTimestamp", /^returned .*offset: '0'/, topic, 1);
  await checkCall("deleteTopicRecords", /^returned/, { topic, partitions });
  await checkCall("fetchTopicOffsets", /^returned .*high: '2', low: '1'/, topic);
  await checkCall("listPartitionReassignments", /^returned { topics: \[\] }/, {});

  await checkCall("listGroups", /^returned .*'kafkajs'/);
  await checkCall("describeGroups", /^returned .*'Empty'/, [groupId]);
  await checkCall("resetOffsets", /^returned/, { groupId, topic, earliest: true });
  await checkCall("setOffsets", /^returned/, { groupId, topic, partitions });
  await checkCall("fetchOffsets", /^returned .*offset: '1'/, { groupId, topics: [topic] });
  await checkCall("deleteGroups", /^returned .*errorCode: 0/, [groupId]);

  const acl = {
    resourceType: kafkajs.AclResourceTypes.TOPIC,
    resourceName: topic,
    resourcePatternType: kafkajs.ResourcePatternTypes.LITERAL,
    principal: "User:a",
    host: "*",
    operation: kafkajs.AclOperationTypes.READ,
    permissionType: kafkajs.AclPermissionTypes.ALLOW,
  };
  await checkCall("createAcls", /^returned true/, { acl: [acl] });
  await checkCall("describeAcls", /^returned .*User:a/, acl);
  await checkCall("deleteAcls", /^returned .*User:a/, { filters: [acl] });
  const partitionAssignment = [{ partition: 0, replicas: [1] }];
  await checkCall("alterPartitionReassignments", /^returned/, { topics: [{ topic, partitionAssignment }] });

  await checkCall("createPartitions", /^returned/, { topicPartitions: [{ topic, count: 2 }] });
  await checkCall("fetchTopicMetadata", /^returned .*partitionId: 1/);
  await checkCall("deleteTopics", /^returned/, { topics: [topic] });
  await checkTransactions();
  await checkCall("disconnect", /^returned/);
  assert.deepEqual(Object.keys(admin).filter((method) => !calledMethods.has(method)), []);
}

void runChecks();
