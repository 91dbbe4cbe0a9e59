package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
)

const (
	ledgerTopic           = "ledger"
	accountTopic          = "accounts" // Compacted.
	ledgerCopyTopic       = "ledger-copy"
	transactionGroupCount = 3 // Of each of these topics.
	transactionTimeout    = 5 * time.Second
)

var transactionTopics = []string{ledgerTopic, accountTopic, ledgerCopyTopic}

// startTransactionClients runs transactional producers, two members that copy ledgerTopic in transactions, and readers.
func startTransactionClients(c *cluster) (finish func()) {
	if !c.usesTransactions {
		return func() {}
	}
	w := newWorkload(c, nil)
	for _, topic := range transactionTopics {
		policy := "delete"
		if topic == accountTopic {
			policy = "compact --set compaction.retain.bytes=1048576 --set delete.retention.ms=0" // Soon drops the index of aborted transactions.
		}
		c.mustRunCLI(fmt.Sprintf("topic create %s --groups %d --replicas %d --policy %s", topic, transactionGroupCount, c.replicaCount, policy))
		w.groups = append(w.groups, listTopicGroups(topic, transactionGroupCount, 0)...)
	}
	for index := range 24 {
		w.writers.Go(func() { w.runTransactionalProducer(fmt.Sprint("transactional", index), index%2 == 0) })
	}
	for index, rack := range []string{"", "rack-2"} {
		w.readers.Go(func() { w.runCopier(fmt.Sprint("copier", index), index == 0) })
		w.readers.Go(func() { w.runCommittedConsumer(rack) })
	}
	w.writers.Go(func() {
		for sleepUnlessDone(w.writeContext, 3*time.Second) {
			_, _ = w.runCLI("topic compact --force --retain 64KiB --timeout 2s " + accountTopic) // May fail during a fault.
		}
	})
	w.writers.Go(w.runCommittedReader)
	return w.finishTransactions
}

// listTransactionOptions selects version 1 of the protocol by the versions of Produce and EndTxn.
func listTransactionOptions(transactionalID string, usesVersion1 bool) []kgo.Opt {
	versions := kversion.Stable()
	if usesVersion1 {
		versions = kversion.V3_6_0()
		versions.SetMaxKeyVersion(kmsg.ConsumerGroupHeartbeat.Int16(), -1)
	}
	return []kgo.Opt{kgo.TransactionalID(transactionalID), kgo.TransactionTimeout(transactionTimeout), kgo.MaxVersions(versions), retryUnknownTopic}
}

func buildKafkaRecord(group Group, record Record) *kgo.Record {
	return &kgo.Record{Topic: group.Topic, Partition: group.Partition, Key: []byte(record.Key), Value: []byte(buildValue(record.ID)),
		Headers: []kgo.RecordHeader{{Key: "id", Value: []byte(record.ID)}}}
}

// runTransactionalProducer commits, aborts or abandons each transaction, or fences it. It starts a new client after any error.
func (w *workload) runTransactionalProducer(name string, usesVersion1 bool) {
	newClient := func() *kgo.Client { return w.newKafkaClient(listTransactionOptions(name, usesVersion1)...) }
	client := newClient()
	for number := 0; sleepUnlessDone(w.writeContext, 20*time.Millisecond); number++ {
		ctx, cancel := context.WithTimeout(w.readContext, 3*transactionTimeout)
		closeOnTimeout := context.AfterFunc(ctx, client.Close) // A batch that was sent ignores its context.
		transaction, err := w.writeTransaction(ctx, client, fmt.Sprintf("%s/%d", name, number))
		var successor *kgo.Client
		switch choice := rand.N(40); {
		case err != nil:
		case choice == 0: // The next client aborts it.
			err = context.Canceled
		case choice == 1:
			successor = newClient()
			if _, _, err = successor.ProducerID(ctx); err == nil {
				err = client.EndTransaction(ctx, kgo.TryCommit)
				w.history.addAssertion(promiseFencing, fmt.Sprintf("commit of %s/%d fails", name, number), true, err != nil)
			}
			successor.Close()
			err = context.Canceled
		case choice < 20:
			err = client.EndTransaction(ctx, kgo.TryAbort)
		default:
			transaction.Outcome = outcomeUnknown
			if err = client.EndTransaction(ctx, kgo.TryCommit); err == nil {
				transaction.Outcome = outcomeAcknowledged
			}
		}
		transaction.End = w.history.getTime()
		addEvent(w.history, &w.history.Transactions, transaction)
		if isOpen := closeOnTimeout(); err != nil || !isOpen {
			client.Close()
			client = newClient()
		}
		cancel()
	}
	client.Close()
}

