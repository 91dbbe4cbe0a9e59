package kafka

import (
	"math"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/node"
	"pacelog/internal/quota"
)

// As in Kafka (KIP-219), a request over its quota is served and answered at once, with the time that the client should
// pause. The node enforces that pause, because many clients ignore it.

const (
	// minFetchPause keeps a client that ignores its pause, and asks for no wait, from repeating its Fetch at full speed.
	minFetchPause = 100 * time.Millisecond
	// maxFetchThrottleTime is well below a session timeout, because KafkaJS sends heartbeats only between fetches.
	maxFetchThrottleTime = 5 * time.Second
)

// fetchTurn is when a connection may get records again. It follows the bytes that its quota had counted at the
// connection's last response with records, or at its first Fetch. Later bytes of other connections do not postpone it,
// so all of them are served in turn, and the quota's debt is at most one response for each.
type fetchTurn struct {
	client    quota.Client
	startTime time.Time
	isPending bool // the current Fetch precedes startTime, and gets no records
}

func (c *connection) getQuotaClient(direction controller.Direction) quota.Client {
	return quota.Client{Direction: direction, User: c.principal.Name, ID: c.clientID}
}

func convertThrottleTime(delay time.Duration) int32 {
	return int32(min(delay.Milliseconds(), math.MaxInt32))
}

// waitForQuota leaves the connection's further requests in its socket, where they take no memory of the node.
func (c *connection) waitForQuota(direction controller.Direction, delay time.Duration) {
	if delay <= 0 {
		return
	}
	c.prepareToBlock()
	c.beginServerWait()
	// A producer with acks=0 may close its side long before its records are read, so only a reset ends its pause.
	c.server.config.Quotas.Wait(c.server.ctx, c.getQuotaClient(direction), delay, func() bool {
		return c.isAborted.Load() || c.isReadingStopped.Load() || !c.socket.expectsNoResponse.Load() && c.socket.isClosedByClient()
	})
	c.endServerWait()
	_ = c.closeIfRevoked() // a closed connection fails its next read or write
}

// getFetchPause returns the time until the connection's turn. A raised quota shortens it.
func (c *connection) getFetchPause() time.Duration {
	return max(0, min(time.Until(c.fetchTurn.startTime), c.server.config.Quotas.GetDelay(c.fetchTurn.client)))
}

// limitFetch precedes the reads of a Fetch. It waits for the connection's turn only as long as the client has allowed,
// because records that arrive after the client's timeout would use up the quota and reach nobody. It also limits the
// response to a second of the quota.
func (c *call) limitFetch(request *kmsg.FetchRequest) {
	limiter, client := c.server.config.Quotas, c.getQuotaClient(controller.Fetched)
	bytesPerSecond := limiter.GetRate(client)
	if bytesPerSecond == 0 {
		c.fetchTurn = fetchTurn{}
		return
	}
	startTime := time.Now()
	if c.fetchTurn.client != client {
		c.fetchTurn = fetchTurn{client: client, startTime: startTime.Add(limiter.GetDelay(client))}
	}
	c.waitForQuota(controller.Fetched, min(c.getFetchPause(), clampTimeout(request.MaxWaitMillis, minFetchPause, maxFetchWait)))
	request.MaxWaitMillis = max(0, max(0, request.MaxWaitMillis)-convertThrottleTime(time.Since(startTime)))
	request.MaxBytes = int32(min(float64(request.MaxBytes), bytesPerSecond))
	if c.fetchTurn.isPending = c.getFetchPause() > 0; c.fetchTurn.isPending {
		// The read still yields each partition's position or error. Unlike Kafka's empty response, that suits kafka-go.
		request.MaxBytes, request.MaxWaitMillis = 1, 0
	}
	request.MinBytes = min(request.MinBytes, request.MaxBytes)
}

// chargeFetch follows the reads of a Fetch, and returns its throttle time. It counts the records of groups, or removes
// them before the connection's turn.
func (c *call) chargeFetch(groups []node.GroupRead) int32 {
	turn := &c.fetchTurn
	if turn.startTime.IsZero() {
		return 0
	}
	if turn.isPending {
		for index := range groups {
			groups[index].Chunks, groups[index].NextOffset = nil, groups[index].Offset
		}
		return convertThrottleTime(min(c.getFetchPause(), maxFetchThrottleTime))
	}
	copiedBytes, sharedBytes := countEncodedBytes(groups)
	if copiedBytes+sharedBytes == 0 {
		return 0 // the turn lasts until records arrive
	}
	delay := c.server.config.Quotas.Charge(turn.client, copiedBytes+sharedBytes)
	turn.startTime = time.Now().Add(delay)
	return convertThrottleTime(min(delay, maxFetchThrottleTime))
}
