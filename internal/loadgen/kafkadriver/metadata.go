package kafkadriver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/retry"
)

const (
	noNode int32 = -1
	// refreshInterval is the least time between Metadata requests while something fails or stalls.
	refreshInterval = 20 * time.Millisecond
	idleInterval    = 5 * time.Second
	// missingTopicTimeout lets the creation of a topic reach the seed.
	missingTopicTimeout = 3 * time.Second
)

type leader struct{ node, epoch int32 }

type partition struct {
	index  int32
	leader atomic.Pointer[leader]
}

func (p *partition) getLeader() leader { return *p.leader.Load() }

// setLeader ignores information that is older than what is known.
func (p *partition) setLeader(node, epoch int32) {
	for {
		known := p.leader.Load()
		if node < 0 || epoch < known.epoch || *known == (leader{node, epoch}) || p.leader.CompareAndSwap(known, &leader{node, epoch}) {
			return
		}
	}
}

func (d *Driver) setAddress(node int32, host string, port int32) {
	d.brokerMutex.Lock()
	defer d.brokerMutex.Unlock()
	d.addresses[node] = net.JoinHostPort(host, strconv.Itoa(int(port)))
}

func (d *Driver) getNodes() []int32 {
	d.brokerMutex.Lock()
	defer d.brokerMutex.Unlock()
	return slices.Sorted(maps.Keys(d.addresses))
}

func (d *Driver) dialNode(ctx context.Context, node int32, isPipelined bool) (*session, error) {
	d.brokerMutex.Lock()
	address, ok := d.addresses[node]
	d.brokerMutex.Unlock()
	if !ok {
		return nil, fmt.Errorf("server %d has no known address", node)
	}
	return d.dial(ctx, address, isPipelined)
}

func (d *Driver) newMetadataRequest() *kmsg.MetadataRequest {
	return &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: &d.config.Topic}}}
}

// loadTopic fails at once if no seed answers, and waits for a topic that was just created.
func (d *Driver) loadTopic(ctx context.Context) error {
	var s *session
	var errs []error
	for _, seed := range d.config.Seeds {
		var err error
		if s, err = d.dial(ctx, seed, false); err == nil {
			break
		}
		errs = append(errs, err)
	}
	if s == nil {
		return errs[0]
	}
	defer func() { _ = s.Close() }()
	d.versions, d.produceVersion = s.versions, s.versions[int16(kmsg.Produce)]
	var topic kmsg.MetadataResponseTopic
	load := func() error {
		callContext, cancel := context.WithTimeout(ctx, setupTimeout)
		defer cancel()
		response, err := s.call(callContext, d.newMetadataRequest())
		if err != nil {
			return err
		}
		metadata := response.(*kmsg.MetadataResponse)
		if len(metadata.Topics) != 1 {
			return fmt.Errorf("the Metadata response has %d topics, expected 1", len(metadata.Topics))
		}
		topic = metadata.Topics[0]
		for len(d.partitions) < len(topic.Partitions) {
			p := &partition{index: int32(len(d.partitions))}
			p.leader.Store(&leader{noNode, -1})
			d.partitions = append(d.partitions, p)
		}
		d.applyMetadata(metadata)
		return kerr.ErrorForCode(topic.ErrorCode)
	}
	err := retryRequest(ctx, missingTopicTimeout, load)
	if err == nil {
		err = retryRequest(ctx, setupTimeout, func() error {
			if index := slices.IndexFunc(d.partitions, func(p *partition) bool { return p.getLeader().node == noNode }); index >= 0 {
				return errors.Join(fmt.Errorf("partition %d has no leader", index), load())
			}
			return nil
		})
	}
	if err != nil {
		return fmt.Errorf("topic %q: %w", d.config.Topic, err)
	}
	return nil
}

func (d *Driver) applyMetadata(metadata *kmsg.MetadataResponse) {
	for _, broker := range metadata.Brokers {
		d.setAddress(broker.NodeID, broker.Host, broker.Port)
	}
	for _, topic := range metadata.Topics {
		for _, state := range topic.Partitions {
			if state.Partition >= 0 && int(state.Partition) < len(d.partitions) {
				d.partitions[state.Partition].setLeader(state.Leader, state.LeaderEpoch)
			}
		}
	}
}

// refreshMetadata asks the servers in turn without waiting for the previous answer, so that a paused or
// isolated server does not delay the news of an election.
func (d *Driver) refreshMetadata() {
	idleCallers := map[int32]chan *caller{}
	lastRefresh := time.Now()
	for turn := 0; retry.Sleep(d.lifetime, refreshInterval); {
		if !d.isMetadataStale.Swap(false) && time.Since(lastRefresh) < idleInterval {
			continue
		}
		lastRefresh = time.Now()
		nodes := d.getNodes()
		node := nodes[turn%len(nodes)]
		turn++
		idle := idleCallers[node]
		if idle == nil {
			idle = make(chan *caller, 1)
			idle <- newCaller(d)
			idleCallers[node] = idle
		}
		select {
		case c := <-idle:
			go func() {
				if response, err := c.call(d.lifetime, node, d.newMetadataRequest(), d.config.RequestTimeout); err == nil {
					d.applyMetadata(response.(*kmsg.MetadataResponse))
				}
				idle <- c
			}()
		default:
			d.isMetadataStale.Store(true)
		}
	}
	for _, idle := range idleCallers {
		(<-idle).close()
	}
}
