// Package appendrpc is the smallest client protocol that gives the floor program and Dragonboat the
// same network hop as the other systems. It has no deduplication and no reads.
package appendrpc

import "encoding/binary"

// The cluster of every comparison. Node n is in rack n mod RackCount.
const (
	NodeCount = 6
	RackCount = 3
)

// A request is the payload length (4 bytes), the group (4), an ID (8) and the payload. A response is
// the ID and a result (8 bytes each). Integers are little-endian.
const (
	headerBytes     = 16
	maxPayloadBytes = 1 << 20
)

// Result is Stored, Failed, or the index of the node that leads the group.
type Result int64

// The results that name no leader.
const (
	Stored Result = -1
	Failed Result = -2
)

// GetReplicas returns one node of each rack. The first is the floor program's leader.
func GetReplicas(group int) (replicas [RackCount]int) {
	for index := range replicas {
		rack := (group + index) % RackCount
		replicas[index] = rack + RackCount*(group/RackCount>>index&1)
	}
	return replicas
}

func appendRequest(buffer []byte, group int, id uint64, payload []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(payload)))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(group))
	return append(binary.LittleEndian.AppendUint64(buffer, id), payload...)
}
