package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"
)

const (
	requestTimeout    = 3 * time.Second
	leaderChangesPath = "/v1/admin/cluster/leader-changes"
)

// httpSession holds one user's connections.
type httpSession struct {
	http.Client
	urlPrefix string // The scheme and the login.
}

// newHTTPSession picks HTTP/1.1 or HTTP/2 at random if the cluster uses TLS.
func (c *cluster) newHTTPSession(user login) *httpSession {
	session := &httpSession{urlPrefix: "http://"}
	session.Transport = &http.Transport{MaxIdleConnsPerHost: 64, TLSClientConfig: c.tlsConfig.Clone(), ForceAttemptHTTP2: rand.N(2) == 0}
	if c.usesTLS {
		session.urlPrefix = "https://"
		if user.name != "" {
			session.urlPrefix += user.name + ":" + user.password + "@"
		}
	}
	return session
}

// withSession returns a target for HTTP requests to n as another user.
func (n *node) withSession(session *httpSession) *node {
	return &node{id: n.id, host: n.host, session: session}
}

type jsonHeader struct {
	Key   string `json:"key"`
	Value string `json:"value"`
}

type jsonRecord struct {
	Offset  int64        `json:"offset,omitempty"`
	Key     string       `json:"key"`
	Value   *string      `json:"value"`
	Headers []jsonHeader `json:"headers"`
}

func (r jsonRecord) toRecord() Record {
	id := r.Key
	if len(r.Headers) == 1 {
		id = r.Headers[0].Value
	}
	return parseRecord(r.Offset, id, r.Key, r.Value)
}

// httpResponse has the fields of every response that the audit reads. Status 0 is a transport error.
type httpResponse struct {
	status           int
	Code, Outcome    string
	Offset, Sequence int64
	Partition        int32
	Node             int
	Term             int64
	Records          []jsonRecord
	Record           *jsonRecord
	Changes          []LeaderChange
	IsDuplicate      bool  `json:"is_duplicate"`
	IsLeader         bool  `json:"is_leader"`
	NextOffset       int64 `json:"next_offset"`
	AppliedIndex     int64 `json:"applied_index"`
	LogStart         int64 `json:"log_start"`
	LogEnd           int64 `json:"log_end"`
	CompactionPoint  int64 `json:"compaction_point"`
	StableEnd        int64 `json:"stable_end"`
}

func openRequest(ctx context.Context, n *node, path string, body []byte, header http.Header) (*http.Response, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, n.session.urlPrefix+n.getAddress(httpPort)+path, bytes.NewReader(body))
	mustSucceed(err)
	request.Header = header
	request.GetBody = nil // The transport must not repeat an append by itself.
	return n.session.Do(request)
}

func fetchBody(n *node, path string, body []byte, timeout time.Duration) (status int, content []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	response, err := openRequest(ctx, n, path, body, http.Header{"Content-Type": {"application/json"}})
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if content, err = io.ReadAll(response.Body); err != nil {
		return 0, nil
	}
	return response.StatusCode, content
}

func sendRequest(n *node, path string, body []byte, timeout time.Duration) (response httpResponse) {
	status, content := fetchBody(n, path, body, timeout)
	if json.Unmarshal(content, &response) == nil {
		response.status = status
	}
	return response
}

// postBatch sends one request to a random node. One in 20 is abandoned early, so its outcome is unknown.
func (w *workload) postBatch(topic string, batch []Record, query string) httpResponse {
	var records []jsonRecord
	for _, record := range batch {
		encoded := jsonRecord{Key: record.Key, Headers: []jsonHeader{{"id", record.ID}}}
		if !record.IsTombstone {
			encoded.Value = new(buildValue(record.ID))
		}
		records = append(records, encoded)
	}
	body, err := json.Marshal(map[string]any{"records": records})
	mustSucceed(err)
	timeout := requestTimeout
	if rand.N(20) == 0 {
		timeout = rand.N(5 * time.Millisecond)
	}
	return sendRequest(w.pickServer(), fmt.Sprintf("/v1/topics/%s/batches?timeout_ms=%d%s", topic, 1+rand.N(2000), query), body, timeout)
}

func (w *workload) postUntilFinal(topic string, batch []Record, query string) (response httpResponse) {
	for response.status != http.StatusOK && response.status != http.StatusConflict && sleepUnlessDone(w.readContext, 20*time.Millisecond) {
		response = w.postBatch(topic, batch, query)
	}
	return response
}

// sendAppend sends and records one attempt.
func (w *workload) sendAppend(attempt Append, query string) httpResponse {
	start := w.history.getTime()
	response := w.postBatch(attempt.Topic, attempt.Records, fmt.Sprintf("&partition=%d%s", attempt.Partition, query))
	attempt.Interval, attempt.Outcome, attempt.Offset = w.history.endInterval(start), outcomeUnknown, -1
	if response.status == http.StatusOK {
		attempt.Outcome, attempt.Offset = outcomeAcknowledged, response.Offset
	} else if response.Outcome == outcomeUnwritten {
		attempt.Outcome = outcomeUnwritten
	}
	w.addAppend(attempt)
	return response
}

