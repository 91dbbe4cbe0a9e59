package httpdriver

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"

	"pacelog/internal/loadgen"
	"pacelog/internal/retry"
)

// maxMergedBytes ends a batch of waiting appends.
const maxMergedBytes = 256 << 10

// stream is one named producer on one partition. It has one request in flight, because a later sequence
// that overtakes an earlier one makes that too old. Appends that wait meanwhile share the next request.
type stream struct {
	driver      *Driver
	client      *http.Client
	producer    string
	sequence    int64
	serverIndex int

	wakeup  chan struct{}
	mutex   sync.Mutex
	waiting []*loadgen.Append
}

func (s *stream) enqueue(request *loadgen.Append) {
	s.mutex.Lock()
	s.waiting = append(s.waiting, request)
	s.mutex.Unlock()
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

func (s *stream) run() {
	defer s.client.CloseIdleConnections()
	for s.driver.lifetime.Err() == nil {
		if appends := s.takeAppends(); len(appends) > 0 {
			s.sendAppends(appends)
			continue
		}
		select {
		case <-s.wakeup:
		case <-s.driver.lifetime.Done():
		}
	}
}

func (s *stream) takeAppends() []*loadgen.Append {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count, byteCount := 0, 0
	for _, request := range s.waiting {
		if byteCount += len(request.Records) * len(request.Records[0].Value); count > 0 && byteCount > maxMergedBytes {
			break
		}
		count++
	}
	appends := s.waiting[:count:count]
	s.waiting = s.waiting[count:]
	return appends
}

// encodeAppends copies the records, because a failed request's body may still be read after it returns.
func (s *stream) encodeAppends(appends []*loadgen.Append) (path string, body []byte) {
	query := fmt.Sprintf("?partition=%d&producer=%s&sequence=%d", appends[0].Group, s.producer, s.sequence)
	if record := appends[0].Records[0]; len(appends) == 1 && len(appends[0].Records) == 1 {
		return "/records" + query + "&key=" + url.QueryEscape(string(record.Key)), append(body, record.Value...)
	}
	body = append(body, `{"records":[`...)
	for _, request := range appends {
		for _, record := range request.Records {
			body = base64.StdEncoding.AppendEncode(append(body, `{"key_base64":"`...), record.Key)
			body = base64.StdEncoding.AppendEncode(append(body, `","value_base64":"`...), record.Value)
			body = append(body, `"},`...)
		}
	}
	return "/batches" + query, append(body[:len(body)-1], "]}"...)
}

func (s *stream) sendAppends(appends []*loadgen.Append) {
	s.sequence++
	path, body := s.encodeAppends(appends)
	for _, merged := range appends[1:] {
		merged.CountMerge()
	}
	outcome := loadgen.Refused
	for time.Now().Before(appends[len(appends)-1].Deadline) {
		var result struct {
			Offset int64 `json:"offset"`
		}
		err := s.driver.call(s.driver.lifetime, s.client, http.MethodPost, s.serverIndex, path, body, &result)
		if err == nil {
			for _, request := range appends {
				baseOffset := result.Offset
				result.Offset += int64(len(request.Records))
				request.Acknowledge(baseOffset)
			}
			return
		}
		refusal, isAnswered := errors.AsType[*responseError](err)
		if !isAnswered {
			refusal = &responseError{status: http.StatusServiceUnavailable, Code: "connection"}
			s.serverIndex++
		}
		if refusal.Outcome != "unwritten" {
			outcome = loadgen.Uncertain
		}
		for _, request := range appends {
			request.CountRetry(refusal.Code, refusal.status == http.StatusTooManyRequests)
		}
		if !refusal.isRetriable() || !retry.Sleep(s.driver.lifetime, retryBackoff) {
			break
		}
	}
	for _, request := range appends {
		request.Fail(outcome)
	}
}
