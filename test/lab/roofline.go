package lab

import (
	"fmt"
	"math"
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/loadgen"
)

// minSyncsPerSecond is the fewest syncs with which live appends can meet the latency target, when half of
// it is spent waiting for the next one.
const minSyncsPerSecond = 2 * float64(1e9/loadgen.LatencyTarget)

// Roofline is the least time in which the hardware could move a backlog beside the live traffic. It
// assumes that each replica writes live records once, uncompressed, and that the backlog is read, sent and
// written once, compressed. It uses nothing that the servers report about their own I/O.
type Roofline struct {
	Seconds          float64 `json:"seconds"`
	Bottleneck       string  `json:"bottleneck"`
	CompressionRatio float64 `json:"compression_ratio"`
}

// getRoofline returns nil if no limit applies, or if live traffic alone saturates the bottleneck.
func (r *Recovery) getRoofline(scenario *Scenario, appendsPerSecond, compressionRatio float64, hasOneDiskQueue bool) *Roofline {
	workload := scenario.Workloads[0]
	liveBytes := appendsPerSecond * float64(workload.RecordBytes)
	stored, sent := map[int]float64{}, map[int]float64{} // live bytes per second, by node
	for index, share := range workload.GetGroupShares(scenario.GroupCount) {
		group := r.groups[index]
		for _, voter := range group.Voters {
			stored[int(voter)] += share * liveBytes
		}
		sent[int(group.Leader)] += share * liveBytes * float64(len(group.Voters)-1+scenario.TailCount)
	}
	roofline := &Roofline{CompressionRatio: compressionRatio}
	consider := func(bottleneck string, neededBytes int64, spareRate float64) {
		if seconds := float64(neededBytes) / compressionRatio / max(spareRate, 0); seconds > roofline.Seconds {
			roofline.Seconds, roofline.Bottleneck = seconds, bottleneck
		}
	}
	var sourceDiskRate, sourceNetworkRate float64
	for id := 1; id <= scenario.NodeCount; id++ {
		limits := r.limits[id]
		diskRate, networkRate := getRate(limits.DiskBytesPerSecond), getRate(limits.NetworkBytesPerSecond)
		spareDiskRate := diskRate*(1-minSyncsPerSecond*limits.SyncLatency.Seconds()) - stored[id]
		if index := slices.IndexFunc(r.Nodes, func(n *ReturningNode) bool { return n.Node == ids.Node(id) }); index >= 0 {
			consider(fmt.Sprintf("disk of node %d", id), r.Nodes[index].NeededBytes, spareDiskRate)
			consider(fmt.Sprintf("network of node %d", id), r.Nodes[index].NeededBytes, networkRate-stored[id])
			continue
		}
		if !hasOneDiskQueue {
			spareDiskRate = diskRate
		}
		sourceDiskRate += max(spareDiskRate, 0)
		sourceNetworkRate += max(networkRate-sent[id], 0)
	}
	consider("disks of the sources", r.Total.NeededBytes, sourceDiskRate)
	consider("network of the sources", r.Total.NeededBytes, sourceNetworkRate)
	if roofline.Seconds == 0 || math.IsInf(roofline.Seconds, 1) {
		return nil
	}
	return roofline
}

func getRate(limit int64) float64 {
	if limit == 0 {
		return math.Inf(1)
	}
	return float64(limit)
}
