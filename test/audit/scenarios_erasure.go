package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// eraseDuringDeferral requires that a secret is in no file, not even of the WAL, at its deadline and after the congestion.
func eraseDuringDeferral(c *cluster) {
	const topic, deadline = "erased", 40 * time.Second
	c.mustRunCLI(fmt.Sprintf("topic create %s --groups 2 --policy compact --set max.compaction.lag.ms=%d", topic, deadline.Milliseconds()))
	defer c.mustRunCLI("topic delete --force " + topic)
	secret := rand.Text()
	deferFlush(func(c *cluster) { c.eraseValues(topic, secret, deadline) })(c)
	for _, n := range c.nodes {
		c.history.addAssertion(promiseErasure, "files with the secret after the congestion", []string{}, findFiles(n, secret))
	}
}

// eraseValues writes and replaces values with secret. After the deadline, no replica may serve one or have one in its
// files. Half of the values repeat the secret, so that it enters the leader's dictionary. The others are
// incompressible, so that they stay in retained WAL files.
func (c *cluster) eraseValues(topic, secret string, deadline time.Duration) {
	const keyCount = 400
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
	writeAllKeys(secret)
	for _, n := range c.nodes {
		c.history.addAssertion(promiseErasure, "a search finds the secret on node "+n.String(), true, len(findFiles(n, secret)) > 0)
	}
	writeAllKeys(rand.Text())
	erasureTime := time.Now().Add(deadline)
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
