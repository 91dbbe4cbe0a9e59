package history

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/retry"
)

const (
	// appendTimeout is what requests ask of the server. Clients wait for requestTimeout.
	appendTimeout  = 1500 * time.Millisecond
	requestTimeout = 2 * time.Second
	retryDelay     = 20 * time.Millisecond
	metadataPeriod = 100 * time.Millisecond
	// drainTimeout is how long producers go on retrying after the end of the load.
	drainTimeout = 15 * time.Second
)

// Server is one node's plaintext listeners.
type Server struct {
	ID                        ids.Node
	KafkaAddress, HTTPAddress string
}

// Config describes a recording. The topic must be empty, and have no other producers.
type Config struct {
	Servers                   []Server
	Topic                     string
	PartitionCount            int
	IsCompacted, HasRetention bool
	// RetentionBytes is the topic's retention.bytes, or 0 if records may also be deleted for their age.
	RetentionBytes int64
	// Rate is the Kafka appends per second over all partitions. Named HTTP producers add up to a twentieth.
	Rate int
	// FullRateCount, unless 0, is the acknowledged appends from which a partition gets its share of at most minRate.
	FullRateCount int64
	// ProducerCount is the Kafka producers per partition; the default is 2.
	ProducerCount int
	// RecordBytes is about the size of a value; the default is 1,000.
	RecordBytes int
}

// NewConfig returns the Config, without Servers, for a topic whose records do not reach retention.ms unless
// it is set.
func NewConfig(topic api.CreateTopicRequest, rate int) Config {
	var retentionBytes int64
	if topic.Config["retention.ms"] == "" {
		retentionBytes, _ = strconv.ParseInt(topic.Config["retention.bytes"], 10, 64) // 0 if it is not set
	}
	return Config{
		RetentionBytes: retentionBytes,
		Topic:          topic.Name, PartitionCount: topic.GroupCount, Rate: rate,
		IsCompacted:  strings.Contains(topic.Config[controller.CleanupPolicySetting], "compact"),
		HasRetention: topic.Config["retention.bytes"] != "" || topic.Config["retention.ms"] != "",
	}
}

// Recorder runs producers and readers, and records their operations.
type Recorder struct {
	config     Config
	startTime  time.Time
	partitions []*partitionRecorder
	httpClient *http.Client

	rate              atomic.Int64
	fullRateCount     atomic.Int64
	acknowledgedCount atomic.Int64
	stopLoad          context.CancelFunc
	stopAll           context.CancelFunc
	load, discovery   sync.WaitGroup
}

// partitionRecorder is a partition's history and what its clients share.
type partitionRecorder struct {
	*Recorder
	TopicPartition
	route             atomic.Pointer[route]
	acknowledgedCount atomic.Int64

	mutex   sync.Mutex
	history Partition // the bounds are the highest seen so far
}

// route is the newest metadata of a partition.
type route struct {
	leader   Server
	epoch    int32
	replicas []int32
}

// Start starts the clients. The caller ends them with Finish or Close.
func Start(config Config) *Recorder {
	config.ProducerCount, config.RecordBytes = cmp.Or(config.ProducerCount, 2), cmp.Or(config.RecordBytes, 1000)
	r := &Recorder{config: config, startTime: time.Now()}
	r.httpClient = &http.Client{Timeout: requestTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: config.PartitionCount + 1}}
	r.SetRate(config.Rate)
	r.SetFullRateCount(config.FullRateCount)
	var lifetime, load context.Context
	lifetime, r.stopAll = context.WithCancel(context.Background())
	load, r.stopLoad = context.WithCancel(lifetime)
	for index := range config.PartitionCount {
		p := &partitionRecorder{Recorder: r, TopicPartition: TopicPartition{config.Topic, int32(index)}}
		p.route.Store(&route{leader: config.Servers[0]})
		r.partitions = append(r.partitions, p)
	}
	for _, p := range r.partitions {
		for producer := range int32(config.ProducerCount) {
			r.load.Go(func() { p.runKafkaProducer(lifetime, load, producer) })
		}
		r.load.Go(func() { p.runNamedProducer(load, int32(config.ProducerCount)) })
		r.load.Go(func() { p.runTailReader(load) })
	}
	for _, server := range config.Servers {
		r.discovery.Go(func() { r.pollMetadata(lifetime, server) })
		r.load.Go(func() { r.runKafkaProbe(load, server) })
		r.load.Go(func() { r.runHTTPProbe(load, server) })
	}
	return r
}

