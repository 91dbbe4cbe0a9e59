package cli

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"pacelog/internal/api"
	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/recovery"
	"pacelog/internal/raft"
	"pacelog/internal/retry"
	"pacelog/internal/storage/vfs"
)

// Each append of displaced records has its own named producer, which is a hash of the records with their originHeader.
// Every run, from any node's directory, therefore repeats the same appends, and the log deduplicates them.

// originHeader is the last header of an appended record, with the value GROUP_ID:TERM:OFFSET:TIMESTAMP of its original.
// If a later recovery displaces that copy too, the header gives it the same producer as the original.
const originHeader = "pacelog-origin"

// maxDisplacedAppendBytes divides a batch that was compressed, because the appends are not. Changing it changes the producers.
const maxDisplacedAppendBytes = 128 << 10

type displacedAppendResult struct {
	AppendedCount int `json:"appended_count"`
	// SkippedCount records were at their offsets in the log, or an earlier run had appended them.
	SkippedCount int `json:"skipped_count"`
}

type displacedAppender struct {
	*session
	group      *api.Group
	fromOffset int64
	// keepsOrder is set for a compacted topic, where the last record of a key counts.
	keepsOrder bool
	// previousOffset is where the log has the directory's previous batch, whether it was kept or any run has appended it.
	previousOffset int64
	// mayHaveRemovedRecords means that a record which retention or compaction has removed would count as missing.
	mayHaveRemovedRecords bool

	page      *api.RecordPage // the latest, from pageStart
	pageStart int64
	// firstAppendedOffset is the lowest offset at which this run or an earlier one has appended a record of generation.
	// A record from there on is no original of that generation, even if it equals one.
	firstAppendedOffset int64
	generation          uint64
	result              displacedAppendResult
}

func newAppendDisplacedCommand() *cobra.Command {
	var fromOffset int64
	var replacesValues bool
	var groupID *uint64
	command := newAdminCommand(&cobra.Command{
		Use:   "append-displaced GROUP DIRECTORY",
		Short: "Append the records that a recovery has left out of the log",
		Long: `Append the records that a recovery has left out of the log, with their keys, headers, timestamps and tombstones.
They get new offsets, and the header pacelog-origin with their group's ID, original term, offset and timestamp.
A record that the log holds at its original offset is skipped, and so is one that this command has
appended before, so it can be repeated, interrupted, and run for each node's directory as the same user.
Some records may never have been acknowledged, and their producers may have sent them again; see 'group print-displaced'.
GROUP is TOPIC:NUMBER. ` + displacedDirectoryHelp,
		Example: "  pacelog group append-displaced telemetry:17 /var/lib/pacelog/displaced/19-0-export",
	}, func(s *session, arguments []string) error {
		displaced, err := recovery.OpenDisplaced(vfs.NewOS(), arguments[1], ids.Group(*groupID))
		if err != nil {
			return err
		}
		group, err := s.client.DescribeGroup(s.ctx, arguments[0])
		if err != nil {
			return err
		}
		appender := &displacedAppender{
			session: s, group: &group.Group, fromOffset: fromOffset, firstAppendedOffset: math.MaxInt64,
			mayHaveRemovedRecords: !displaced.IsExport && !s.command.Flags().Changed("from-offset"),
		}
		if err := appender.loadTopicSettings(displaced.Group, replacesValues); err != nil {
			return err
		}
		result := &appender.result
		if err := displaced.VisitBatches(appender.appendBatch); err != nil {
			return fmt.Errorf("%w. Appended %s before that; repeating the command duplicates none", err, formatCount(result.AppendedCount, "record"))
		}
		return s.printMessage(result, "Appended %s to %s, and skipped %d that it already holds.",
			formatCount(result.AppendedCount, "record"), group.Name, result.SkippedCount)
	})
	groupID = addGroupIDFlag(command)
	command.Flags().Int64Var(&fromOffset, "from-offset", 0, "ignore the batches that end before this original `offset`")
	command.Flags().BoolVar(&replacesValues, "replace-values", false, "in a compacted topic, let the records replace newer values of their keys")
	return command
}

