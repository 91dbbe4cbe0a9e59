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

// chargeFetch counts the records of a response, and returns its throttle time.
func (c *call) chargeFetch(groups []node.GroupRead) int32 {
	limiter, client := c.server.config.Quotas, c.getQuotaClient(controller.Fetched)
	if limiter.GetRate(client) == 0 {
		return 0
	}
	byteCount := 0
	for index := range groups {
		for _, chunk := range groups[index].Chunks {
			byteCount += len(chunk)
		}
	}
	return convertThrottleTime(limiter.Charge(client, byteCount))
}

// limitFetch precedes the reads of a Fetch, so that a new connection evades no pause. It also limits the response to a
// second of the quota, which keeps the next pause within the client's timeouts.
func (c *call) limitFetch(request *kmsg.FetchRequest) {
	limiter, client := c.server.config.Quotas, c.getQuotaClient(controller.Fetched)
	if bytesPerSecond := limiter.GetRate(client); bytesPerSecond > 0 {
		c.waitForQuota(controller.Fetched, limiter.GetDelay(client))
		request.MaxBytes = int32(min(float64(request.MaxBytes), bytesPerSecond))
		request.MinBytes = min(request.MinBytes, request.MaxBytes)
	}
}
