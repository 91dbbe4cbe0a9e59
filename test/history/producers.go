package history

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
	"pacelog/internal/retry"
)

const (
	// windowLength is how many of a producer's latest batches a server recognizes.
	windowLength = 5
	// Once in so many times, a batch has several records, or an acknowledged batch is sent again.
	largeBatchPeriod, repeatPeriod = 16, 32
	// A named producer sends once for so many Kafka appends of its partition.
	namedProducerPeriod = 20
	// maxBacklog bounds how much of the rate a producer makes up for after an outage.
	maxBacklog = 2 * time.Second
)

// pacer spreads appends at random over time.
type pacer struct{ nextTime time.Time }

// takeDue reports whether an append is due at rate per second, and if so schedules the next.
func (p *pacer) takeDue(rate float64) bool {
	now := time.Now()
	if rate == 0 || p.nextTime.IsZero() {
		p.nextTime = now.Add(retryDelay)
	} else if now.Sub(p.nextTime) > maxBacklog {
		p.nextTime = now.Add(-maxBacklog)
	}
	if p.nextTime.After(now) {
		return false
	}
	p.nextTime = p.nextTime.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
	return true
}

// createAppend records an append that has had no attempt yet.
func (p *partitionRecorder) createAppend(producer int32) (int32, []batch.Record) {
	records := make([]batch.Record, 1)
	if rand.IntN(largeBatchPeriod) == 0 {
		records = make([]batch.Record, 2+rand.IntN(3))
	}
	p.mutex.Lock()
	id := int32(len(p.history.Appends))
	p.history.Appends = append(p.history.Appends, Append{Producer: producer, RecordCount: uint8(len(records))})
	p.mutex.Unlock()
	for index := range records {
		record := RecordID{id, int32(index)}
		records[index] = batch.Record{Timestamp: time.Now().UnixMilli(), Key: record.buildKey(), Value: record.buildValue(int(p.Partition), p.config.RecordBytes)}
	}
	return id, records
}

// recordAttempt adds an attempt to an append, and returns the outcome of all its attempts.
func (p *partitionRecorder) recordAttempt(id int32, callTime time.Duration, outcome Outcome, offset int64) Outcome {
	returnTime := p.GetElapsed()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sent := &p.history.Appends[id]
	if sent.Outcome == Refused {
		sent.CallTime = callTime
	}
	if outcome == Acknowledged && sent.Outcome == Acknowledged {
		p.history.Retries = append(p.history.Retries, Retry{id, offset})
	} else if outcome == Acknowledged {
		sent.ReturnTime, sent.Offset = returnTime, offset
		p.history.LogEnd = max(p.history.LogEnd, offset+int64(sent.RecordCount))
		p.acknowledgedCount.Add(1)
		p.Recorder.acknowledgedCount.Add(1)
	}
	sent.Outcome = max(sent.Outcome, outcome)
	return sent.Outcome
}

type pendingBatch struct {
	id             int32
	request        kmsg.Request
	isAcknowledged bool
}

// runKafkaProducer pipelines up to windowLength batches, and retries each until it is acknowledged.
func (p *partitionRecorder) runKafkaProducer(lifetime, load context.Context, producer int32) {
	connection := Connection{Timeout: requestTimeout}
	defer connection.Close()
	var producerID int64
	for err := errors.New("no producer ID yet"); err != nil; producerID, err = connection.AllocateProducerID() {
		if !retry.Sleep(load, retryDelay) {
			return
		}
		p.followLeader(&connection)
	}
	drain, cancel := context.WithCancel(lifetime)
	defer cancel()
	context.AfterFunc(load, func() { time.AfterFunc(drainTimeout, cancel) })
	var pending []pendingBatch
	var sequence int32
	var schedule pacer
	for drain.Err() == nil && (load.Err() == nil || len(pending) > 0) {
		rate := p.getRate() / float64(p.config.ProducerCount)
		for len(pending) < windowLength && load.Err() == nil && schedule.takeDue(rate) {
			id, records := p.createAppend(producer)
			pending = append(pending, pendingBatch{id: id, request: p.NewProduceRequest(producerID, sequence, appendTimeout, records...)})
			sequence += int32(len(records))
		}
		if len(pending) == 0 {
			retry.Sleep(load, time.Until(schedule.nextTime))
			continue
		}
		p.followLeader(&connection)
		if !p.sendBatches(&connection, pending) {
			retry.Sleep(drain, retryDelay)
		}
		for len(pending) > 0 && pending[0].isAcknowledged && rand.IntN(repeatPeriod) != 0 {
			pending = pending[1:]
		}
	}
}

