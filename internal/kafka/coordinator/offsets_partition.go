package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/retry"
)

// appendTimeout is far above the time after which a leader without a majority steps down, so that a write's
// outcome is known for as long as the term lasts.
const appendTimeout = time.Minute

// offsetsPartition is the state of one log group of the offsets topic during one term.
type offsetsPartition struct {
	node     Node
	logger   *slog.Logger
	logGroup ids.Group
	termWrites
	// ctx ends, under mutex, when the offsets partition closes. A closed offsets partition acknowledges nothing, because its
	// replacement may have loaded the log before the write committed.
	ctx    context.Context
	cancel context.CancelFunc
	loaded chan struct{}
	// subscriptionRead admits one loadSubscriptions at a time.
	subscriptionRead chan struct{}

	mutex         sync.Mutex
	isLoaded      bool
	groups        map[string]*group
	usedBytes     int
	metadataBytes int // see countResidentBytes
	diskReserve   reserveAllowance
	knownLogEnd   int64 // the log is at least this long
	transactions  openTransactions
	sweepTime     time.Time // when the latest sweep began
	sweepQueue    []string  // the consumer groups that it has yet to visit
	// deletions is committedOffset.awaitedCommitTime for deletions, oldest first.
	deletions []recentDeletion
}

func newPartition(n Node, logger *slog.Logger, logGroup ids.Group, writes termWrites) *offsetsPartition {
	p := &offsetsPartition{
		node: n, logger: logger, logGroup: logGroup, termWrites: writes,
		loaded: make(chan struct{}), subscriptionRead: make(chan struct{}, 1), groups: map[string]*group{},
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

func (p *offsetsPartition) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cancel()
}

// lockWhenLoaded returns 0 with the mutex held, or an error code without it.
func (p *offsetsPartition) lockWhenLoaded(ctx context.Context) int16 {
	select {
	case <-p.loaded:
	case <-p.ctx.Done():
	case <-ctx.Done():
		return kerr.NotCoordinator.Code
	case <-time.After(requestTimeout):
		return kerr.CoordinatorLoadInProgress.Code
	}
	p.mutex.Lock()
	if p.ctx.Err() != nil {
		p.mutex.Unlock()
		return kerr.NotCoordinator.Code
	}
	code := checkPermit(ctx)
	if code != 0 {
		p.mutex.Unlock()
	}
	return code
}

// confirmTerm returns the log's position once a majority has confirmed that this node leads in the term.
func (p *offsetsPartition) confirmTerm(ctx context.Context) (node.Position, error) {
	result, err := node.Await(ctx, func(done func(node.LookupResult)) {
		p.node.StartLookup(&node.Lookup{Group: p.logGroup, Consistency: node.Linearizable, Term: int64(p.term), Done: done})
	})
	return result.Position, errors.Join(err, result.Err)
}

// relockAfterConfirming releases the mutex while it confirms the term. After it returns 0, memory reflects
// every write that any coordinator acknowledged before the call. It holds the mutex again in any case.
func (p *offsetsPartition) relockAfterConfirming(ctx context.Context) int16 {
	p.mutex.Unlock()
	position, err := p.confirmTerm(ctx)
	p.mutex.Lock()
	if code := p.awaitMarkers(ctx, position.LogEnd); code != 0 {
		return code
	}
	if err != nil || p.ctx.Err() != nil {
		return kerr.NotCoordinator.Code
	}
	return 0
}

// isMembershipRefusal reports whether code depends on the offsets partition's memory, and ends a consumer, its membership or its commit.
func isMembershipRefusal(code int16) bool {
	switch code {
	case kerr.FencedInstanceID.Code, kerr.UnknownMemberID.Code, kerr.IllegalGeneration.Code,
		kerr.FencedMemberEpoch.Code, kerr.StaleMemberEpoch.Code, kerr.UnreleasedInstanceID.Code, kerr.GroupIDNotFound.Code,
		kerr.InconsistentGroupProtocol.Code, kerr.GroupMaxSizeReached.Code, kerr.InvalidCommitOffsetSize.Code:
		return true
	}
	return false
}

// confirmRefusal returns code, or NOT_COORDINATOR for a membership refusal in a term that no majority confirms: a
// successor may have admitted the member. The caller does not hold the mutex.
func (p *offsetsPartition) confirmRefusal(ctx context.Context, code int16) int16 {
	if !isMembershipRefusal(code) {
		return code
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if _, err := p.confirmTerm(ctx); err != nil {
		return kerr.NotCoordinator.Code
	}
	return code
}

// load reads the log, and retries until it succeeds or the offsets partition closes.
func (p *offsetsPartition) load() {
	for {
		err := p.readLog()
		if err == nil {
			err = p.resetRestoredGroups()
		}
		if err == nil {
			break
		}
		retryDelay := tickInterval
		if errors.Is(err, errBadRecord) {
			p.logger.Error("cannot load consumer groups", "group", p.logGroup, "error", err)
			retryDelay = sweepInterval
		}
		if !retry.Sleep(p.ctx, retryDelay) {
			return
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, g := range p.groups {
		for _, m := range g.members {
			m.renewSession(time.Now())
		}
		if g.consumers != nil {
			g.consumers.finishLoad(time.Now())
		}
		g.removeIfUnused()
	}
	p.isLoaded = true
	p.startMarkerReader()
	close(p.loaded)
}

// write appends a consumer group's records atomically; the caller holds the mutex. Unless the offsets partition closes
// first, finish runs with the mutex held, in the order of the writes, and with code 0 if they committed.
// Each record then has only its Offset, and the channel receives the same code.
func (g *group) write(records []batch.Record, finish func(code int16)) <-chan int16 {
	return g.writeWithReserve(records, reserveBurstBytes, finish)
}

// writeWithReserve is write, which on a full disk succeeds only if less than reserveLimitBytes of the allowance are used.
func (g *group) writeWithReserve(records []batch.Record, reserveLimitBytes int, finish func(code int16)) <-chan int16 {
	p := g.partition
	now := time.Now().UnixMilli()
	for index := range records {
		records[index].Timestamp = now
	}
	results, codes := make(chan node.AppendResult, 1), make(chan int16, 1)
	previousWrite, thisWrite := p.lastWrite, make(chan struct{})
	p.lastWrite = thisWrite
	g.pendingWriteCount++
	encoded := batch.Build(records)
	p.node.Append(&node.AppendRequest{
		Group: p.logGroup, Batch: encoded, RequiredTerm: p.term, Timeout: appendTimeout,
		UsesDiskReserve: p.diskReserve.takeBytes(time.Now(), len(encoded), reserveLimitBytes),
		Done:            func(result node.AppendResult) { results <- result },
	})
	clear(records) // no memory budget covers the keys and values while earlier writes are pending
	go func() {
		defer close(thisWrite)
		result := <-results
		<-previousWrite
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if !p.recordOutcome(result) {
			return
		}
		code := getWriteCode(result.Err)
		for index := range records {
			records[index].Offset = result.BaseOffset + int64(index)
		}
		g.pendingWriteCount--
		finish(code)
		codes <- code
	}()
	return codes
}

// recordOutcome notes the result of an append, and reports whether the offsets partition is still open. It requires the mutex.
func (p *offsetsPartition) recordOutcome(result node.AppendResult) bool {
	if result.Err == nil {
		p.knownLogEnd = max(p.knownLogEnd, result.BaseOffset)
	} else if errors.Is(result.Err, node.ErrOutcomeUnknown) {
		p.hasUnknownOutcome.Store(true)
		p.cancel() // memory may differ from the log
	}
	return p.ctx.Err() == nil
}

func getWriteCode(err error) int16 {
	switch {
	case err == nil:
		return 0
	case errors.Is(err, node.ErrNotLeader):
		return kerr.NotCoordinator.Code
	}
	return kerr.CoordinatorNotAvailable.Code
}

// awaitWrite returns the code of a write. The caller does not hold the mutex.
func (p *offsetsPartition) awaitWrite(ctx context.Context, codes <-chan int16) int16 {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if code, isDone := await(ctx, p, codes); isDone {
		return code
	}
	return kerr.NotCoordinator.Code
}

// await receives from results, unless ctx ends or the offsets partition closes first.
func await[Result any](ctx context.Context, p *offsetsPartition, results <-chan Result) (result Result, isDone bool) {
	select {
	case result = <-results:
		return result, true
	case <-ctx.Done():
	case <-p.ctx.Done():
	}
	return result, false
}

func (p *offsetsPartition) expireGroups(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isLoaded || p.ctx.Err() != nil {
		return
	}
	for _, g := range p.groups {
		if len(g.members)+len(g.invitedMembers) > 0 {
			g.expireMembers(now)
		}
		if g.consumers != nil && g.state != stateDead {
			g.consumers.handleTick(now)
		}
		g.removeIfUnused()
	}
	p.sweepGroups(now)
}
