package main

import (
	"slices"
	"testing"
)

// Indexes into the committed reads of buildTransactionHistory.
const (
	ledgerScan = iota
	accountScan
	copyScan
	ledgerPage
)

// buildTransactionHistory has a committed transaction, an aborted one, and one of unknown outcome that has committed.
func buildTransactionHistory() *History {
	ledger, accounts := Group{Topic: ledgerTopic}, Group{Topic: accountTopic}
	records := []Record{{Offset: 0, ID: "a"}, {Offset: 0, ID: "b", Key: "k"}, {Offset: 2, ID: "c"}, {Offset: 4, ID: "d"}, {Offset: 2, ID: "e", Key: "k"}}
	buildAppend := func(group Group, record Record) Append {
		return Append{Group: group, Records: []Record{record}, Offset: record.Offset}
	}
	committed := []Record{records[0], records[3]}
	return &History{
		Transactions: []Transaction{
			{Outcome: outcomeAcknowledged, Appends: []Append{buildAppend(ledger, records[0]), buildAppend(accounts, records[1])}},
			{Outcome: outcomeUnwritten, Appends: []Append{buildAppend(ledger, records[2])}},
			{Outcome: outcomeUnknown, Appends: []Append{buildAppend(ledger, records[3]), buildAppend(accounts, records[4])}},
		},
		CommittedReads: []Read{
			ledgerScan:  {Group: ledger, IsFinal: true, Next: 6, Records: slices.Clone(committed)},
			accountScan: {Group: accounts, IsFinal: true, Next: 4, Records: []Record{records[4]}},
			copyScan:    {Group: Group{Topic: ledgerCopyTopic}, IsFinal: true, Next: 6, Records: slices.Clone(committed)},
			ledgerPage:  {Group: ledger, From: 1, Next: 4},
		},
	}
}

func TestValidTransactionHistoryPasses(t *testing.T) {
	if violations := checkHistory(buildTransactionHistory()).violations; len(violations) > 0 {
		t.Fatalf("unexpected violations: %v", violations)
	}
}

func TestAlteredTransactionHistoryFails(t *testing.T) {
	cases := []struct {
		name, promise string
		alter         func(reads []Read)
	}{
		{"aborted record is read", promiseIsolation, func(reads []Read) { reads[ledgerPage].Records = []Record{{Offset: 2, ID: "c"}} }},
		{"committed record is lost", promiseTransaction, func(reads []Read) { reads[ledgerScan].Records = reads[ledgerScan].Records[1:] }},
		{"transaction commits in one partition", promiseTransaction, func(reads []Read) { reads[accountScan].Records = nil }},
		{"page skips a committed record", promiseTransaction, func(reads []Read) { reads[ledgerPage].Next = 5 }},
		{"replica ends early", promiseTransaction, func(reads []Read) { reads[ledgerScan].Next, reads[ledgerScan].Records = 0, nil }},
		{"record is copied twice", promiseExactlyOnce, func(reads []Read) {
			reads[copyScan].Records = append(reads[copyScan].Records, Record{Offset: 5, ID: "d"})
		}},
		{"record is not copied", promiseExactlyOnce, func(reads []Read) { reads[copyScan].Records = reads[copyScan].Records[:1] }},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			history := buildTransactionHistory()
			testCase.alter(history.CommittedReads)
			if violations := checkHistory(history).violations; len(violations[testCase.promise]) == 0 {
				t.Fatalf("expected a violation of %q, got %v", testCase.promise, violations)
			}
		})
	}
}
