package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/transactions"
	"pacelog/internal/replica"
)

const (
	// transactionRequestTimeout is short, so that many requests arrive after their client has repeated them.
	transactionRequestTimeout = 400 * time.Millisecond
	maxTransactionDelay       = 3 * time.Second
	transactionalAttribute    = 0x10
)

// transactionalID is shared by the clients that follow each other. Earlier ones may go on as zombies.
type transactionalID struct {
	name        string
	timeout     time.Duration
	clientCount int
	// maxInitNumber is the highest transactionClient.initNumber whose InitProducer has been acknowledged.
	maxInitNumber int
	initCount     int
}

// transactionClient behaves as the stock transactional producers do, in either version of the protocol.
type transactionClient struct {
	cluster    *cluster
	id         *transactionalID
	number     int // among the clients of its ID
	isVersion2 bool
	producer   transactions.Producer
	// initNumber orders the acknowledged initializations of the ID.
	initNumber int
	sequences  map[ids.Group]int64
	// connectionTime is when the client connected to coordinator.
	coordinator    *process
	connectionTime time.Duration
	isFinished     bool
}

func (c *cluster) startTransactions() {
	for index := range c.profile.transactionalIDCount {
		c.startTransactionClient(&transactionalID{name: fmt.Sprintf("transactional%d", index), timeout: drawElement(c.random, time.Second, 4*time.Second)})
	}
}

func (c *cluster) newTransactionClient(id *transactionalID, isVersion2 bool) *transactionClient {
	id.clientCount++
	client := &transactionClient{cluster: c, id: id, number: id.clientCount, isVersion2: isVersion2, producer: transactions.NoProducer}
	c.transactionClients = append(c.transactionClients, client)
	return client
}

func (c *cluster) startTransactionClient(id *transactionalID) {
	if !c.isLoadStopped {
		c.newTransactionClient(id, c.drawChance(0.5)).restart()
	}
}

// isTransient reports whether a client repeats a request after err.
func isTransient(err error) bool {
	return err != nil && !slices.ContainsFunc([]error{
		replica.ErrFencedEpoch, replica.ErrDuplicate, replica.ErrSequenceConflict, replica.ErrSequenceTooOld, replica.ErrPermanentGap,
		replica.ErrProducerOwner, node.ErrTransactionState, node.ErrUnknownTransactionalID,
	}, func(final error) bool { return errors.Is(err, final) })
}

// transactionRequest is repeated until it has a final answer. The client ignores the answer to an attempt that it has
// given up, which may arrive seconds later.
type transactionRequest struct {
	name       string
	findTarget func() *process
	// isObsolete, unless nil, ends the request with node.ErrUnknownGroup.
	isObsolete func() bool
	// prepareAttempt returns what the target's process runs when the attempt arrives. The function that it passes to
	// done applies the answer's content, if the client takes that answer.
	prepareAttempt func() func(target *process, done func(err error, accept func()))
	giveUp         func()
	finish         func(err error, attemptCount int)
	attemptCount   int
}

func (c *cluster) sendTransactionRequest(r *transactionRequest) {
	if r.isObsolete != nil && r.isObsolete() {
		r.finish(node.ErrUnknownGroup, r.attemptCount)
		return
	}
	target := r.findTarget()
	if target == nil {
		c.scheduler.After(retryDelay, func() { c.sendTransactionRequest(r) })
		return
	}
	r.attemptCount++
	isOver, runAttempt := false, r.prepareAttempt()
	repeat := func() {
		if !isOver {
			isOver = true
			r.giveUp()
			c.sendTransactionRequest(r)
		}
	}
	delay, timeout := c.profile.networkDelay, requestTimeout
	if !c.isLoadStopped && c.drawChance(c.profile.transactionDelayRate) {
		delay, timeout = c.drawDuration(10*time.Millisecond, maxTransactionDelay), c.drawDuration(time.Millisecond, transactionRequestTimeout)
		c.counts["transaction request delayed"]++
	}
	c.scheduler.After(timeout, repeat)
	c.scheduler.After(delay, func() {
		if target.isEnded {
			return
		}
		finish := target.beginCall(r.name, func() {})
		runAttempt(target, func(err error, accept func()) {
			finish()
			c.scheduler.After(c.profile.networkDelay, func() {
				switch {
				case isOver:
				case isTransient(err) || !c.isLoadStopped && c.drawChance(c.profile.responseLossRate/2):
					c.scheduler.After(retryDelay, repeat)
				default:
					if isOver = true; err == nil && accept != nil {
						accept()
					}
					r.finish(err, r.attemptCount)
				}
			})
		})
	})
}

// callCoordinator reconnects for each repetition.
func (t *transactionClient) callCoordinator(
	name string, start func(coordinator node.Transactions, producer transactions.Producer, connectionTime time.Duration, done func(error, func())),
	finish func(err error, attemptCount int),
) {
	c := t.cluster
	c.sendTransactionRequest(&transactionRequest{
		name: name, findTarget: t.findCoordinator, giveUp: func() { t.coordinator = nil }, finish: finish,
		isObsolete: func() bool { return c.isLoadStopped && t.producer == transactions.NoProducer },
		prepareAttempt: func() func(*process, func(error, func())) {
			producer, connectionTime := t.producer, t.connectionTime
			return func(target *process, done func(error, func())) {
				start(target.node.GetTransactions(), producer, connectionTime, done)
			}
		},
	})
}