// writeTransaction begins a transaction, and sends its records in up to three rounds.
func (w *workload) writeTransaction(ctx context.Context, client *kgo.Client, id string) (Transaction, error) {
	transaction := Transaction{Interval: Interval{Start: w.history.getTime()}, Outcome: outcomeUnwritten}
	if err := client.BeginTransaction(); err != nil {
		return transaction, err
	}
	for range 1 + rand.N(3) {
		var messages []*kgo.Record
		first := len(transaction.Appends)
		for range 1 + rand.N(4) {
			group := w.groups[rand.N(2*transactionGroupCount)]
			record := Record{ID: fmt.Sprintf("%s/%d", id, len(transaction.Appends)), Key: fmt.Sprintf("account-%d", rand.N(1+rand.N(200)))}
			transaction.Appends = append(transaction.Appends, Append{Group: group, Records: []Record{record}, Offset: -1})
			messages = append(messages, buildKafkaRecord(group, record))
		}
		if err := client.ProduceSync(ctx, messages...).FirstErr(); err != nil {
			return transaction, err
		}
		for index, message := range messages {
			transaction.Appends[first+index].Offset = message.Offset
		}
		sleepRandomly(30 * time.Millisecond)
	}
	return transaction, nil
}

// runCopier copies ledgerTopic, and commits its offsets in the same transactions.
func (w *workload) runCopier(name string, usesVersion1 bool) {
	for w.readContext.Err() == nil {
		options := append(listTransactionOptions(name, usesVersion1), listMemberOptions("copiers", ledgerTopic)...)
		options = append(options, kgo.FetchIsolationLevel(kgo.ReadCommitted()))
		if !usesVersion1 {
			options = append(options, kgo.ServerSideBalancer())
		}
		session, err := kgo.NewGroupTransactSession(w.listKafkaOptions(auditLogin, options...)...)
		mustSucceed(err)
		ctx, cancel := context.WithTimeout(w.readContext, 10*time.Second+rand.N(30*time.Second))
		context.AfterFunc(ctx, session.Close)
		for err == nil && ctx.Err() == nil {
			records := session.PollRecords(ctx, 200).Records()
			if len(records) == 0 {
				continue
			}
			if err = session.Begin(); err != nil {
				break
			}
			var copies []*kgo.Record
			for index, record := range parseKafkaRecords(records) {
				copies = append(copies, buildKafkaRecord(Group{Topic: ledgerCopyTopic, Partition: records[index].Partition}, record))
			}
			if err = session.ProduceSync(ctx, copies...).FirstErr(); err == nil {
				_, err = session.End(ctx, kgo.TransactionEndTry(rand.N(10) > 0))
			}
		}
		log.Printf("%s restarts: %v", name, err)
		cancel()
		sleepUnlessDone(w.readContext, 200*time.Millisecond)
	}
}

