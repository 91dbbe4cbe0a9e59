package httpapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/memory"
	"pacelog/internal/node"
	"pacelog/internal/transport"
)

const (
	forwardMethod = "http.1" // the number is the version of the encoding

	firstRetryDelay = 2 * time.Millisecond
	maxRetryDelay   = 50 * time.Millisecond
	// minAttemptTimeout keeps an attempt just before the deadline from ending with an unknown outcome.
	minAttemptTimeout = time.Second
	// callMargin lets the other node's own timeout, which says more, arrive first.
	callMargin = time.Second
	// maxLiveReadBytes is the page of a tail at the end of the log.
	maxLiveReadBytes = 64 << 10
)

var errBelowMinOffset = errors.New("the replica has not applied min_offset")

func (s *Server) handleForwardedCalls() {
	s.node.HandleCalls(forwardMethod, func(payload []byte, reply func([]byte)) {
		// Large copies are made off the loop.
		if len(payload) > maxLiveReadBytes {
			go s.serveForwardedCall(payload, reply)
		} else {
			s.serveForwardedCall(payload, reply)
		}
	})
}

func (s *Server) serveForwardedCall(payload []byte, reply func([]byte)) {
	request, err := decodeGroupRequest(payload)
	if err == nil && request.kind == appendKind {
		err = s.checkForwardedBatch(request)
	}
	if err != nil {
		reply((&groupResponse{err: err}).encode())
		return
	}
	if request.kind.isRead() {
		s.serveForwardedRead(request, reply)
		return
	}
	if request.kind == keyKind {
		go func() { reply(new(s.runLocally(request)).encode()) }()
		return
	}
	request.start(s.node, func(response groupResponse) { reply(response.encode()) })
}

// dispatch runs a groupRequest where it belongs, and retries it across elections.
type dispatch struct {
	request groupRequest
	target  partition
	timeout time.Duration
	// minLogEnd refuses the answer of a replica whose log is shorter.
	minLogEnd int64
	memory    *exchange
	isRetry   bool
	// checkedVersion is no newer than the catalog that has allowed the current attempt.
	checkedVersion controller.Version
}

// isRepeatable reports whether the request may be sent again after an attempt with an unknown outcome.
func (d *dispatch) isRepeatable() bool {
	return d.request.kind != appendKind || d.request.producer != nil
}

func (d *dispatch) shouldRetry(err error) bool {
	if d.request.isOptimistic {
		return false
	}
	if errors.Is(err, node.ErrOutcomeUnknown) {
		return d.isRepeatable()
	}
	return errors.Is(err, node.ErrNotLeader) || errors.Is(err, node.ErrUnknownGroup) ||
		errors.Is(err, node.ErrUnavailable) || errors.Is(err, errBelowMinOffset)
}

func (d *dispatch) checkResponse(response *groupResponse) error {
	switch {
	case d.request.kind.isRead() && d.request.offset < response.position.LogStart:
		return node.ErrOffsetOutOfRange // A follower says only "unavailable", but a log start never decreases.
	case response.err == nil && response.position.LogEnd < d.minLogEnd:
		return fmt.Errorf("%w %d: the log on node %d ends before offset %d", errBelowMinOffset, d.minLogEnd-1, response.node, response.position.LogEnd)
	}
	return response.err
}

func (s *Server) runDispatch(ctx context.Context, d *dispatch) (groupResponse, *apiError) {
	if d.request.group = d.target.getGroup(); d.request.kind == appendKind {
		d.request.permit = auth.GetPermit(ctx)
	}
	deadline := time.Now().Add(d.timeout)
	// Once one attempt may have written the batch, no later refusal proves that it is unwritten.
	mayBeWritten := false
	var idleMark *memory.IdleMark
	isIdle := false
	defer func() { idleMark.Release() }()
	for delay := firstRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		if d.request.permit != nil {
			d.checkedVersion = s.node.GetCommandVersion()
		}
		if failure := checkPermit(ctx); failure != nil {
			failure.isOutcomeUnknown = mayBeWritten && d.request.kind == appendKind
			return groupResponse{}, failure
		}
		attemptTimeout := max(time.Until(deadline), min(d.timeout, minAttemptTimeout))
		response := s.runAttempt(d, attemptTimeout)
		if response.err = d.checkResponse(&response); response.err == nil {
			return response, nil
		}
		failure := convertNodeError(response.err, d.target)
		mayBeWritten = mayBeWritten || failure.kind == errTimeout || failure.kind == errInternal
		if catalog := s.node.GetCatalog(); catalog.Groups[d.request.group] == nil || catalog.IsHiddenGroup(d.request.group) {
			if failure = s.checkPartitionAbsent(d.target.topic.Name, 0); failure == nil {
				failure = newError(errUnknownTopic, "topic %q was deleted", d.target.topic.Name)
			}
		} else if d.shouldRetry(response.err) && time.Until(deadline) > delay {
			if !isIdle {
				idleMark, isIdle = d.memory.TryMarkIdle()
			}
			if isIdle && !idleMark.ReleaseIfOverShare() && s.sleep(ctx, delay) {
				d.isRetry = true
				continue
			}
		}
		failure.isOutcomeUnknown = mayBeWritten && d.request.kind == appendKind
		return response, failure
	}
}