func (t *transactionClient) findCoordinator() *process {
	c := t.cluster
	if asked := c.drawProcess(); asked != nil && (t.coordinator == nil || t.coordinator.isEnded) {
		if group := asked.node.GetTransactions().FindCoordinatorGroup(t.id.name); group != 0 {
			t.coordinator, t.connectionTime = c.findLeader(group), c.getTime()
		} else {
			_ = asked.node.GetTransactions().CreateTopic() // fails until the upgrade is finalized
		}
	}
	return t.coordinator
}

func (t *transactionClient) setProducer(producer transactions.Producer) {
	if producer != t.producer {
		t.producer, t.sequences = producer, map[ids.Group]int64{}
	}
}

func (t *transactionClient) initProducer(done func(error)) {
	isFirst, startCount := t.producer == transactions.NoProducer, t.id.initCount
	t.callCoordinator("InitProducerId", func(coordinator node.Transactions, producer transactions.Producer, _ time.Duration, done func(error, func())) {
		coordinator.InitProducer(transactions.InitRequest{ID: t.id.name, Expected: producer, Timeout: t.id.timeout}, func(next transactions.Producer, err error) {
			done(err, func() { t.setProducer(next) })
		})
	}, func(err error, _ int) {
		if err == nil && isFirst {
			// It has fenced the clients that were initialized before it began.
			t.id.initCount++
			t.initNumber, t.id.maxInitNumber = t.id.initCount, max(t.id.maxInitNumber, startCount+1)
		}
		done(err)
	})
}

// isFenced reports whether a successor's initialization has been acknowledged.
func (t *transactionClient) isFenced() bool { return t.initNumber < t.id.maxInitNumber }

// restart aborts any transaction and takes a new epoch. A fenced client ends, and the newest of its ID gets a successor.
func (t *transactionClient) restart() {
	t.initProducer(func(err error) {
		if err == nil {
			t.scheduleTransaction()
			return
		}
		if t.isFinished = true; t.number == t.id.clientCount {
			t.cluster.startTransactionClient(t.id)
		}
	})
}

func (t *transactionClient) scheduleTransaction() {
	c := t.cluster
	c.scheduler.After(drawElement(c.random, 0, 0, c.drawInterval(c.profile.duration/100)), func() {
		var groups []ids.Group
		for range 1 + c.random.IntN(3) {
			if name := c.drawTopicName(); name != "" {
				groups = append(groups, drawElement(c.random, c.catalog.Topics[name].Groups...))
			}
		}
		slices.Sort(groups)
		switch {
		case c.isLoadStopped:
			t.isFinished = true
		case len(groups) == 0:
			c.scheduler.After(retryDelay, t.scheduleTransaction)
		default:
			t.runRandomTransaction(slices.Compact(groups))
		}
	})
}

func (t *transactionClient) runRandomTransaction(groups []ids.Group) {
	c, current := t.cluster, t.beginTransaction()
	isWriting := true
	stopWriting := func() (wasWriting bool) {
		wasWriting, isWriting, current.isWritingOver = isWriting, false, true
		return wasWriting
	}
	end := func(isCommit bool) {
		t.endTransaction(current, isCommit, func(err error) {
			if err == nil {
				t.scheduleTransaction()
			} else {
				t.restart()
			}
		})
	}
	openCount := len(groups)
	finishGroup := func(err error) {
		if openCount--; err != nil && stopWriting() {
			t.restart()
		} else if openCount == 0 && stopWriting() {
			t.finishRandomTransaction(end)
		}
	}
	write := func(err error) {
		for _, group := range groups {
			if err != nil {
				finishGroup(err)
			} else {
				t.produceRandomBatches(current, group, 1+c.random.IntN(2), finishGroup)
			}
		}
		// Clients abort with batches in flight. In version 1, they must then take a new epoch.
		if c.drawChance(0.1) {
			c.scheduler.After(c.drawDuration(c.profile.networkDelay/2, 20*time.Millisecond), func() {
				if wasWriting := stopWriting(); wasWriting && t.isVersion2 {
					end(false)
				} else if wasWriting {
					t.restart()
				}
			})
		}
	}
	if t.isVersion2 {
		write(nil)
	} else {
		t.addGroups(groups, write)
	}
}

