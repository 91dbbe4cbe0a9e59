openapi: 3.1.0
info:
  title: pacelog data API
  version: "1"
  description: >-
    Append, read and tail on any node; it forwards to the partition's leader. A partition is one log group.
    Unknown and repeated query parameters are refused. /v1/admin-openapi.yaml describes the admin API.
security:
  - basic: []
  - bearer: []
  - adminCertificate: []
  - {}
paths:
  /v1/topics/{topic}/records:
    post:
      operationId: appendRecord
      summary: Append the request body as the value of one record
      parameters:
        - $ref: "#/components/parameters/topic"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/key_base64"
        - $ref: "#/components/parameters/partition"
        - $ref: "#/components/parameters/producer"
        - $ref: "#/components/parameters/epoch"
        - $ref: "#/components/parameters/sequence"
        - $ref: "#/components/parameters/timeout_ms"
      requestBody:
        description: Any bytes, stored exactly. The content type is ignored.
        content:
          application/octet-stream: {}
      responses:
        "200": {$ref: "#/components/responses/Appended"}
        default: {$ref: "#/components/responses/Error"}
  /v1/topics/{topic}/batches:
    post:
      operationId: appendBatch
      summary: Append several records to one partition atomically
      description: >-
        Without the partition parameter, all keys must map to the same partition. The key parameter is the key of
        records that have none. The batch takes one sequence number.
      parameters:
        - $ref: "#/components/parameters/topic"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/key_base64"
        - $ref: "#/components/parameters/partition"
        - $ref: "#/components/parameters/producer"
        - $ref: "#/components/parameters/epoch"
        - $ref: "#/components/parameters/sequence"
        - $ref: "#/components/parameters/timeout_ms"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [records]
              properties:
                records:
                  type: array
                  minItems: 1
                  maxItems: 50000
                  items:
                    $ref: "#/components/schemas/Content"
                    unevaluatedProperties: false
      responses:
        "200": {$ref: "#/components/responses/Appended"}
        default: {$ref: "#/components/responses/Error"}
  /v1/topics/{topic}/producers/{producer}:
    get:
      operationId: getProducer
      summary: Get a producer's last stored append in one partition
      description: Give the key or the partition that the producer appends to. A key also covers its partitions from before the topic grew. Needs the produce right.
      parameters:
        - $ref: "#/components/parameters/topic"
        - {name: producer, in: path, required: true, schema: {type: string, minLength: 1, maxLength: 128}}
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/key_base64"
        - $ref: "#/components/parameters/partition"
        - $ref: "#/components/parameters/timeout_ms"
      responses:
        "200":
          description: The last append. It reflects every acknowledged one.
          content:
            application/json:
              schema:
                type: object
                required: [producer, partition, epoch, sequence, offset]
                properties:
                  producer: {type: string}
                  partition: {type: integer}
                  epoch: {type: integer, format: int64}
                  sequence: {type: integer, format: int64}
                  offset: {type: integer, format: int64, description: "Of the append's first record, or -1 if a recovery has given up the remembered appends. No later sequence is stored."}
        default: {$ref: "#/components/responses/Error"}
  /v1/topics/{topic}:
    get:
      operationId: getTopic
      summary: List a topic's partitions, or the one that a key maps to
      parameters:
        - $ref: "#/components/parameters/topic"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/key_base64"
      responses:
        "200":
          description: The partitions, as this node knows them.
          content:
            application/json:
              schema:
                type: object
                required: [topic, topic_id, partitions]
                properties:
                  topic: {type: string}
                  topic_id: {$ref: "#/components/schemas/TopicID"}
                  kafka_addresses:
                    description: The Kafka addresses of the answering node and of the listed partitions' leaders.
                    type: array
                    items: {type: string}
                  key_partitions:
                    description: With a key, where the default partitioners of Kafka and librdkafka have put it under any partition count.
                    type: array
                    items: {type: integer}
                  partitions:
                    type: array
                    items:
                      type: object
                      required: [partition, leader, replicas]
                      properties:
                        partition: {type: integer}
                        leader: {type: integer, description: "A node ID, or -1."}
                        leader_address: {type: string, description: The leader's HTTP host and port.}
                        replicas: {type: array, items: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /v1/topics/{topic}/latest:
    get:
      operationId: getLatestRecord
      summary: Get the latest committed record of a key
      description: >-
        Linearizable within a partition. Without partition, it reads those of the partitioner for every partition count that
        the topic has had, and gives 409 ambiguous_key unless only one can have, or have had, the newest record.
        If none has a record, or no partitioner is named, it also searches all others, and gives 409 if one has a record that is not older.
        A missing key or a tombstone gives 404 unknown_key.
      parameters:
        - $ref: "#/components/parameters/topic"
        - {name: key, in: query, description: The key as text. This or key_base64 is required., schema: {type: string}}
        - $ref: "#/components/parameters/key_base64"
        - {name: partition, in: query, description: The only partition to search., schema: {type: integer, minimum: 0, maximum: 2147483647}}
        - name: partitioner
          in: query
          description: How the producers map keys to partitions. The default is murmur2 in Java, franz-go and this API, and crc32 in librdkafka.
          schema: {type: string, enum: [any, murmur2, crc32], default: any}
        - $ref: "#/components/parameters/topic_id"
        - $ref: "#/components/parameters/encoding"
        - $ref: "#/components/parameters/timeout_ms"
      responses:
        "200":
          description: The record.
          content:
            application/json:
              schema:
                type: object
                required: [record, topic_id, partition]
                properties:
                  record: {$ref: "#/components/schemas/Record"}
                  topic_id: {type: string}
                  partition: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/topics/{topic}/partitions/{partition}/records:
    get:
      operationId: readRecords
      summary: Read a range of a partition
      description: A page may be shorter than its limits, or empty. Continue at next_offset, with the page's topic_id, until it reaches stable_end (log_end with isolation=read_uncommitted).
      parameters:
        - $ref: "#/components/parameters/topic"
        - $ref: "#/components/parameters/partitionPath"
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/topic_id"
        - $ref: "#/components/parameters/consistency"
        - $ref: "#/components/parameters/min_offset"
        - $ref: "#/components/parameters/isolation"
        - $ref: "#/components/parameters/encoding"
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/keyFilter"
        - $ref: "#/components/parameters/key_base64"
        - $ref: "#/components/parameters/since_ms"
        - $ref: "#/components/parameters/until_ms"
        - {name: limit, in: query, description: The most records to return., schema: {type: integer, minimum: 1, maximum: 2147483647}}
        - name: max_bytes
          in: query
          description: The page ends with the record that reaches this size.
          schema: {type: integer, minimum: 1, maximum: 8388608, default: 1048576}
        - name: wait_ms
          in: query
          description: How long to wait for a record at the end of the log.
          schema: {type: integer, minimum: 0, maximum: 30000, default: 0}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Position"
                required: [records]
                properties:
                  records: {type: array, items: {$ref: "#/components/schemas/Record"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/topics/{topic}/partitions/{partition}/tail:
    get:
      operationId: tailRecords
      summary: Follow a partition as server-sent events
      parameters:
        - $ref: "#/components/parameters/topic"
        - $ref: "#/components/parameters/partitionPath"
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/topic_id"
        - $ref: "#/components/parameters/consistency"
        - $ref: "#/components/parameters/min_offset"
        - $ref: "#/components/parameters/isolation"
        - $ref: "#/components/parameters/encoding"
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/keyFilter"
        - $ref: "#/components/parameters/key_base64"
        - $ref: "#/components/parameters/since_ms"
        - $ref: "#/components/parameters/until_ms"
        - name: Last-Event-ID
          in: header
          description: >-
            Resume after this event ID or offset. It overrides the offset parameter. The topic ID in an event ID acts
            as topic_id.
          schema: {type: string, pattern: "^(-1|[0-9]+)(@[0-9a-f]{32})?$"}
      responses:
        "200":
          description: >-
            An unnamed event holds a Record. A "position" event holds a Position; one follows each run of records,
            and one is sent after 10 s without any. A "failure" event holds an Error and ends the stream. The stream
            continues across elections. An event's ID is the last offset passed. From cluster version 4, it is
            OFFSET@TOPIC_ID if the request has "Accept: text/event-stream", as that of an EventSource does.
          content:
            text/event-stream: {}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: getHealth
      summary: Succeeds while the process serves
      security: []
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: getReadiness
      summary: Succeeds when the node has joined, admits logins if it has TLS, all its replicas are in step, and no group counts on a replica that it has lost
      security: []
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: This node's metrics for Prometheus
      responses:
        "200":
          description: The text exposition format.
          content:
            text/plain: {}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    basic: {type: http, scheme: basic}
    bearer: {type: http, scheme: bearer, bearerFormat: JWT}
    adminCertificate: {type: mutualTLS, description: "The admin certificate, or a user's certificate from an authority in client-ca.crt."}
  parameters:
    topic: {name: topic, in: path, required: true, schema: {type: string}}
    partitionPath: {name: partition, in: path, required: true, schema: {type: integer, minimum: 0, maximum: 2147483647}}
    key:
      name: key
      in: query
      description: The record's key. It selects the partition as Kafka's default partitioner does.
      schema: {type: string}
    keyFilter: {name: key, in: query, description: Return only records with this key., schema: {type: string}}
    since_ms:
      name: since_ms
      in: query
      description: Return only records whose timestamp_ms is at least this.
      schema: {type: integer, format: int64, minimum: 0}
    until_ms:
      name: until_ms
      in: query
      description: Return only records whose timestamp_ms is below this.
      schema: {type: integer, format: int64, minimum: 0}
    key_base64:
      name: key_base64
      in: query
      description: The key in padded standard base64, instead of key.
      schema: {type: string, contentEncoding: base64}
    partition:
      name: partition
      in: query
      description: Overrides the key's partition. With neither, a random one is chosen.
      schema: {type: integer, minimum: 0, maximum: 2147483647}
    producer:
      name: producer
      in: query
      description: An ID of up to 128 bytes that survives the device's restart. Needs sequence, and a key or a partition unless the topic was created with one partition.
      schema: {type: string, minLength: 1, maxLength: 128}
    epoch:
      name: epoch
      in: query
      description: A replacement device raises the epoch and may then start at any sequence. Older epochs are refused.
      schema: {type: integer, format: int64, minimum: 0, default: 0}
    sequence:
      name: sequence
      in: query
      description: Increases with each append of the producer to a partition; numbers may be skipped. A retry repeats it.
      schema: {type: integer, format: int64, minimum: 0}
    timeout_ms:
      name: timeout_ms
      in: query
      description: How long the node retries, for example during an election.
      schema: {type: integer, minimum: 1, maximum: 30000, default: 5000}
    offset:
      name: offset
      in: query
      description: The first offset. The default is start for a range and end for a tail.
      schema:
        anyOf: [{type: integer, format: int64, minimum: 0}, {enum: [start, end]}]
    topic_id:
      name: topic_id
      in: query
      description: The topic that the offset belongs to. If the name now belongs to another, the answer is 404 unknown_topic.
      schema: {$ref: "#/components/schemas/TopicID"}
    consistency:
      name: consistency
      in: query
      description: >-
        A linearizable read reflects every acknowledged append. A local read is answered by this node's replica, or
        by another node's if it has none; it may be stale, and needs no leader once one has reached the replica since
        its start.
      schema: {enum: [linearizable, local], default: linearizable}
    isolation:
      name: isolation
      in: query
      description: >-
        read_committed omits the records of aborted Kafka transactions, and ends at stable_end, which is also what offset=end then means.
        read_uncommitted returns all records up to log_end. Neither returns a transaction's marker, which takes one offset.
      schema: {type: string, enum: [read_committed, read_uncommitted], default: read_committed}
    min_offset:
      name: min_offset
      in: query
      description: >-
        Answer only from a replica that has applied this offset, and wait up to timeout_ms for that. Without topic_id,
        a leader must also confirm that the topic has not been deleted and created again.
      schema: {type: integer, format: int64, minimum: 0}
    encoding:
      name: encoding
      in: query
      description: With auto, keys and values that are UTF-8 text are returned as strings, and others in base64.
      schema: {enum: [auto, base64], default: auto}
  responses:
    Status:
      description: Success.
      content:
        application/json:
          schema: {type: object, required: [status], properties: {status: {type: string}}}
    Appended:
      description: A majority of the partition's replicas has durably stored the records.
      content:
        application/json:
          schema:
            type: object
            required: [partition, offset, record_count, is_duplicate, topic_id]
            properties:
              partition: {type: integer}
              offset: {type: integer, format: int64, description: Of the first record.}
              record_count: {type: integer}
              is_duplicate: {type: boolean, description: An earlier attempt with this sequence and content wrote the records.}
              topic_id: {$ref: "#/components/schemas/TopicID"}
    Error:
      description: A refusal or a failure.
      headers:
        Retry-After: {description: "Seconds, with status 429 and 503.", schema: {type: integer}}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
  schemas:
    KeyValue:
      description: Each field is given as text or in base64, not both. The value is required; null is a tombstone.
      type: object
      properties:
        key: {type: [string, "null"]}
        key_base64: {type: [string, "null"], contentEncoding: base64}
        value: {type: [string, "null"]}
        value_base64: {type: [string, "null"], contentEncoding: base64}
      oneOf: [{required: [value]}, {required: [value_base64]}]
    Content:
      $ref: "#/components/schemas/KeyValue"
      properties:
        timestamp_ms: {type: integer, format: int64, description: Unix milliseconds. The default is the time of arrival.}
        headers: {type: array, items: {$ref: "#/components/schemas/KeyValue"}}
    Record:
      $ref: "#/components/schemas/Content"
      required: [offset, timestamp_ms]
      properties:
        offset: {type: integer, format: int64}
    TopicID:
      description: It changes when a topic is deleted and created again.
      type: string
      pattern: "^[0-9a-f]{32}$"
    Position:
      type: object
      required: [topic_id, partition, next_offset, is_compacted, node, is_leader, term, applied_index, log_start, log_end, stable_end, compaction_point]
      properties:
        topic_id: {$ref: "#/components/schemas/TopicID"}
        partition: {type: integer}
        next_offset: {type: integer, format: int64, description: Where to continue.}
        is_compacted: {type: boolean, description: "The range starts below the compaction point, so replaced records may be missing."}
        node: {type: integer, description: The node whose replica answered.}
        is_leader: {type: boolean}
        term: {type: integer, format: int64}
        applied_index: {type: integer, format: int64, description: The replica's applied Raft index.}
        log_start: {type: integer, format: int64}
        log_end: {type: integer, format: int64, description: The offset after the last one that the replica has applied.}
        stable_end: {type: integer, format: int64, description: "The first offset of an open Kafka transaction, or else log_end."}
        compaction_point: {type: integer, format: int64}
    Error:
      type: object
      required: [code, message]
      properties:
        code:
          enum:
            - invalid
            - unauthenticated
            - forbidden
            - forbidden_host
            - cross_origin
            - producer_owner
            - unknown_route
            - unknown_topic
            - unknown_partition
            - unknown_producer
            - unknown_key
            - request_timeout
            - fenced_epoch
            - sequence_conflict
            - sequence_too_old
            - ambiguous_key
            - too_large
            - unsupported_encoding
            - offset_out_of_range
            - overloaded
            - quota_exceeded
            - internal
            - no_leader
            - unavailable
            - replica_behind
            - disk_full
            - timeout
            - connection_limit
            - producer_memory
            - stale_partition_count
        message: {type: string}
        outcome:
          description: Of an append. unwritten means that this request certainly wrote nothing.
          enum: [unwritten, unknown]
        record_errors:
          description: The first 1,000 records that the topic's settings refuse. The other records are valid, but were not written.
          type: array
          items:
            type: object
            properties:
              index: {type: integer, description: "The record's index in the request, from 0."}
              message: {type: string}
        invalid_record_count: {type: integer, description: The number of all refused records.}
