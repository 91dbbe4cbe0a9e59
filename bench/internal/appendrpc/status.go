package appendrpc

// ReplicaStatus is an element of the Dragonboat server's HTTP status, a JSON object by group.
type ReplicaStatus struct {
	Leader       int   `json:"leader"` // a node index, or -1
	AppliedIndex int64 `json:"applied_index"`
}
