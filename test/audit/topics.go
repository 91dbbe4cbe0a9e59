package main

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

type topicSpec struct {
	name             string
	groupCount       int32
	hasFiveReplicas  bool // In a cluster of at least five nodes.
	isCompacted      bool
	purgesTombstones bool
	isTruncated      bool
	retentionAge     time.Duration
	retentionBytes   int
	flags            string
}

const (
	consumerGroupTopic      = "events"
	truncatedTopic          = "truncated"
	floodTopic              = "flood"
	floodRecordBytes        = 16000 // After compression.
	recreatedTopic          = "recreated"
	documentTopic           = "documents"
	growingTopic            = "growing"
	truncatedTopicRetention = "--set retention.bytes=2097152"
)

var topics = []topicSpec{
	{name: consumerGroupTopic, groupCount: 3, flags: "--policy delete"},
	{name: "wide", groupCount: 1, hasFiveReplicas: true, flags: "--policy delete"},
	{name: "state", groupCount: 2, isCompacted: true, flags: "--policy compact --set compaction.retain.bytes=1048576"},
	{name: "purged", groupCount: 1, isCompacted: true, purgesTombstones: true,
		flags: "--policy compact --set compaction.retain.bytes=1048576 --set delete.retention.ms=3000"},
	{name: truncatedTopic, groupCount: 1, isTruncated: true, retentionBytes: 2 << 20, flags: "--policy delete " + truncatedTopicRetention},
	{name: "aged", groupCount: 1, isTruncated: true, retentionAge: 15 * time.Second, flags: "--policy delete --set retention.ms=15000"},
}

// getTopic returns the specification of a topic. One that a scenario creates keeps all records.
func getTopic(name string) topicSpec {
	for _, topic := range topics {
		if topic.name == name {
			return topic
		}
	}
	return topicSpec{name: name}
}

func listGroups() (groups []Group) {
	for _, topic := range topics {
		groups = append(groups, listTopicGroups(topic.name, topic.groupCount, 0)...)
	}
	return groups
}

func listTopicGroups(topic string, groupCount int32, generation int) (groups []Group) {
	for partition := range groupCount {
		groups = append(groups, Group{topic, partition, generation})
	}
	return groups
}

// buildValue derives a value of 48 to 1,068 bytes from a record's ID, or of 21,336 bytes for a record of the flood.
// The producers of addDocuments send JSON instead, and those of startReadingProducers repetitive text.
func buildValue(id string) string {
	seed := sha256.Sum256([]byte(id))
	if strings.HasPrefix(id, documentTopic) {
		return buildDocument(id, rand.New(rand.NewChaCha8(seed)))
	}
	if strings.HasPrefix(id, readingPrefix) {
		return buildReading(id, rand.New(rand.NewChaCha8(seed)))
	}
	byteCount := 36 + 3*int(seed[0])
	if strings.HasPrefix(id, floodTopic) {
		byteCount = floodRecordBytes
	}
	raw := make([]byte, byteCount)
	_, _ = rand.NewChaCha8(seed).Read(raw) // Never fails.
	return base64.StdEncoding.EncodeToString(raw)
}

// buildRecord returns a client's record number index. Of every 10 records, one has a key that is never
// written again, one has a key that is deleted 501 records later, one is that tombstone, and 7 have frequent keys.
func buildRecord(client string, index int64) Record {
	record := Record{ID: fmt.Sprintf("%s/%d", client, index), Key: fmt.Sprintf("hot-%d", rand.N(1+rand.N(40)))}
	switch index % 10 {
	case 0, 1:
		record.Key = record.ID
	case 2:
		record.Key, record.IsTombstone = fmt.Sprintf("%s/%d", client, index-501), true
	}
	return record
}

func parseRecord(offset int64, id, key string, value *string) Record {
	return Record{Offset: offset, ID: id, Key: key, IsTombstone: value == nil, IsCorrupt: value != nil && *value != buildValue(id)}
}
