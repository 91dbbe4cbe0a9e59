package server

import (
	"context"
	"encoding/json"
	"time"

	"pacelog/internal/kafka"
	"pacelog/internal/node"
	"pacelog/internal/transport"
)

// A stop moves leaders, which drops acks=0 records just before the node's counters vanish. A peer exports them instead.
const (
	methodAddDrops      = "server.add-drops"
	dropHandoverTimeout = time.Second
)

func (s *server) acceptDrops(n *node.Node, kafkaServer *kafka.Server) {
	n.HandleCalls(methodAddDrops, func(payload []byte, reply func([]byte)) {
		var recordCounts map[string]int
		if err := json.Unmarshal(payload, &recordCounts); err != nil {
			s.dependencies.Logger.Warn("cannot decode a stopping node's counts of dropped records", "error", err)
		}
		kafkaServer.AddDrops(recordCounts)
		reply(nil)
	})
}

// handOverDrops tries the live peers in turn, because one may be stopping too. The log has the counts anyway.
func handOverDrops(n *node.Node, kafkaServer *kafka.Server) {
	recordCounts := kafkaServer.GetUnscrapedDrops()
	if len(recordCounts) == 0 {
		return
	}
	payload, _ := json.Marshal(recordCounts) // only strings and integers
	ctx, cancel := context.WithTimeout(context.Background(), dropHandoverTimeout)
	defer cancel()
	nodes := n.GetCatalog().Nodes
	// The nodes of one rack stop together.
	for _, isSameRack := range []bool{false, true} {
		for _, id := range n.GetLiveNodes() {
			peer, self := nodes[id], nodes[n.GetID()]
			if peer == nil || self == nil || peer == self || (peer.Rack == self.Rack) != isSameRack {
				continue
			}
			result, err := node.Await(ctx, func(done func(node.CallResult)) {
				n.Call(id, transport.Control, methodAddDrops, payload, dropHandoverTimeout, done)
			})
			if err != nil || result.Err == nil {
				return
			}
		}
	}
}
