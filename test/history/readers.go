package history

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/sync/errgroup"

	"pacelog/internal/ids"
	"pacelog/internal/retry"
)

const (
	tailPeriod, probePeriod = 40 * time.Millisecond, 15 * time.Millisecond
	scanBytes, probeBytes   = 1 << 20, 16 << 10
	finalReaderCount        = 8
	// finalRequestTimeout allows for cold reads from a slow disk.
	finalRequestTimeout = 30 * time.Second
)

func (p *partitionRecorder) recordRead(read Read) {
	read.ReturnTime = p.GetElapsed()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	h := &p.history
	h.Reads = append(h.Reads, read)
	h.LogStart, h.LogEnd, h.CompactionPoint = max(h.LogStart, read.LogStart), max(h.LogEnd, read.LogEnd), max(h.CompactionPoint, read.CompactionPoint)
}

func (p *partitionRecorder) getBounds() (logStart, logEnd int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.history.LogStart, p.history.LogEnd
}

// chooseOffset returns a recent offset or any retained one.
func (p *partitionRecorder) chooseOffset() int64 {
	logStart, logEnd := p.getBounds()
	if rand.IntN(2) == 0 {
		logStart = max(logStart, logEnd-10)
	}
	return logStart + rand.Int64N(max(logEnd-logStart, 0)+1)
}

// fetch records one Kafka fetch.
func (p *partitionRecorder) fetch(connection *Connection, node ids.Node, offset int64, maxBytes int32, allowsFollower bool) (Page, error) {
	read := Read{CallTime: p.GetElapsed(), Node: node, StartOffset: offset, IsLinearizable: !allowsFollower}
	page, err := connection.Fetch(p.TopicPartition, offset, maxBytes, allowsFollower)
	switch {
	case errors.Is(err, kerr.OffsetOutOfRange):
		read.IsOutOfRange = true
		p.recordRead(read)
		_, _ = p.readPage(p.chooseServer(), "start", true) // raises the known log start, or the next attempt does
	case err == nil || errors.Is(err, errDamagedBatch):
		read.NextOffset, read.LogEnd, read.Records = page.NextOffset, page.LogEnd, make([]Record, len(page.Records))
		for index, record := range page.Records {
			read.Records[index] = Record{record.Offset, identifyRecord(record.Key, record.Value, int(p.Partition), p.config.RecordBytes)}
		}
		if err != nil {
			read.Records = append(read.Records, Record{page.NextOffset, foreignRecord})
		}
		read.LogStart, read.HasLogStart = page.LogStart, true
		p.recordRead(read)
	}
	return page, err
}

func (p *partitionRecorder) runTailReader(load context.Context) {
	connection := Connection{Timeout: requestTimeout}
	defer connection.Close()
	for offset, delay := int64(0), tailPeriod; retry.Sleep(load, delay); {
		logStart, _ := p.getBounds()
		leader := p.followLeader(&connection)
		page, err := p.fetch(&connection, leader.ID, max(offset, logStart), scanBytes, false)
		if delay = tailPeriod; err == nil {
			if offset = page.NextOffset; offset < page.LogEnd {
				delay = 0
			}
		}
	}
}

// runKafkaProbe asks one node about every partition, whether or not it leads, to find a stale leader.
func (r *Recorder) runKafkaProbe(load context.Context, server Server) {
	connection := Connection{Address: server.KafkaAddress, Timeout: requestTimeout}
	defer connection.Close()
	for retry.Sleep(load, probePeriod) {
		p := r.choosePartition()
		if kind := rand.IntN(3); kind > 0 {
			_, _ = p.fetch(&connection, server.ID, p.chooseOffset(), probeBytes, kind == 1) // a refusal says nothing
			continue
		}
		read := Read{CallTime: r.GetElapsed(), Node: server.ID, IsLinearizable: true}
		if response, err := connection.Call(p.NewLatestOffsetRequest()); err == nil {
			if read.LogEnd, err = GetLatestOffset(response); err == nil {
				p.recordRead(read)
			}
		}
	}
}

func (r *Recorder) runHTTPProbe(load context.Context, server Server) {
	for retry.Sleep(load, 2*probePeriod) {
		p := r.choosePartition()
		_, _ = p.readPage(server, p.chooseOffset(), rand.IntN(3) == 0) // a refusal says nothing
	}
}