// retryAppend repeats an append until the response is final.
func (w *workload) retryAppend(attempt Append, epoch, sequence int64) (response httpResponse, isFinal bool) {
	for w.readContext.Err() == nil {
		response = w.sendAppend(attempt, fmt.Sprintf("&producer=%s&epoch=%d&sequence=%d", attempt.Client, epoch, sequence))
		if response.status == http.StatusOK || response.status == http.StatusConflict {
			return response, true
		}
		time.Sleep(30 * time.Millisecond)
	}
	return response, false
}

func buildBatch(client string, nextIndex *int64) (records []Record) {
	for range 1 + rand.N(8) {
		records = append(records, buildRecord(client, *nextIndex))
		*nextIndex++
	}
	return records
}

// runAnonymousProducer sends each append once, without a producer ID.
func (w *workload) runAnonymousProducer(client string, group Group) {
	for index := int64(0); sleepUnlessDone(w.writeContext, 60*time.Millisecond); {
		w.sendAppend(Append{Group: group, Client: client, Records: buildBatch(client, &index)}, "")
	}
}

// runNamedProducer appends with retries, and exercises each row of the retry table in docs/http-api.md.
func (w *workload) runNamedProducer(client string, group Group) {
	var index, refusedIndex, epoch, sequence int64
	for count := int64(0); sleepUnlessDone(w.writeContext, 50*time.Millisecond); count++ {
		if sequence += 1 + rand.N[int64](2); rand.N(300) == 0 {
			epoch, sequence = epoch+1, 1
		}
		attempt := Append{Group: group, Client: client, IsOrdered: true, Sequence: count, Records: buildBatch(client, &index)}
		stored, isFinal := w.retryAppend(attempt, epoch, sequence)
		if !isFinal {
			return
		}
		w.history.addAssertion(promiseNamedProducer, client+" new sequence", "", stored.Code)
		requireRefusal := func(code string, epoch, sequence int64) {
			other := Append{Group: group, Client: client, Records: buildBatch(client+"-refused", &refusedIndex)}
			if response, isFinal := w.retryAppend(other, epoch, sequence); isFinal {
				w.history.addAssertion(promiseNamedProducer, client+" refusal", code, response.Code)
			}
		}
		switch choice := rand.N(25); {
		case choice < 2:
			if response, isFinal := w.retryAppend(attempt, epoch, sequence); isFinal {
				w.history.addAssertion(promiseNamedProducer, client+" retry", []any{true, stored.Offset}, []any{response.IsDuplicate, response.Offset})
			}
		case choice == 2:
			requireRefusal("sequence_conflict", epoch, sequence)
		case choice == 3:
			requireRefusal("sequence_too_old", epoch, 0)
		case choice == 4 && epoch > 0:
			requireRefusal("fenced_epoch", epoch-1, 1<<40)
		case choice == 5:
			response := sendRequest(w.pickServer(), fmt.Sprintf("/v1/topics/%s/producers/%s?partition=%d", group.Topic, client, group.Partition), nil, requestTimeout)
			if response.status == http.StatusOK || response.Code == "unknown_producer" {
				w.history.addAssertion(promiseNamedProducer, client+" state", []int64{sequence, stored.Offset}, []int64{response.Sequence, response.Offset})
			}
		}
	}
}

// runKeyedProducer appends by key, and repeats each append after a delay as if the response had been lost.
// Only a response names the partition, so the attempts up to the first response are recorded as one.
func (w *workload) runKeyedProducer(client, topic string) {
	for sequence := int64(1); w.writeContext.Err() == nil; sequence++ {
		records := []Record{{ID: fmt.Sprintf("%s/%d", client, sequence), Key: client}}
		repeatUntilFinal := func() httpResponse {
			response := w.postUntilFinal(topic, records, fmt.Sprintf("&key=%s&producer=%[1]s&sequence=%d", client, sequence))
			w.history.addAssertion(promiseNamedProducer, records[0].ID+" by key "+response.Code, http.StatusOK, response.status)
			return response
		}
		start := w.history.getTime()
		stored := repeatUntilFinal()
		if stored.status != http.StatusOK {
			return
		}
		w.addAppend(Append{Group: Group{Topic: topic, Partition: stored.Partition}, Interval: w.history.endInterval(start), Client: client,
			IsOrdered: true, Sequence: sequence, Records: records, Outcome: outcomeAcknowledged, Offset: stored.Offset})
		sleepRandomly(500 * time.Millisecond)
		repeated := repeatUntilFinal()
		w.history.addAssertion(promiseAtMostOnce, records[0].ID+" repeated by key: duplicate, partition and offset",
			[]any{true, stored.Partition, stored.Offset}, []any{repeated.IsDuplicate, repeated.Partition, repeated.Offset})
		state := sendRequest(w.pickServer(), fmt.Sprintf("/v1/topics/%s/producers/%s?key=%[2]s", topic, client), nil, requestTimeout)
		if state.status == http.StatusOK || state.Code == "unknown_producer" {
			w.history.addAssertion(promiseNamedProducer, client+" state by key", []int64{sequence, stored.Offset}, []int64{state.Sequence, state.Offset})
		}
	}
}