// sleep returns false if the client left or the server is closing.
func (s *Server) sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
	case <-s.stopContext.Done():
	}
	return false
}

// chooseNode returns the node that should answer, or ids.NoNode.
func (s *Server) chooseNode(request *groupRequest) ids.Node {
	view := s.node.GetGroupView(request.group)
	if request.consistency != node.Local || request.isOptimistic {
		return view.Leader
	}
	voters := view.Voters
	if group := s.node.GetCatalog().Groups[request.group]; len(voters) == 0 && group != nil {
		voters = group.Voters // No leader has announced the members since this node started.
	}
	if slices.Contains(voters, s.node.GetID()) {
		return s.node.GetID()
	}
	if index := slices.IndexFunc(voters, s.node.IsNodeAlive); view.Leader == ids.NoNode && index >= 0 {
		return voters[index]
	}
	return view.Leader
}

// runAttempt does not end when the client leaves: the node cannot cancel the request, so its memory
// must stay reserved.
func (s *Server) runAttempt(d *dispatch, timeout time.Duration) groupResponse {
	request := d.request
	callTimeout := request.timeout + timeout + callMargin
	if request.kind == appendKind {
		request.timeout = timeout
	}
	var response groupResponse
	target := s.chooseNode(&request)
	switch target {
	case ids.NoNode:
		response.err = node.ErrNotLeader
	case s.node.GetID():
		if d.isRetry && request.kind == appendKind { // The replica may have caught up since the batch was built.
			if response.err = s.checkForwardedBatch(&request); response.err != nil {
				break
			}
		}
		response = s.runLocally(&request)
		if response.err != nil {
			d.request.batch = bytes.Clone(request.batch) // The node may still hold the first copy.
		}
	default:
		s.metrics.forwarded.Inc()
		if request.permit != nil {
			request.forwardedPermit = &forwardedPermit{caller: *request.permit.GetCaller(), checkedVersion: d.checkedVersion}
		}
		if request.isShareable {
			response = s.runSharedRead(&request, target, callTimeout)
		} else {
			response = s.runRemotely(&request, target, callTimeout, d.isRepeatable())
		}
	}
	response.node = target
	return response
}

func (s *Server) runLocally(request *groupRequest) groupResponse {
	if request.kind == keyKind {
		return s.findKeyOffset(request.group, request.batch, request.offset == optionalKeyQuery)
	}
	response, err := node.Await(s.stopContext, func(done func(groupResponse)) { request.start(s.node, done) })
	if err != nil {
		response.err = node.ErrOutcomeUnknown
	}
	return response
}

// runRemotely gives up on a repeatable request as soon as another node should answer it, rather than
// wait out the timeout of a node that died.
func (s *Server) runRemotely(request *groupRequest, target ids.Node, timeout time.Duration, isRepeatable bool) groupResponse {
	startTime := time.Now()
	lane, release, err := s.reserveLane(request, target)
	if err != nil {
		return groupResponse{err: err}
	}
	defer release()
	if lane == transport.Bulk && request.kind == appendKind {
		waitTime := time.Since(startTime)
		request.timeout, timeout = max(request.timeout-waitTime, request.timeout/2), max(timeout-waitTime, timeout/2)
	}
	results := make(chan node.CallResult, 1)
	s.node.Call(target, lane, forwardMethod, request.encode(), timeout, func(result node.CallResult) { results <- result })
	for {
		var topologyChanged <-chan struct{}
		if isRepeatable {
			_, topologyChanged = s.node.WatchTopology()
			if s.chooseNode(request) != target {
				return groupResponse{err: node.ErrOutcomeUnknown}
			}
		}
		select {
		case <-topologyChanged:
		case <-s.stopContext.Done():
			return groupResponse{err: node.ErrOutcomeUnknown}
		case result := <-results:
			if result.Err != nil {
				return groupResponse{err: result.Err}
			}
			response, err := decodeGroupResponse(result.Payload)
			if err != nil {
				return groupResponse{err: fmt.Errorf("decode the answer of node %d: %w", target, err)}
			}
			return response
		}
	}
}
