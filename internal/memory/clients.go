package memory

import "time"

// ClientBudgets are the budgets that a node's Kafka and HTTP front ends share. They are separate so that long polls
// and stalled consumers delay no append. A request waits for Responses while it holds Requests, never the reverse.
// No request waits for another while it holds a budget that the other needs.
type ClientBudgets struct {
	// Appends covers an append from its first byte until its result is known.
	Appends *Budget
	// Requests covers the other Kafka requests, encoded and decoded, until they are answered or wait for other
	// members of a consumer group. A long poll ends early if others wait for its bytes.
	Requests *Budget
	// Responses covers records from when they are read, and responses until the kernel has taken them.
	Responses *Budget
	// ForwardedReads covers records that are read for another node, which holds its Responses meanwhile.
	ForwardedReads *Budget
	// Admin covers the bodies of admin requests, which may run for minutes.
	Admin *Budget
	// FetchSessions covers the partition lists that Kafka connections keep between fetches. Nothing waits for it.
	FetchSessions *Budget
}

// NewClientBudgets returns the budgets of a process that is limited to memoryLimitBytes.
func NewClientBudgets(memoryLimitBytes int64) *ClientBudgets {
	const slowUpload, slowDownload = 500 * time.Millisecond, 2 * time.Second
	total := int(memoryLimitBytes)
	return &ClientBudgets{
		Appends:        NewBudget(Limits{SmallPoolBytes: total / 32 * 3, LargePoolBytes: total / 64 * 9, SlowDuration: slowUpload, IdlePercent: 50}),
		Requests:       NewBudget(Limits{SmallPoolBytes: total / 32, LargePoolBytes: total / 16, SlowDuration: slowUpload}),
		Responses:      NewBudget(Limits{SmallPoolBytes: total / 32 * 5, LargePoolBytes: total / 8, SlowDuration: slowDownload, IdlePercent: 80}),
		ForwardedReads: NewBudget(Limits{SmallPoolBytes: total / 64, LargePoolBytes: total / 16}),
		FetchSessions:  NewBudget(Limits{SmallPoolBytes: total / 64, LargePoolBytes: total / 32}),
		Admin:          NewBudget(Limits{SmallPoolBytes: total / 64, LargePoolBytes: total / 8}),
	}
}
