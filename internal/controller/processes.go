package controller

import (
	"encoding/json"
	"strconv"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/version"
)

// Process is the latest process of a node that authenticates clients. A process admits no login before its record
// has committed, so a node whose record says IsStopped cannot admit one by an older catalog than that.
type Process struct {
	Node      ids.Node `json:"node"`
	ID        uint64   `json:"id,string"`
	IsStopped bool     `json:"is_stopped,omitempty"`
	// Generation is that of the process's catalog. A recovery can lose the record of a later process.
	Generation uint64 `json:"generation,omitempty"`
}

// ReplaceProcess stores Process unless the node's record has another ID than PreviousID, so that a delayed
// command of one process cannot replace the record of a later one.
type ReplaceProcess struct {
	Process    Process `json:"process"`
	PreviousID uint64  `json:"previous_id,string"`
}

// GetProcess returns the zero Process if the node has no record.
func (c *Catalog) GetProcess(node ids.Node) Process { return c.processes[node] }

func (c *Catalog) applyProcess(value []byte) error {
	var process Process
	err := json.Unmarshal(value, &process)
	c.processes[process.Node] = process
	return err
}

func planReplaceProcess(catalog *Catalog, command *ReplaceProcess) ([]batch.Record, *Error) {
	if err := catalog.CheckClusterVersion(version.Cluster5, "a process record"); err != nil {
		return nil, err
	}
	process := command.Process
	switch stored := catalog.processes[process.Node]; {
	case stored == process:
		return nil, nil
	case stored.ID != command.PreviousID || stored.ID == process.ID && stored.IsStopped:
		return nil, newError(CodeConflict, "node %d has a later process record than that of process %d", process.Node, command.PreviousID)
	}
	return []batch.Record{newRecord(kindProcess, strconv.Itoa(int(process.Node)), encodeJSON(process))}, nil
}
