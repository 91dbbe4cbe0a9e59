// Package stockclient sends a workload through real Kafka producers with their default settings, so that the lab sees
// their batching across partitions, their backoff and their timeouts.
package stockclient

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"pacelog/internal/loadgen"
)

// The values of loadgen.Workload.Library.
const (
	FranzGo = "franz-go"
	Java    = "java"
)

// Config describes the servers.
type Config struct {
	Seeds []string
	Topic string
	// Dial, if set, replaces the TCP dialer of franz-go.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// JavaClassPath contains Apache Kafka's client. Directory receives the Java program and its log.
	JavaClassPath, Directory string
}

// ValidateWorkload checks the keys of a workload that concern its library.
func ValidateWorkload(workload *loadgen.Workload) error {
	switch {
	case workload.Library == "":
		return nil
	case workload.Library != FranzGo && workload.Library != Java:
		return fmt.Errorf("workload %q: library %q is not %s or %s", workload.Name, workload.Library, FranzGo, Java)
	case workload.RecordsPerBatch != 1:
		return fmt.Errorf("workload %q: records_per_batch must be 1, because %s forms its own batches",
			workload.Name, workload.Library)
	}
	return nil
}

// Driver gives each client that names a library a producer of it. Other clients and all reads use the embedded driver.
type Driver struct {
	loadgen.Driver
	config       Config
	senders      []*sender // by stream; nil for the embedded driver
	closeClients []func()
	java         *javaProcess
}

// NewDriver returns a driver that the caller must close.
func NewDriver(base loadgen.Driver, config Config) *Driver {
	return &Driver{Driver: base, config: config}
}

// Prepare implements loadgen.Driver.
func (d *Driver) Prepare(ctx context.Context, streams []loadgen.Stream) error {
	d.senders = make([]*sender, len(streams))
	sendersByClient := map[int]*sender{}
	var baseStreams []loadgen.Stream
	for index, stream := range streams {
		if stream.Library == "" {
			// Append.Stream indexes this list, so the positions of the libraries' streams hold unused copies.
			for len(baseStreams) <= index {
				baseStreams = append(baseStreams, stream)
			}
			continue
		}
		if sendersByClient[stream.Client] == nil {
			produce, err := d.openProducer(ctx, stream.Library)
			if err != nil {
				return fmt.Errorf("open a %s producer: %w", stream.Library, err)
			}
			sendersByClient[stream.Client] = &sender{produce: produce}
		}
		d.senders[index] = sendersByClient[stream.Client]
	}
	return d.Driver.Prepare(ctx, baseStreams)
}

func (d *Driver) openProducer(ctx context.Context, library string) (produce func(*loadgen.Append), err error) {
	if library == FranzGo {
		return d.openFranzGoProducer(ctx)
	}
	if d.config.Dial != nil {
		return nil, errors.New("it cannot use emulated links; run with --kernel or the profile none")
	}
	if d.java == nil {
		if d.java, err = startJavaProcess(ctx, d.config); err != nil {
			return nil, err
		}
		d.closeClients = append(d.closeClients, d.java.stopProcess)
	}
	return d.java.openProducer()
}

// Send implements loadgen.Driver.
func (d *Driver) Send(request *loadgen.Append) {
	if s := d.senders[request.Stream]; s != nil {
		s.enqueueAppend(request)
	} else {
		d.Driver.Send(request)
	}
}

// Close ends the libraries' producers.
func (d *Driver) Close() {
	var closers sync.WaitGroup
	for _, closeClient := range d.closeClients {
		closers.Go(closeClient)
	}
	closers.Wait()
}

// sender is the application in front of a producer, which blocks while its buffer is full.
// loadgen.Workload.MaxPendingBytes bounds its queue.
type sender struct {
	produce func(*loadgen.Append)

	mutex     sync.Mutex
	queue     []*loadgen.Append
	isRunning bool
}

func (s *sender) enqueueAppend(request *loadgen.Append) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue = append(s.queue, request)
	if !s.isRunning {
		s.isRunning = true
		go s.drainQueue()
	}
}

func (s *sender) takeQueue() []*loadgen.Append {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.queue
	s.queue, s.isRunning = nil, len(queue) > 0
	return queue
}

func (s *sender) drainQueue() {
	for queue := s.takeQueue(); len(queue) > 0; queue = s.takeQueue() {
		for _, request := range queue {
			if time.Now().After(request.Deadline) {
				request.Fail(loadgen.Refused)
			} else {
				s.produce(request)
			}
		}
	}
}