// finishRandomTransaction follows the acknowledgement of every batch.
func (t *transactionClient) finishRandomTransaction(end func(isCommit bool)) {
	c := t.cluster
	switch choice := c.random.Float64(); {
	case choice < 0.02: // The client dies, and its successor starts before or after the timeout.
		t.isFinished = true
		c.counts["transaction abandoned"]++
		if t.number == t.id.clientCount {
			c.scheduler.After(c.drawDuration(10*time.Millisecond, 2*t.id.timeout), func() { c.startTransactionClient(t.id) })
		}
	case choice < 0.04: // The client pauses, and a successor may start meanwhile.
		if t.number == t.id.clientCount && c.drawChance(0.7) {
			c.startTransactionClient(t.id)
		}
		c.scheduler.After(c.drawDuration(time.Millisecond, 2*t.id.timeout), func() { end(true) })
	default:
		end(choice < 0.55)
	}
}

func (t *transactionClient) beginTransaction() *transactionModel {
	t.cluster.transactionCount++
	return &transactionModel{client: t, number: t.cluster.transactionCount, producer: t.producer}
}

func (t *transactionClient) addGroups(groups []ids.Group, done func(error)) {
	t.callCoordinator("AddPartitionsToTxn", func(coordinator node.Transactions, producer transactions.Producer, connectionTime time.Duration, done func(error, func())) {
		coordinator.AddGroups(transactions.AddRequest{ID: t.id.name, Producer: producer, Groups: groups, ConnectionTime: connectionTime}, func(err error) { done(err, nil) })
	}, func(err error, _ int) { done(t.checkError("AddPartitionsToTxn", err)) })
}

// checkError fails unless err is nil or an answer that a correct client can get.
func (t *transactionClient) checkError(request string, err error) error {
	if err != nil && !errors.Is(err, replica.ErrFencedEpoch) && !errors.Is(err, node.ErrUnknownGroup) {
		t.cluster.fail(checkTransactions, "%s of %s with producer %v fails: %v", request, t.id.name, t.producer, err)
	}
	return err
}

func (t *transactionClient) produceRandomBatches(current *transactionModel, group ids.Group, count int, done func(error)) {
	t.produceBatch(current, group, t.cluster.drawRecords(), func(err error) {
		if err != nil || count == 1 || current.isWritingOver {
			done(err)
		} else {
			t.produceRandomBatches(current, group, count-1, done)
		}
	})
}

func (t *transactionClient) produceBatch(current *transactionModel, group ids.Group, records []batch.Record, done func(error)) {
	c := t.cluster
	owner := &producer{cluster: c, id: current.producer.ID, kind: transactionalProducer, group: group, epoch: int64(current.producer.Epoch)}
	a := owner.newAppend(records, t.sequences[group])
	a.transaction, t.sequences[group] = current, a.sequence+int64(len(records))
	a.data[22] |= transactionalAttribute
	setProducerFields(a.data, owner.id, a.epoch, a.sequence)
	fingerprints, err := batch.Rules{IsTransactional: true}.Validate(a.data)
	if err != nil {
		panic(err)
	}
	stream := &node.Stream{}
	c.sendTransactionRequest(&transactionRequest{
		name: "append", findTarget: func() *process { return c.findLeader(group) }, giveUp: func() { stream = &node.Stream{} },
		isObsolete: func() bool { return current.isWritingOver || c.catalog.Groups[group] == nil },
		prepareAttempt: func() func(*process, func(error, func())) {
			request := &node.AppendRequest{
				Group: group, Batch: bytes.Clone(a.data), Fingerprint: fingerprints, Stream: stream, Timeout: appendTimeout,
				TransactionalID: t.id.name, JoinsTransaction: t.isVersion2,
			}
			return func(target *process, done func(error, func())) {
				wasFenced := t.isFenced()
				request.Done = func(result node.AppendResult) {
					if result.Err == nil {
						c.scheduler.After(c.profile.networkDelay/2, func() { c.checkTransactionalAcknowledgement(a, result, wasFenced) })
					}
					done(result.Err, nil)
				}
				target.node.Append(request)
			}
		},
		finish: func(err error, _ int) {
			if !current.isWritingOver {
				err = t.checkError("Produce", err)
			}
			done(err)
		},
	})
}

func (t *transactionClient) endTransaction(current *transactionModel, isCommit bool, done func(error)) {
	c, wasFenced := t.cluster, t.isFenced()
	current.isCommitRequested = isCommit
	t.callCoordinator("EndTxn", func(coordinator node.Transactions, producer transactions.Producer, connectionTime time.Duration, done func(error, func())) {
		request := transactions.EndRequest{ID: t.id.name, Producer: producer, IsCommit: isCommit, BumpsEpoch: t.isVersion2, ConnectionTime: connectionTime}
		coordinator.EndTransaction(request, func(next transactions.Producer, err error) {
			done(err, func() {
				if t.isVersion2 {
					t.setProducer(next)
				}
			})
		})
	}, func(err error, attemptCount int) {
		switch err = t.checkError("EndTxn", err); {
		case err == nil && wasFenced:
			c.fail(checkTransactions, "%v has been ended by a client whose successor was initialized before", current)
		case err == nil:
			c.recordOutcome(current, isCommit, "its client's acknowledgement")
		case attemptCount == 1:
			c.counts["transaction fenced"]++
			c.recordOutcome(current, false, "the refusal of its only EndTxn")
		}
		done(err)
	})
}