// loadTopicSettings refuses a group that cannot take the records of the group displacedID.
func (a *displacedAppender) loadTopicSettings(displacedID ids.Group, replacesValues bool) error {
	group := a.group
	if group.ID == ids.MetadataGroup || group.Topic == controller.OffsetsTopic {
		return fmt.Errorf("only the cluster appends to %s; repeat the changes that 'pacelog group print-displaced' shows", group.Name)
	}
	if group.ID != displacedID {
		return fmt.Errorf("the directory holds the group with ID %d, but %s has ID %d; see 'pacelog topic describe --json'", displacedID, group.Name, group.ID)
	}
	topic, err := a.client.DescribeTopic(a.ctx, group.Topic)
	if err != nil {
		return err
	}
	if a.keepsOrder = strings.Contains(topic.CleanupPolicy, "compact"); a.keepsOrder && !replacesValues {
		return fmt.Errorf("topic %s is compacted, so each record would replace any newer value of its key; continue with --replace-values", group.Topic)
	}
	if slices.ContainsFunc(topic.Config, func(setting controller.ConfigValue) bool { return setting.Value == "LogAppendTime" }) {
		a.command.PrintErrf("warning: topic %s has message.timestamp.type=LogAppendTime, which replaces the records' timestamps\n", group.Topic)
	}
	return nil
}

func (a *displacedAppender) appendBatch(data batch.Batch) error {
	if data.GetNextOffset() <= a.fromOffset {
		return nil
	}
	if generation := raft.GetGeneration(uint64(max(0, data.GetLeaderEpoch()))); generation != a.generation {
		a.generation, a.firstAppendedOffset = generation, math.MaxInt64
	}
	var records []api.Record
	if err := data.VisitRecords(func(stored *batch.Record) bool {
		record := api.Record{Offset: stored.Offset, TimestampMillis: stored.Timestamp}
		record.Key, record.Value = bytes.Clone(stored.Key), bytes.Clone(stored.Value)
		for _, header := range stored.Headers {
			record.Headers = append(record.Headers, api.KeyValue{Key: append([]byte{}, header.Key...), Value: bytes.Clone(header.Value)})
		}
		records = append(records, record)
		return true
	}); err != nil {
		return fmt.Errorf("decode the batch at offset %d: %w", data.GetBaseOffset(), err)
	}
	isInLog, err := a.isInLog(records)
	if err != nil || isInLog {
		a.result.SkippedCount += len(records)
		a.previousOffset = max(a.previousOffset, data.GetBaseOffset())
		return err
	}
	for index := range records {
		a.addOrigin(&records[index], data)
	}
	for len(records) > 0 && err == nil {
		count := 1
		for size := measureDisplacedRecord(&records[0]); count < len(records); count++ {
			if size += measureDisplacedRecord(&records[count]); size > maxDisplacedAppendBytes {
				break
			}
		}
		err, records = a.appendRecords(records[:count]), records[count:]
	}
	return err
}

// addOrigin leaves the header of a record of data that is itself a copy within this group. If LogAppendTime has replaced
// that copy's timestamp, it restores the original one, so the copy counts as a retry of its original.
func (a *displacedAppender) addOrigin(record *api.Record, data batch.Batch) {
	const originFormat = "%d:%d:%d:%d"
	if count := len(record.Headers); count > 0 && string(record.Headers[count-1].Key) == originHeader {
		var groupID ids.Group
		var term, offset, timestamp int64
		if _, err := fmt.Sscanf(string(record.Headers[count-1].Value), originFormat, &groupID, &term, &offset, &timestamp); err == nil && groupID == a.group.ID {
			if data.HasLogAppendTime() {
				record.TimestampMillis = timestamp
			}
			return
		}
	}
	record.TimestampMillis = max(record.TimestampMillis, 0)
	origin := fmt.Appendf(nil, originFormat, a.group.ID, data.GetLeaderEpoch(), record.Offset, record.TimestampMillis)
	record.Headers = append(record.Headers, api.KeyValue{Key: []byte(originHeader), Value: origin})
}

func measureDisplacedRecord(record *api.Record) int {
	const overheadBytes = 32
	size := len(record.Key) + len(record.Value) + overheadBytes
	for _, header := range record.Headers {
		size += len(header.Key) + len(header.Value) + overheadBytes
	}
	return size
}