// SetRate replaces Config.Rate.
func (r *Recorder) SetRate(rate int) { r.rate.Store(int64(rate)) }

// SetFullRateCount replaces Config.FullRateCount.
func (r *Recorder) SetFullRateCount(count int64) { r.fullRateCount.Store(count) }

// minRate is in appends per second over all partitions; see Config.FullRateCount.
const minRate = 10

// getRate returns the partition's share of the Kafka appends per second.
func (p *partitionRecorder) getRate() float64 {
	rate := p.rate.Load()
	if limit := p.fullRateCount.Load(); limit > 0 && p.acknowledgedCount.Load() >= limit {
		rate = min(rate, minRate)
	}
	return float64(rate) / float64(len(p.partitions))
}

// GetElapsed returns the time on the history's clock.
func (r *Recorder) GetElapsed() time.Duration { return time.Since(r.startTime) }

// GetAcknowledgedCount returns the appends that have been acknowledged so far.
func (r *Recorder) GetAcknowledgedCount() int64 { return r.acknowledgedCount.Load() }

// GetAcknowledgedCounts returns that count for each partition.
func (r *Recorder) GetAcknowledgedCounts() []int64 {
	counts := make([]int64, len(r.partitions))
	for index, p := range r.partitions {
		counts[index] = p.acknowledgedCount.Load()
	}
	return counts
}

// Close ends all clients.
func (r *Recorder) Close() {
	r.stopAll()
	r.load.Wait()
	r.discovery.Wait()
	r.httpClient.CloseIdleConnections()
}

// Finish ends the load, reads the whole log from every replica, and returns the history. It waits for
// replicas that are down or behind until ctx ends.
func (r *Recorder) Finish(ctx context.Context) (*History, error) {
	defer r.Close()
	r.stopLoad()
	r.load.Wait()
	history := &History{IsCompacted: r.config.IsCompacted, HasRetention: r.config.HasRetention}
	history.MinRetainedRecordCount = r.config.RetentionBytes / int64(r.config.RecordBytes+maxRecordOverheadBytes)
	return history, r.readFinalLogs(ctx, history)
}

func (r *Recorder) findServer(id int32) (Server, bool) {
	index := slices.IndexFunc(r.config.Servers, func(server Server) bool { return int32(server.ID) == id })
	return r.config.Servers[max(index, 0)], index >= 0
}

func (r *Recorder) chooseServer() Server { return r.config.Servers[rand.IntN(len(r.config.Servers))] }

func (r *Recorder) choosePartition() *partitionRecorder {
	return r.partitions[rand.IntN(len(r.partitions))]
}

func (r *Recorder) pollMetadata(ctx context.Context, server Server) {
	connection := Connection{Address: server.KafkaAddress, Timeout: requestTimeout}
	defer connection.Close()
	request := &kmsg.MetadataRequest{Version: 8, Topics: []kmsg.MetadataRequestTopic{{Topic: &r.config.Topic}}}
	for delay := time.Duration(0); retry.Sleep(ctx, delay); delay = metadataPeriod {
		response, err := connection.Call(request)
		if err != nil {
			continue
		}
		for _, described := range response.(*kmsg.MetadataResponse).Topics[0].Partitions {
			if leader, ok := r.findServer(described.Leader); ok && int(described.Partition) < len(r.partitions) {
				p := r.partitions[described.Partition]
				if old := p.route.Load(); described.LeaderEpoch >= old.epoch {
					p.route.CompareAndSwap(old, &route{leader, described.LeaderEpoch, described.Replicas})
				}
			}
		}
	}
}

// followLeader points connection at the partition's leader.
func (p *partitionRecorder) followLeader(connection *Connection) Server {
	leader := p.route.Load().leader
	if connection.Address != leader.KafkaAddress {
		connection.Close()
		connection.Address = leader.KafkaAddress
	}
	return leader
}

func (p *partitionRecorder) recordFatalError(id int32, err any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.history.FatalErrors = append(p.history.FatalErrors, fmt.Sprintf("append %d at %v: %v", id, p.GetElapsed(), err))
}