// readPage records and returns the page at read.From, where -1 is the log start.
func (w *workload) readPage(n *node, read Read, query string) (Read, bool) {
	offset := "start"
	if read.From >= 0 {
		offset = fmt.Sprint(read.From)
	}
	if !read.IsLinearizable {
		query += "&consistency=local"
	}
	if read.MinLogEnd > 0 {
		query += fmt.Sprintf("&min_offset=%d", read.MinLogEnd-1)
	}
	start := w.history.getTime()
	response := sendRequest(n, fmt.Sprintf("/v1/topics/%s/partitions/%d/records?timeout_ms=1000&offset=%s%s",
		read.Topic, read.Partition, offset, query), nil, requestTimeout)
	read.Interval = w.history.endInterval(start)
	if response.Code == "offset_out_of_range" && read.IsLinearizable && !getTopic(read.Topic).isTruncated {
		read.IsOutOfRange = true
		addEvent(w.history, &w.history.Reads, read)
	}
	if response.status != http.StatusOK {
		return read, false
	}
	if read.From < 0 {
		read.From = response.LogStart
	}
	read.Next, read.LogStart, read.LogEnd, read.CompactionPoint = response.NextOffset, response.LogStart, response.LogEnd, response.CompactionPoint
	read.Node, read.Term, read.IsLeader, read.AppliedIndex = response.Node, response.Term, response.IsLeader, response.AppliedIndex
	for _, record := range response.Records {
		read.Records = append(read.Records, record.toRecord())
	}
	addEvent(w.history, &w.history.Reads, read)
	return read, true
}

// readLabels returns the leader's labels of a topic's first group.
func (c *cluster) readLabels(topic string) (response httpResponse) {
	waitUntil(recoveryTimeout, func() bool {
		response = sendRequest(c.pickNode(), "/v1/topics/"+topic+"/partitions/0/records?offset=end&timeout_ms=500", nil, time.Second)
		return response.status == http.StatusOK
	})
	c.history.addAssertion(promiseRecovery, "status of a read of "+topic, http.StatusOK, response.status)
	return response
}

// runPageReader reads recent and old ranges of all groups from one node, with each consistency.
func (w *workload) runPageReader(n *node, isLinearizable bool) {
	for sleepUnlessDone(w.writeContext, 25*time.Millisecond) {
		group, end := w.pickGroup()
		read := Read{Group: group, Client: "http-page", IsLinearizable: isLinearizable, From: pickOffset(end)}
		if !isLinearizable && rand.N(4) == 0 {
			read.MinLogEnd = end
		}
		w.readPage(n, read, "&limit=30")
	}
}

// scanReplica reads all that one node holds of a group.
func (w *workload) scanReplica(n *node, group Group) {
	from, end := int64(-1), w.getAcknowledgedEnd(group)
	isComplete := waitUntil(recoveryTimeout/2, func() bool {
		for {
			page, isRead := w.readPage(n, Read{Group: group, Client: "scan", IsFinal: true, From: from, MinLogEnd: end}, "")
			if !isRead && getTopic(group.Topic).isTruncated {
				from = -1
			}
			if !isRead || page.Next == from {
				return false
			}
			if from = page.Next; from >= page.LogEnd {
				return page.Node == n.id
			}
		}
	})
	w.history.addAssertion(promiseRecovery, fmt.Sprintf("scan of %v on node %d is complete", group, n.id), true, isComplete)
}

// runTail follows a group as server-sent events, and resumes on a random node every few seconds.
func (w *workload) runTail(group Group, consistency string) {
	for next := int64(0); sleepUnlessDone(w.writeContext, 50*time.Millisecond); {
		ctx, cancel := context.WithTimeout(w.writeContext, rand.N(6*time.Second))
		response, err := openRequest(ctx, w.pickServer(), fmt.Sprintf("/v1/topics/%s/partitions/%d/tail?consistency=%s", group.Topic, group.Partition, consistency),
			nil, http.Header{"Last-Event-Id": {fmt.Sprint(next - 1)}})
		if err == nil {
			read := Read{Group: group, Client: "tail-" + consistency, From: next, LogEnd: -1, CompactionPoint: -1}
			start := w.history.getTime()
			for scanner := bufio.NewScanner(response.Body); scanner.Scan(); {
				var record jsonRecord
				data, isData := strings.CutPrefix(scanner.Text(), "data: ")
				if isData && json.Unmarshal([]byte(data), &record) == nil && record.Key != "" {
					read.Records = append(read.Records, record.toRecord())
					next = record.Offset + 1
				}
			}
			read.Interval, read.Next = w.history.endInterval(start), next
			addEvent(w.history, &w.history.Reads, read)
			response.Body.Close()
		}
		cancel()
	}
}
