package transport

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// duplicateOverlap is how long two processes must run beside each other before one cannot be the other's replacement.
// It is a variable for tests.
var duplicateOverlap = 10 * time.Second

// duplicateAdvice ends the verdict by which a process learns that it is a duplicate.
const duplicateAdvice = "give it an unused ID, or restart it once that member has stopped for good"

var errKnownDuplicate = errors.New("this process has the node ID of a member, and joins no cluster until it restarts")

// noteFailedHandshake lets the duplicate itself remember its refusal, which a peer forgets when it restarts.
func (t *TCP) noteFailedHandshake(c *connection, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.getCluster() == 0 && strings.HasSuffix(err.Error(), duplicateAdvice) && strings.HasPrefix(err.Error(), refusalPrefix):
		t.isDuplicate = true
	case strings.HasSuffix(err.Error(), errKnownDuplicate.Error()) && !t.isClosed():
		_ = t.checkIDClaim(t.ensurePeer(c.remote.node), c.remote) // only to report it
	}
}

// idClaim is the latest process without a cluster that asked for a connected peer's node ID.
type idClaim struct {
	process   uint64
	startTime time.Duration
	refusal   error // set once the claim has lasted for duplicateOverlap
}

// WatchDuplicateNodes has notify called, from any goroutine, at each refusal of a misconfigured server. It must not block.
func (t *TCP) WatchDuplicateNodes(notify func(error)) { t.onDuplicateNode.Store(&notify) }

// checkIDClaim keeps a new server with a running node's ID from replacing that node at its next restart. It requires
// the mutex.
func (t *TCP) checkIDClaim(p *peer, remote hello) error {
	if t.isDuplicate {
		return errKnownDuplicate
	}
	if remote.cluster != 0 || remote.process == p.process {
		return nil
	}
	control := p.lanes[Control].connection
	if control != nil && control.remoteCluster.Load() != 0 {
		if p.claim.process != remote.process {
			p.claim = idClaim{process: remote.process, startTime: t.getTime()}
		}
		if time.Duration(control.lastFrameTime.Load())-p.claim.startTime > duplicateOverlap {
			p.claim.refusal = fmt.Errorf("the new server at %.260q has node ID %d, like the member at %.260q; %s",
				remote.address, remote.node, control.remote.address, duplicateAdvice)
		}
	}
	if p.claim.process != remote.process || p.claim.refusal == nil {
		return nil
	}
	if notify := t.onDuplicateNode.Load(); notify != nil {
		(*notify)(p.claim.refusal)
	}
	return p.claim.refusal
}