// runCommittedConsumer follows the transactions' topics. With a rack it fetches from followers.
func (w *workload) runCommittedConsumer(rack string) {
	client := w.newKafkaClient(kgo.ConsumeTopics(transactionTopics...), kgo.Rack(rack), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	defer client.Close()
	for positions := map[Group]int64{}; sleepUnlessDone(w.readContext, 30*time.Millisecond); {
		start := w.history.getTime()
		client.PollFetches(w.readContext).EachPartition(func(partition kgo.FetchTopicPartition) {
			if group, records := (Group{Topic: partition.Topic, Partition: partition.Partition}), partition.Records; len(records) > 0 {
				read := Read{Group: group, Interval: w.history.endInterval(start), Client: "consumer/" + rack, From: positions[group],
					Next: records[len(records)-1].Offset + 1, Records: parseKafkaRecords(records)}
				positions[group] = read.Next
				addEvent(w.history, &w.history.CommittedReads, read)
			}
		})
	}
}

// runCommittedReader reads random pages over HTTP, and looks keys up.
func (w *workload) runCommittedReader() {
	ends := map[Group]int64{}
	for sleepUnlessDone(w.writeContext, 20*time.Millisecond) {
		group, n := w.groups[rand.N(len(w.groups))], w.pickServer()
		if page, isRead := w.readCommittedPage(n, Read{Group: group, Client: "http-page", From: pickOffset(ends[group])},
			[]string{"&limit=30", "&limit=30&consistency=local"}[rand.N(2)]); isRead {
			ends[group] = max(ends[group], page.StableEnd)
		}
		if lookup, _ := w.lookUpKey(n, group, fmt.Sprint("account-", rand.N(100))); lookup.Record != nil {
			addEvent(w.history, &w.history.CommittedReads, Read{Group: group, Interval: lookup.Interval, Client: "lookup",
				From: lookup.Record.Offset, Next: lookup.Record.Offset + 1, Records: []Record{*lookup.Record}})
		}
	}
}

func (w *workload) readCommittedPage(n *node, read Read, query string) (httpResponse, bool) {
	start := w.history.getTime()
	page := sendRequest(n, fmt.Sprintf("/v1/topics/%s/partitions/%d/records?timeout_ms=1000&offset=%d%s", read.Topic, read.Partition, read.From, query), nil, requestTimeout)
	if page.status != http.StatusOK {
		return page, false
	}
	read.Interval, read.Next, read.Node = w.history.endInterval(start), page.NextOffset, page.Node
	for _, record := range page.Records {
		read.Records = append(read.Records, record.toRecord())
	}
	addEvent(w.history, &w.history.CommittedReads, read)
	return page, true
}

// countCommittedRecords returns the number of different records that the consumer without a rack has received from topic.
func (w *workload) countCommittedRecords(topic string) int {
	w.history.mutex.Lock()
	defer w.history.mutex.Unlock()
	ids := map[string]bool{}
	for _, read := range w.history.CommittedReads {
		if read.Topic == topic && read.Client == "consumer/" {
			for _, record := range read.Records {
				ids[record.ID] = true
			}
		}
	}
	return len(ids)
}

// waitUntilStable requires every transaction in groups to end, and returns their log ends.
func (w *workload) waitUntilStable(groups []Group) map[Group]int64 {
	ends := map[Group]int64{}
	for _, group := range groups {
		isStable := waitUntil(recoveryTimeout/2, func() bool {
			page := sendRequest(w.pickNode(), fmt.Sprintf("/v1/topics/%s/partitions/%d/records?offset=end", group.Topic, group.Partition), nil, requestTimeout)
			ends[group] = page.LogEnd
			return page.status == http.StatusOK && page.StableEnd == page.LogEnd
		})
		w.history.addAssertion(promiseTransaction, fmt.Sprintf("no transaction stays open in %v", group), true, isStable)
	}
	return ends
}

// finishTransactions waits for the copy, and reads every replica.
func (w *workload) finishTransactions() {
	w.stopWrites()
	w.waitUntilHealthy()
	w.writers.Wait()
	w.waitUntilStable(w.groups[:2*transactionGroupCount])
	previousCount := -1
	waitUntil(recoveryTimeout, func() bool { // The checker reports what is missing.
		time.Sleep(2 * time.Second)
		count := w.countCommittedRecords(ledgerTopic)
		isCopied := count == previousCount && w.countCommittedRecords(ledgerCopyTopic) >= count
		previousCount = count
		return isCopied
	})
	w.stopReads()
	w.readers.Wait()
	w.mustRunCLI("cluster config maintenance=true") // Replicas must not move during the scans.
	defer w.mustRunCLI("cluster config --unset maintenance")
	for group, end := range w.waitUntilStable(w.groups) {
		for _, n := range w.listSettledVoters(group) {
			read := Read{Group: group, Client: "scan", IsFinal: true}
			isComplete := waitUntil(recoveryTimeout/2, func() bool {
				for read.From < end {
					page, isRead := w.readCommittedPage(n, read, "&consistency=local")
					if !isRead || page.NextOffset == read.From {
						return false
					}
					read.From = page.NextOffset
				}
				return true
			})
			w.history.addAssertion(promiseRecovery, fmt.Sprintf("scan of %v on node %v is complete", group, n), true, isComplete)
		}
	}
}