// isInLog reports whether the log holds the batch of records at its offsets. Compaction may have removed all but one of them.
func (a *displacedAppender) isInLog(records []api.Record) (isInLog bool, err error) {
	isRemoved := false
	for _, record := range records {
		if record.Offset >= a.firstAppendedOffset {
			return false, nil
		}
		if err := a.loadPage(record.Offset); err != nil {
			return false, fmt.Errorf("read offset %d: %w", record.Offset, err)
		}
		index, isFound := slices.BinarySearchFunc(a.page.Records, record.Offset, func(held api.Record, offset int64) int { return int(held.Offset - offset) })
		canBeRemoved := record.Offset < max(a.page.LogStart, a.page.CompactionPoint)
		if isFound && !reflect.DeepEqual(normalizeRecord(a.page.Records[index]), record) || !isFound && !canBeRemoved {
			return false, nil
		}
		isInLog, isRemoved = isInLog || isFound, isRemoved || !isFound
	}
	if !isInLog && isRemoved && a.mayHaveRemovedRecords {
		return false, fmt.Errorf("the directory holds a whole replica, and a recovery, retention or compaction has removed its offset %d from the log; "+
			"set --from-offset to the first offset that the recovery lost", records[0].Offset)
	}
	return isInLog, nil
}

func normalizeRecord(record api.Record) api.Record {
	if len(record.Headers) == 0 {
		record.Headers = nil
	}
	return record
}

// loadPage makes a.page show whether the log has a record at offset.
func (a *displacedAppender) loadPage(offset int64) error {
	isKnown := func() bool {
		return a.page != nil && (offset < a.page.LogStart || offset >= a.page.LogEnd || a.pageStart <= offset && offset < a.page.NextOffset)
	}
	for start := fmt.Sprint(offset); !isKnown(); {
		err := a.runWithRetries(func() (err error) {
			a.page, err = a.client.ReadRecords(a.ctx, a.group.Topic, a.group.Partition, url.Values{"offset": {start}, "encoding": {"base64"}})
			return err
		})
		a.pageStart = offset
		if refusal := new(api.Error); errors.As(err, &refusal) && refusal.Code == api.CodeOffsetOutOfRange {
			start = "end" // which returns the log's bounds
		} else if err != nil {
			return err
		} else if start == "end" {
			start, a.pageStart = fmt.Sprint(offset), a.page.NextOffset
		}
	}
	return nil
}

func (a *displacedAppender) appendRecords(records []api.Record) error {
	contents := slices.Clone(records)
	for index := range contents {
		contents[index].Offset = 0 // a copy has another one
	}
	identity, err := json.Marshal(contents)
	if err != nil {
		return err
	}
	response, err := a.appendOnce(identity, records)
	// An earlier run has appended these records before their predecessors, whose older values would replace them.
	if err == nil && a.keepsOrder && response.Offset < a.previousOffset {
		response, err = a.appendOnce(fmt.Appendf(identity, " after %d", a.previousOffset), records)
	}
	if err != nil {
		return fmt.Errorf("append the records from offset %d: %w", records[0].Offset, err)
	}
	a.previousOffset = response.Offset
	if a.firstAppendedOffset = min(a.firstAppendedOffset, response.Offset); response.IsDuplicate {
		a.result.SkippedCount += len(records)
	} else {
		a.result.AppendedCount += len(records)
	}
	return nil
}

// appendOnce appends records with the producer that identity names.
func (a *displacedAppender) appendOnce(identity []byte, records []api.Record) (response *api.AppendResponse, err error) {
	hash := sha256.Sum256(identity)
	query := url.Values{"partition": {fmt.Sprint(a.group.Partition)}, "producer": {fmt.Sprintf("displaced-%x", hash[:16])}, "sequence": {"0"}}
	err = a.runWithRetries(func() (err error) {
		response, err = a.client.AppendRecords(a.ctx, a.group.Topic, query, records)
		return err
	})
	return response, err
}

// runWithRetries repeats an idempotent request of the data API for up to --timeout.
func (a *displacedAppender) runWithRetries(request func() error) error {
	return retry.Policy{Interval: retryInterval, Timeout: a.connection.timeout, IsRetriable: func(err error) bool {
		refusal := new(api.Error)
		return isTransient(err) || errors.As(err, &refusal) &&
			(refusal.StatusCode == http.StatusTooManyRequests || refusal.StatusCode == http.StatusServiceUnavailable)
	}}.Run(a.ctx, request)
}
