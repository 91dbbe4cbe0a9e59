package faults

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
)

const (
	sourceTopic          = "source"
	copyTopic            = "copy"
	copierGroup          = "copiers"
	sourcePartitionCount = 3
	transactionTimeout   = 3 * time.Second
	// uniquePrefix starts the keys that no other record has. Every other key is a transactional ID.
	uniquePrefix = "unique/"
)

// transactionOutcome is what a writer knows about one of its transactions.
type transactionOutcome string

const (
	outcomeCommitted transactionOutcome = "committed"
	outcomeUnknown   transactionOutcome = "unknown" // the commit returned an error
	outcomeAborted   transactionOutcome = "aborted" // no commit was requested
	outcomeFenced    transactionOutcome = "fenced"  // the commit was requested after a successor had initialized the ID
	outcomeAbandoned transactionOutcome = "abandoned"
)

// transactionRecord describes a transaction. Its name is the first word of each of its values.
type transactionRecord struct {
	name, transactionalID string
	outcome               transactionOutcome
}

// transactionWorkload runs transactional writers and read-process-write loops.
type transactionWorkload struct {
	addresses []string
	// hasStableCoordinators allows delays of EndTxn in version 1, which only an unchanged coordinator can detect.
	hasStableCoordinators atomic.Bool
	commitCounts          [2]atomic.Int64 // by protocol version - 1
	delayedCount          atomic.Int64

	mutex        sync.Mutex
	transactions []transactionRecord // in order for each transactional ID
	violations   []string
}

func (w *transactionWorkload) listOptions(protocolVersion int, options ...kgo.Opt) []kgo.Opt {
	options = append(options, kgo.SeedBrokers(w.addresses...), kgo.RetryTimeout(transactionTimeout), kgo.ProduceRequestTimeout(time.Second),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerLinger(0),
		kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.MetadataMinAge(50*time.Millisecond), kgo.RequestTimeoutOverhead(time.Second),
		kgo.RetryBackoffFn(func(int) time.Duration { return 20 * time.Millisecond }), kgo.FetchMaxWait(200*time.Millisecond),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.TransactionTimeout(transactionTimeout))
	if protocolVersion == 1 {
		options = append(options, kgo.MaxVersions(kversion.V3_6_0()))
	}
	return options
}

func (w *transactionWorkload) addViolation(format string, arguments ...any) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.violations = append(w.violations, fmt.Sprintf(format, arguments...))
}

// requestDelayer withholds some Produce and EndTxn requests. The client sees a broken connection and repeats the
// request, and the node gets the original during a later transaction.
type requestDelayer struct {
	canDelayEnd func() bool
	mutex       sync.Mutex
	deliveries  []func()
}

type delayingConnection struct {
	net.Conn
	delayer    *requestDelayer
	isDetached atomic.Bool
}

func (d *requestDelayer) dialNode(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &delayingConnection{Conn: connection, delayer: d}, nil
}

// Write relies on franz-go passing one whole request.
func (c *delayingConnection) Write(request []byte) (int, error) {
	key := kmsg.Key(binary.BigEndian.Uint16(request[4:]))
	if isSelected := key == kmsg.Produce && rand.N(60) == 0 || key == kmsg.EndTxn && rand.N(6) == 0 && c.delayer.canDelayEnd(); !isSelected {
		return c.Conn.Write(request)
	}
	c.isDetached.Store(true)
	request = slices.Clone(request)
	c.delayer.mutex.Lock()
	defer c.delayer.mutex.Unlock()
	c.delayer.deliveries = append(c.delayer.deliveries, func() {
		defer c.Conn.Close()
		if key == kmsg.Produce || c.delayer.canDelayEnd() {
			// Errors are expected, because the node may be down or close the connection.
			_ = c.SetDeadline(time.Now().Add(100 * time.Millisecond))
			_, _ = c.Conn.Write(request)
			_, _ = c.Read(make([]byte, 1))
		}
	})
	return 0, net.ErrClosed
}

func (c *delayingConnection) Close() error {
	if c.isDetached.Load() {
		return nil
	}
	return c.Conn.Close()
}

