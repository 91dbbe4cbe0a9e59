package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// eraseValues replaces values in a topic with an erasure deadline. After the deadline, no replica may serve one, and
// no file may hold one: the caller's flood has overwritten the WAL by then. Half of the values repeat their secret, so
// that it enters the leader's dictionary. The others are incompressible, so that they stay in retained WAL files.
func eraseValues(c *cluster) {
	const topic, keyCount, deadline = "erased", 400, 40 * time.Second
	c.mustRunCLI(fmt.Sprintf("topic create %s --groups 2 --policy compact --set max.compaction.lag.ms=%d", topic, deadline.Milliseconds()))
	defer c.mustRunCLI("topic delete --force " + topic)
	client := c.newKafkaClient(retryUnknownTopic, kgo.DefaultProduceTopic(topic), kgo.ProducerBatchCompression(kgo.NoCompression()))
	defer client.Close()
	writeAllKeys := func(secret string) {
		ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
		defer cancel()
		for index := range keyCount {
			value := bytes.Repeat([]byte(secret), 20)
			if index%2 == 1 {
				value = append([]byte(secret), make([]byte, floodRecordBytes)...)
				_, _ = rand.Read(value[len(secret):]) // Never fails.
			}
			client.Produce(ctx, &kgo.Record{Partition: int32(index % 2), Key: fmt.Append(nil, index), Value: value}, func(_ *kgo.Record, err error) {
				c.history.addAssertion(promiseRecovery, "produce to "+topic, nil, err)
			})
			time.Sleep(5 * time.Millisecond)
		}
		c.history.addAssertion(promiseRecovery, "flush of "+topic, nil, client.Flush(ctx))
	}
	secret := rand.Text()
	writeAllKeys(secret)
	writeAllKeys(rand.Text())
	erasureTime := time.Now().Add(deadline)
	for _, n := range c.nodes {
		paths := findFiles(n, secret)
		log.Printf("files with the secret: %v", paths)
		c.history.addAssertion(promiseErasure, "a search finds the secret before the deadline on node "+n.String(), true, len(paths) > 0)
	}
	c.injectFault(pickCrashName(), c.pickNode())()
	time.Sleep(time.Until(erasureTime))
	for _, n := range c.nodes {
		c.history.addAssertion(promiseErasure, "files with the secret", []string{}, findFiles(n, secret))
		for partition := range 2 {
			var page httpResponse
			path := fmt.Sprintf("/v1/topics/%s/partitions/%d/records?offset=start&consistency=local&limit=1", topic, partition)
			isRead := waitUntil(recoveryTimeout, func() bool { page = sendRequest(n, path, nil, requestTimeout); return len(page.Records) > 0 })
			c.history.addAssertion(promiseErasure, fmt.Sprintf("the first record of partition %d on node %v is a replacement", partition, n),
				true, isRead && page.Records[0].Offset == keyCount/2)
		}
	}
}

// findFiles lists the node's files that contain text.
func findFiles(n *node, text string) []string {
	contents := readFiles(n, "")
	maps.DeleteFunc(contents, func(_ string, content []byte) bool { return !bytes.Contains(content, []byte(text)) })
	return slices.Sorted(maps.Keys(contents))
}
