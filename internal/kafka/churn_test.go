package kafka

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/kafka/kafkatest"
	"pacelog/internal/node"
)

// Connections that are reset at any point free their descriptors for others, which must get only their own
// responses, whole and in order.
func TestResetConnectionsDisturbNoOther(t *testing.T) {
	plain, secure := startHarness(t), startSecureHarness(t)
	for name, test := range map[string]struct {
		*harness
		config *tls.Config
	}{"plain": {plain, nil}, "TLS": {secure.harness, secure.adminConfig}} {
		t.Run(name, func(t *testing.T) {
			test.node.commit(&node.AppendRequest{Group: test.getGroup(1), Batch: buildBatch(200_000), Done: func(node.AppendResult) {}})
			var clients sync.WaitGroup
			for seed := range uint64(32) {
				clients.Go(func() {
					random := rand.New(rand.NewPCG(seed, 0))
					for range 8 {
						if err := test.runPipeline(test.config, random); err != nil {
							t.Error(err)
						}
					}
				})
			}
			clients.Wait()
			test.requireRequestBudgetsFree()
		})
	}
}

// runPipeline sends mixed requests in chunks of random size. Half of the connections are reset before the last response.
func (h *harness) runPipeline(config *tls.Config, random *rand.Rand) error {
	const requestCount = 24
	requests := []kmsg.Request{
		newProduce(11, testTopic, 0, buildBatch(100)), newProduce(11, testTopic, 0, buildBatch(100)), newProduce(11, testTopic, 0, buildBatch(20_000)),
		h.newFetch(16, 1, 0), h.newFetch(16, 2, 0), newMetadata(12),
	}
	firstID := random.Int32N(1 << 30)
	var input []byte
	for index := range int32(requestCount) {
		input = append(input, kafkatest.EncodeRequest(requests[random.IntN(len(requests))], firstID+index)...)
	}
	socket, err := net.Dial("tcp", h.address)
	if err != nil {
		return err
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	defer socket.Close()
	if err := errors.Join(socket.(*net.TCPConn).SetLinger(0), socket.SetDeadline(time.Now().Add(testTimeout))); err != nil {
		return err
	}
	conn := socket
	if config != nil {
		config = config.Clone()
		config.ServerName = "127.0.0.1"
		conn = tls.Client(socket, config)
	}
	chunkBytes := 1 << (6 + random.IntN(12))
	writer.Go(func() {
		for chunk := range slices.Chunk(input, chunkBytes) {
			if _, err := conn.Write(chunk); err != nil {
				return // reset below, or the reader meets the error too
			}
		}
	})
	c := kafkatest.NewClient(conn)
	for index := range min(random.Int32N(2*requestCount), requestCount) {
		frame, err := c.ReadFrame()
		if err != nil {
			return fmt.Errorf("response %d: %w", index, err)
		}
		if id := int32(binary.BigEndian.Uint32(frame)); id != firstID+index {
			return fmt.Errorf("response %d has correlation ID %d, expected %d", index, id, firstID+index)
		}
	}
	return nil
}