func (d *requestDelayer) takeDeliveries() (deliveries []func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	deliveries, d.deliveries = d.deliveries, nil
	return deliveries
}

// transactionWriter writes two records to each partition in each transaction: one with a unique key, and one with
// its transactional ID as the key.
type transactionWriter struct {
	*transactionWorkload
	transactionalID string
	protocolVersion int
	delayer         requestDelayer
	client          *kgo.Client
}

// initClient returns a client that has fenced its predecessors, or nil once ctx has ended.
func (w *transactionWriter) initClient(ctx context.Context) *kgo.Client {
	for ctx.Err() == nil {
		client, err := kgo.NewClient(w.listOptions(w.protocolVersion,
			kgo.TransactionalID(w.transactionalID), kgo.DefaultProduceTopic(sourceTopic), kgo.Dialer(w.delayer.dialNode))...)
		if err != nil {
			panic(err)
		}
		if _, _, err = client.ProducerID(ctx); err == nil {
			return client
		}
		client.Close()
	}
	return nil
}

func (w *transactionWriter) runTransactions(ctx context.Context, namePrefix string) {
	w.delayer.canDelayEnd = func() bool { return w.protocolVersion == 2 || w.hasStableCoordinators.Load() }
	w.transactionalID = namePrefix
	for number := 0; ctx.Err() == nil; number++ {
		if w.client == nil {
			if w.client = w.initClient(ctx); w.client == nil {
				return
			}
		}
		client, record := w.client, transactionRecord{name: fmt.Sprintf("%s/%d", namePrefix, number), transactionalID: w.transactionalID}
		// franz-go repeats requests to a paused coordinator for ever, and a Produce with an unknown outcome ignores its context.
		closeClient := sync.OnceFunc(client.Close)
		closeContext, cancel := context.WithTimeout(ctx, transactionTimeout)
		stopClosing := context.AfterFunc(closeContext, closeClient)
		var err error
		record.outcome, err = w.runTransaction(ctx, record.name)
		if !stopClosing() || err != nil {
			if closeClient(); w.client == client {
				w.client = nil
			}
		}
		cancel()
		if record.outcome == outcomeAbandoned {
			w.transactionalID = record.name // Only the timeout ends the transaction.
		}
		w.mutex.Lock()
		w.transactions = append(w.transactions, record)
		w.mutex.Unlock()
		time.Sleep(10 * time.Millisecond)
	}
	if w.client != nil {
		w.client.Close()
	}
}

var errClientReplaced = errors.New("the client is replaced on purpose")

// runTransaction returns an error if the client must be closed.
func (w *transactionWriter) runTransaction(ctx context.Context, name string) (transactionOutcome, error) {
	client := w.client
	produceRecords := func(getKey func(partition int32) string, paddingBytes int) error {
		var records []*kgo.Record
		for partition := range int32(sourcePartitionCount) {
			records = append(records, &kgo.Record{Partition: partition, Key: []byte(getKey(partition)), Value: []byte(name + " " + strings.Repeat("x", paddingBytes))})
		}
		return client.ProduceSync(ctx, records...).FirstErr()
	}
	produceUnique := func() error {
		return produceRecords(func(partition int32) string { return getUniqueKey(name, partition) }, 0)
	}
	deliveries := w.delayer.takeDeliveries()
	err := client.BeginTransaction()
	if err == nil {
		err = produceRecords(func(int32) string { return w.transactionalID }, 4000)
	}
	for _, deliver := range deliveries {
		deliver()
		w.delayedCount.Add(1)
	}
	draw := rand.N(100)
	switch {
	case err != nil:
		return outcomeAborted, err
	case draw < 1:
		return outcomeAbandoned, errClientReplaced
	case draw < 6:
		if w.client = w.initClient(ctx); w.client == nil {
			return outcomeAborted, errClientReplaced
		}
		if draw < 3 && produceUnique() == nil {
			w.addViolation("unfenced zombie: a Produce of %s was acknowledged after its successor's InitProducerId", name)
		}
		if client.EndTransaction(ctx, kgo.TryCommit) == nil && draw >= 3 {
			w.addViolation("unfenced zombie: %s committed after its successor's InitProducerId", name)
		}
		return outcomeFenced, errClientReplaced
	}
	if err := produceUnique(); err != nil {
		return outcomeAborted, err
	}
	if draw < 35 {
		return outcomeAborted, client.EndTransaction(ctx, kgo.TryAbort)
	}
	if err := client.EndTransaction(ctx, kgo.TryCommit); err != nil {
		return outcomeUnknown, err
	}
	w.commitCounts[w.protocolVersion-1].Add(1)
	return outcomeCommitted, nil
}