// sendBatches makes one attempt for each batch, and reports whether all of them succeeded.
func (p *partitionRecorder) sendBatches(connection *Connection, pending []pendingBatch) bool {
	requests := make([]kmsg.Request, len(pending))
	for index := range pending {
		requests[index] = pending[index].request
	}
	callTime, hasSucceeded := p.GetElapsed(), true
	connectionErr := connection.Send(requests...)
	for index := range pending {
		sent := &pending[index]
		outcome, offset := Unknown, int64(0)
		var response kmsg.Response
		if connectionErr == nil {
			response, connectionErr = connection.Receive(sent.request)
		}
		if connectionErr == nil {
			var err error
			switch offset, err = GetProducedOffset(response); {
			case err == nil:
				outcome = Acknowledged
			case !kerr.IsRetriable(err):
				p.recordFatalError(sent.id, err)
			case !errors.Is(err, kerr.RequestTimedOut):
				outcome = Refused
			}
		}
		sent.isAcknowledged = p.recordAttempt(sent.id, callTime, outcome, offset) == Acknowledged
		hasSucceeded = hasSucceeded && outcome == Acknowledged
	}
	return hasSucceeded
}

// runNamedProducer sends one HTTP append at a time, each attempt to a random node. It abandons an append
// that was certainly refused, so that a refusal which wrote something is noticed.
func (p *partitionRecorder) runNamedProducer(load context.Context, producer int32) {
	var schedule pacer
	for retry.Sleep(load, time.Until(schedule.nextTime)) {
		if !schedule.takeDue(p.getRate() / namedProducerPeriod) {
			continue
		}
		id, records := p.createAppend(producer)
		for isDone := false; !isDone; {
			callTime := p.GetElapsed()
			outcome, offset := p.postBatch(id, records)
			switch p.recordAttempt(id, callTime, outcome, offset) {
			case Refused:
				isDone = true
			case Unknown:
				isDone = !retry.Sleep(load, retryDelay)
			case Acknowledged:
				isDone = rand.IntN(repeatPeriod) != 0
			}
		}
	}
}

type httpRecord struct {
	Offset int64  `json:"offset,omitempty"`
	Key    string `json:"key"`
	Value  string `json:"value"`
}

func (p *partitionRecorder) postBatch(id int32, records []batch.Record) (Outcome, int64) {
	var encoded []httpRecord
	for _, record := range records {
		encoded = append(encoded, httpRecord{Key: string(record.Key), Value: string(record.Value)})
	}
	body, _ := json.Marshal(map[string]any{"records": encoded}) // plain data
	url := fmt.Sprintf("http://%s/v1/topics/%s/batches?partition=%d&producer=history&sequence=%d&timeout_ms=%d",
		p.chooseServer().HTTPAddress, p.Topic, p.Partition, id, appendTimeout.Milliseconds())
	response, err := p.httpClient.Post(url, "application/json", bytes.NewReader(body))
	if err != nil {
		return Unknown, 0
	}
	defer response.Body.Close()
	var answer struct {
		Offset                 int64
		Code, Message, Outcome string
	}
	switch err := json.NewDecoder(response.Body).Decode(&answer); {
	case err != nil:
		return Unknown, 0
	case response.StatusCode == http.StatusOK:
		return Acknowledged, answer.Offset
	case response.StatusCode != http.StatusServiceUnavailable && response.StatusCode != http.StatusTooManyRequests:
		p.recordFatalError(id, answer.Code+": "+answer.Message)
	}
	if answer.Outcome == "unwritten" {
		return Refused, 0
	}
	return Unknown, 0
}