type httpPage struct {
	Records         []httpRecord
	Node            ids.Node
	NextOffset      int64  `json:"next_offset"`
	AppliedIndex    uint64 `json:"applied_index"`
	LogStart        int64  `json:"log_start"`
	LogEnd          int64  `json:"log_end"`
	CompactionPoint int64  `json:"compaction_point"`
	Message         string
}

// readPage records one HTTP read from offset, which is an int64 or a name. For a name, only the label counts.
func (p *partitionRecorder) readPage(server Server, offset any, isLinearizable bool) (page httpPage, err error) {
	url := fmt.Sprintf("http://%s/v1/topics/%s/partitions/%d/records?offset=%v&max_bytes=%d&timeout_ms=%d",
		server.HTTPAddress, p.Topic, p.Partition, offset, probeBytes, appendTimeout.Milliseconds())
	if !isLinearizable {
		url += "&consistency=local"
	}
	read := Read{CallTime: p.GetElapsed(), Node: server.ID, IsLinearizable: isLinearizable}
	response, err := p.httpClient.Get(url)
	if err != nil {
		return page, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&page); err != nil {
		return page, err
	}
	startOffset, isNumber := offset.(int64)
	if read.StartOffset = startOffset; response.StatusCode != http.StatusOK {
		if read.IsOutOfRange = response.StatusCode == http.StatusRequestedRangeNotSatisfiable; read.IsOutOfRange && isNumber {
			p.recordRead(read)
		}
		return page, errors.New(page.Message)
	}
	if read.Node, read.LogEnd, read.AppliedIndex = page.Node, page.LogEnd, page.AppliedIndex; isNumber {
		read.NextOffset = page.NextOffset
		for _, record := range page.Records {
			read.Records = append(read.Records, Record{record.Offset, identifyRecord([]byte(record.Key), []byte(record.Value), int(p.Partition), p.config.RecordBytes)})
		}
	}
	read.IsLabelled, read.CompactionPoint = true, page.CompactionPoint
	read.LogStart, read.HasLogStart = page.LogStart, true
	p.recordRead(read)
	return page, nil
}

func (r *Recorder) readFinalLogs(ctx context.Context, history *History) error {
	var readers errgroup.Group
	readers.SetLimit(finalReaderCount)
	for _, p := range r.partitions {
		history.Partitions = append(history.Partitions, &p.history)
		readers.Go(func() error {
			if err := p.readFinalLog(ctx); err != nil {
				return fmt.Errorf("final read of partition %d: %w", p.Partition, err)
			}
			return nil
		})
	}
	return readers.Wait()
}

// readFinalLog reads every replica up to the leader's log end, and then takes the leader's bounds as final.
func (p *partitionRecorder) readFinalLog(ctx context.Context) error {
	var label httpPage
	readLabel := func() (err error) {
		label, err = p.readPage(p.chooseServer(), "end", true)
		return err
	}
	if err := readRetries.Run(ctx, readLabel); err != nil {
		return err
	}
	for _, server := range p.config.Servers {
		if err := p.scanReplica(ctx, server, label.LogEnd); err != nil {
			return fmt.Errorf("node %d: %w", server.ID, err)
		}
	}
	if err := readRetries.Run(ctx, readLabel); err != nil {
		return err
	}
	p.history.LogStart, p.history.LogEnd, p.history.CompactionPoint = label.LogStart, label.LogEnd, label.CompactionPoint
	return nil
}

func (p *partitionRecorder) scanReplica(ctx context.Context, server Server, endOffset int64) error {
	connection := Connection{Address: server.KafkaAddress, Timeout: finalRequestTimeout}
	defer connection.Close()
	var offset int64
	return readRetries.Run(ctx, func() error {
		for offset < endOffset {
			if replicas := p.route.Load().replicas; replicas != nil && !slices.Contains(replicas, int32(server.ID)) {
				break
			}
			logStart, _ := p.getBounds()
			page, err := p.fetch(&connection, server.ID, max(offset, logStart), scanBytes, true)
			if err != nil {
				_, _ = p.readPage(server, "end", true) // a follower does not say that its log start has moved
				return err
			}
			if page.NextOffset == offset {
				return fmt.Errorf("the replica ends at offset %d, and the leader at %d", offset, endOffset)
			}
			offset = page.NextOffset
		}
		return nil
	})
}

var readRetries = retry.Policy{Interval: retryDelay, Timeout: retry.NoTimeout}