func getUniqueKey(transactionName string, partition int32) string {
	return fmt.Sprintf("%s%s/%d", uniquePrefix, transactionName, partition)
}

// runCopier copies the records with unique keys to copyTopic, with the consumed offsets in the same transaction. It
// aborts some transactions, and restarts before the end of others, which causes a rebalance.
func (w *transactionWorkload) runCopier(ctx context.Context, transactionalID string, protocolVersion int) {
	for ctx.Err() == nil {
		session, err := kgo.NewGroupTransactSession(w.listOptions(protocolVersion,
			kgo.TransactionalID(transactionalID), kgo.DefaultProduceTopic(copyTopic), kgo.ConsumerGroup(copierGroup), kgo.ConsumeTopics(sourceTopic),
			kgo.SessionTimeout(6*time.Second), kgo.RebalanceTimeout(3*time.Second), kgo.HeartbeatInterval(200*time.Millisecond), kgo.WithContext(ctx))...)
		if err != nil {
			panic(err)
		}
		closeSession := sync.OnceFunc(session.Close)
		stopClosing := context.AfterFunc(ctx, closeSession) // as in runTransactions
		for err == nil {
			err = copyRecords(ctx, session, transactionalID)
		}
		stopClosing()
		closeSession()
	}
}

func copyRecords(ctx context.Context, session *kgo.GroupTransactSession, transactionalID string) error {
	var copies []*kgo.Record
	session.PollRecords(ctx, 40).EachRecord(func(record *kgo.Record) {
		if strings.HasPrefix(string(record.Key), uniquePrefix) {
			copies = append(copies, &kgo.Record{Partition: record.Partition, Key: record.Key, Value: record.Value})
		}
	})
	if err := errors.Join(ctx.Err(), session.Begin()); err != nil {
		return err
	}
	if err := session.ProduceSync(ctx, copies...).FirstErr(); err != nil {
		return err
	}
	if len(copies) > 0 && rand.N(15) == 0 {
		return errors.Join(errClientReplaced, sendOffsets(ctx, session.Client(), transactionalID))
	}
	_, err := session.End(ctx, rand.N(5) > 0)
	return err
}

// sendOffsets adds the consumed offsets to the open transaction. franz-go itself does that only before a commit.
func sendOffsets(ctx context.Context, client *kgo.Client, transactionalID string) error {
	producerID, epoch, err := client.ProducerID(ctx)
	if err != nil {
		return err
	}
	add := &kmsg.AddOffsetsToTxnRequest{TransactionalID: transactionalID, ProducerID: producerID, ProducerEpoch: epoch, Group: copierGroup}
	if _, err := add.RequestWith(ctx, client); err != nil {
		return err
	}
	topic := kmsg.TxnOffsetCommitRequestTopic{Topic: sourceTopic}
	for partition, position := range client.UncommittedOffsets()[sourceTopic] {
		topic.Partitions = append(topic.Partitions, kmsg.TxnOffsetCommitRequestTopicPartition{Partition: partition, Offset: position.Offset, LeaderEpoch: position.Epoch})
	}
	commit := &kmsg.TxnOffsetCommitRequest{
		TransactionalID: transactionalID, ProducerID: producerID, ProducerEpoch: epoch, Group: copierGroup, Topics: []kmsg.TxnOffsetCommitRequestTopic{topic},
	}
	commit.MemberID, commit.Generation = client.GroupMetadata()
	_, err = commit.RequestWith(ctx, client)
	return err
}
