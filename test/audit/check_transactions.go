package main

import (
	"maps"
	"slices"
)

// checkTransactions derives each transaction's outcome from its producer and from all reads, and requires every read
// to return exactly the committed records of its range, except those that compaction may remove.
func checkTransactions(v *verdict, history *History) {
	logs, offsets := map[Group]map[int64]Record{}, map[Group]map[string]int64{}
	addRecord := func(promise string, group Group, record Record) {
		if logs[group] == nil {
			logs[group], offsets[group] = map[int64]Record{}, map[string]int64{}
		}
		known, exists := logs[group][record.Offset]
		offset, isStored := offsets[group][record.ID]
		v.require(promise, !record.IsCorrupt && (!exists || known == record), "%v: %+v is at the offset of %+v", group, record, known)
		v.require(promiseExactlyOnce, !isStored || offset == record.Offset, "%v: %s is at offsets %d and %d", group, record.ID, offset, record.Offset)
		logs[group][record.Offset], offsets[group][record.ID] = record, record.Offset
	}
	for _, read := range history.CommittedReads {
		for _, record := range read.Records {
			addRecord(promiseSameOrder, read.Group, record)
		}
	}
	for _, transaction := range history.Transactions {
		index := slices.IndexFunc(transaction.Appends, func(attempt Append) bool {
			_, isRead := offsets[attempt.Group][attempt.Records[0].ID]
			return isRead
		})
		if transaction.Outcome == outcomeUnwritten {
			v.require(promiseIsolation, index < 0, "record %d of the aborted transaction %+v was read", index, transaction)
		} else if transaction.Outcome == outcomeAcknowledged || index >= 0 {
			for _, attempt := range transaction.Appends {
				record := attempt.Records[0]
				record.Offset = attempt.Offset
				addRecord(promiseTransaction, attempt.Group, record)
			}
		}
	}
	for group, records := range logs {
		checkCommittedReads(v, history.CommittedReads, group, records)
		if group.Topic == accountTopic {
			continue
		}
		other := Group{Topic: ledgerTopic, Partition: group.Partition}
		if group.Topic == ledgerTopic {
			other.Topic = ledgerCopyTopic
		}
		for id := range offsets[group] {
			_, exists := offsets[other][id]
			v.require(promiseExactlyOnce, exists, "%s is in %v, but not in %v", id, group, other)
		}
	}
}

// checkCommittedReads compares the reads of one group with its committed records, which every final scan must reach.
func checkCommittedReads(v *verdict, reads []Read, group Group, records map[int64]Record) {
	offsets, latestOffsets, scanEnds := slices.Sorted(maps.Keys(records)), map[string]int64{}, map[int]int64{}
	for _, offset := range offsets {
		latestOffsets[records[offset].Key] = offset
	}
	for _, read := range reads {
		if read.Group != group {
			continue
		}
		if read.IsFinal {
			scanEnds[read.Node] = max(scanEnds[read.Node], read.Next)
		}
		returned := read.Records
		first, _ := slices.BinarySearch(offsets, read.From)
		for _, offset := range offsets[first:] {
			if offset >= read.Next {
				break
			}
			isReturned := len(returned) > 0 && returned[0].Offset == offset
			if isReturned {
				returned = returned[1:]
			}
			v.require(promiseTransaction, isReturned || group.Topic == accountTopic && latestOffsets[records[offset].Key] > offset,
				"%v: %s %v got [%d, %d) from node %d without %+v", group, read.Client, read.Interval, read.From, read.Next, read.Node, records[offset])
		}
		v.require(promiseNoGaps, len(returned) == 0, "%v: %s %v got %d records out of order", group, read.Client, read.Interval, len(returned))
	}
	v.require(promiseTransaction, len(scanEnds) > 0, "%v: no replica was scanned", group)
	for node, end := range scanEnds {
		v.require(promiseTransaction, end > offsets[len(offsets)-1], "%v: node %d ends at %d, before the committed offset %d", group, node, end, offsets[len(offsets)-1])
	}
}
