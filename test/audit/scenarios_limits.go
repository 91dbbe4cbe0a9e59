package main

import (
	"crypto/rand"
	"fmt"
	"log"
	"net/http"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// sendInvalidRequests requires the documented refusal of each request, and that none of them writes a record.
func sendInvalidRequests(c *cluster, _ time.Time) {
	c.mustRunCLI("topic create " + probeTopic + " --policy compact --set max.message.bytes=1000000")
	w := newWorkload(c, nil)
	defer w.stopReads()
	for _, n := range c.nodes {
		waitUntil(recoveryTimeout, func() bool { return n.isAnswering("/v1/topics/" + probeTopic + "/partitions/0/records") })
		w.sendInvalidHTTPRequests(n)
	}
	w.sendInvalidBatches()
	w.sendInvalidKafkaRequests()
	c.history.addAssertion(promiseLimits, "stored records", 0, c.readLabels(probeTopic).LogEnd)
}

func (w *workload) sendInvalidHTTPRequests(n *node) {
	const record = `{"key":"k","value":"v"}`
	for _, request := range []struct {
		path   string
		body   []byte
		status int
		code   string
	}{
		{"missing/records?key=k", []byte("v"), http.StatusNotFound, "unknown_topic"},
		{probeTopic + "/records?key=k&partition=1", []byte("v"), http.StatusNotFound, "unknown_partition"},
		{probeTopic + "/records", []byte("v"), http.StatusBadRequest, "invalid"},
		{probeTopic + "/records?key=k&key=l", []byte("v"), http.StatusBadRequest, "invalid"},
		{probeTopic + "/records?key=k&other=1", []byte("v"), http.StatusBadRequest, "invalid"},
		{probeTopic + "/records?key=k&sequence=1&producer=" + strings.Repeat("p", 129), []byte("v"), http.StatusBadRequest, "invalid"},
		{probeTopic + "/records?key=k", make([]byte, 1000001), http.StatusRequestEntityTooLarge, "too_large"},
		{probeTopic + "/batches", []byte(`{"records":[` + record + `,{"key":"k","value_base64":"!"}]}`), http.StatusBadRequest, "invalid"},
		{probeTopic + "/batches?partition=0", []byte(`{"records":[` + record + `,{"value":"v"}]}`), http.StatusBadRequest, "invalid"},
		{probeTopic + "/batches", []byte(`{"records":[` + strings.Repeat(record+",", 50000) + record + `]}`), http.StatusRequestEntityTooLarge, "too_large"},
		{probeTopic + "/producers/missing?partition=0", nil, http.StatusNotFound, "unknown_producer"},
		{probeTopic + "/partitions/0/records?offset=1", nil, http.StatusRequestedRangeNotSatisfiable, "offset_out_of_range"},
	} {
		response := sendRequest(n, "/v1/topics/"+request.path, request.body, recoveryTimeout)
		w.history.addAssertion(promiseLimits, fmt.Sprintf("%s with %d bytes", request.path, len(request.body)),
			[]any{request.status, request.code}, []any{response.status, response.Code})
	}
}

func (w *workload) sendInvalidBatches() {
	p := w.newBatchProducer(Group{Topic: probeTopic})
	defer p.client.Close()
	valid := kmsg.Record{Key: []byte("k")}
	for subject, invalid := range map[string]struct {
		record   kmsg.Record
		expected error
	}{
		"no key":                  {kmsg.Record{Value: []byte("v")}, kerr.InvalidRecord},
		"above max.message.bytes": {kmsg.Record{Key: valid.Key, Value: make([]byte, 1000001)}, kerr.MessageTooLarge},
		"65,537 headers":          {kmsg.Record{Key: valid.Key, Headers: make([]kmsg.Header, 65537)}, kerr.InvalidRecord},
	} {
		_, err := p.repeatUntilFinal(func() (int64, error) { return p.sendEncoded(encodeBatch(-1, 0, []kmsg.Record{valid, invalid.record})) })
		w.history.addAssertion(promiseLimits, "Kafka record with "+subject, invalid.expected, err)
	}
}

func (w *workload) sendInvalidKafkaRequests() {
	client := w.newKafkaClient()
	defer client.Close()
	admin := kadm.NewClient(client)
	commitOffset := func(consumerGroup, metadata string) error {
		offsets := kadm.Offsets{}
		offsets.Add(kadm.Offset{Topic: probeTopic, LeaderEpoch: -1, Metadata: metadata})
		return admin.CommitAllOffsets(w.readContext, consumerGroup, offsets)
	}
	w.history.addAssertion(promiseLimits, "offset metadata of 4,096 bytes", nil, commitOffset("limits", strings.Repeat("m", 4096)))
	w.history.addAssertion(promiseLimits, "offset metadata of 4,097 bytes", kerr.OffsetMetadataTooLarge, commitOffset("limits", strings.Repeat("m", 4097)))
	w.history.addAssertion(promiseLimits, "consumer group name of 256 bytes", kerr.InvalidGroupID, commitOffset(strings.Repeat("g", 256), ""))
	for name, value := range map[string]string{"unknown.setting": "1048576", "min.insync.replicas": "3", "compression.type": "brotli",
		"message.timestamp.type": "ReadTime", "unclean.leader.election.enable": "true"} {
		_, err := admin.CreateTopic(w.readContext, 1, 3, map[string]*string{name: &value}, rand.Text())
		w.history.addAssertion(promiseLimits, fmt.Sprintf("topic with %s=%s", name, value), kerr.InvalidConfig, err)
	}
	transaction := kmsg.NewPtrInitProducerIDRequest()
	transaction.TransactionalID, transaction.TransactionTimeoutMillis = new("transaction"), int32(time.Hour.Milliseconds())+1
	response, err := transaction.RequestWith(w.readContext, client.SeedBrokers()[0])
	if err == nil {
		err = kerr.ErrorForCode(response.ErrorCode)
	}
	w.history.addAssertion(promiseLimits, "transaction timeout above 1 hour", kerr.InvalidTransactionTimeout, err)
}

// floodCompactedGroup appends faster than the disks can write and compact. The leader's uncompacted log must stay
// within the bound of docs/concepts.md, plus what its WAL may hold.
func floodCompactedGroup(c *cluster, deadline time.Time) {
	const retainedBytes = 16 << 20
	const boundBytes = retainedBytes*5/4 + 128<<20 + memoryLimitBytes/4
	c.mustRunCLI(fmt.Sprintf("topic create %s --policy compact --set compaction.retain.bytes=%d", floodTopic, retainedBytes))
	defer applyToEach(c.nodes, func(n *node) { n.disk.byteRate.Store(60 << 20) }, func(n *node) { n.disk.byteRate.Store(0) })()
	w := newWorkload(c, nil)
	var largestBytes int64
	w.readers.Go(func() {
		for sleepUnlessDone(w.readContext, time.Second) {
			description := c.describeGroup(Group{Topic: floodTopic})
			for _, replica := range description.Replicas {
				if report := replica.Report; replica.Node == description.Leader {
					byteCount := (report.CommitOffset - report.CompactedThrough) * floodRecordBytes
					largestBytes = max(largestBytes, byteCount)
					c.history.addAssertion(promiseLogBound, fmt.Sprintf("%d uncompacted bytes are within the bound", byteCount), true, byteCount <= boundBytes)
				}
			}
		}
	})
	appendedBytes, duration := int64(0), time.Until(deadline)
	for round := 0; round < 4 && appendedBytes <= boundBytes; round++ {
		c.history.addAssertion(promiseRecovery, "flood", nil, c.sendFlood(3000, duration))
		appendedBytes = c.readLabels(floodTopic).LogEnd * floodRecordBytes
	}
	w.stopReads()
	w.readers.Wait()
	log.Printf("of %d appended bytes, at most %d were uncompacted", appendedBytes, largestBytes)
	c.history.addAssertion(promiseLogBound, "the flood exceeds the bound", true, appendedBytes > boundBytes)
}
