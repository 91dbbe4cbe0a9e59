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
	"pacelog/internal/raft"
	"pacelog/internal/retry"
)

// Each displaced record is appended by its own named producer, which is a hash of the record with its originHeader. Every
// run, from any directory and whatever compaction has left of its batch, repeats that append, and the log deduplicates it.

// originHeader is the last header of an appended record, with the value GROUP_ID:TERM:OFFSET:TIMESTAMP of its original.
// If a later recovery displaces that copy too, the header gives it the same producer as the original.
const originHeader = "pacelog-origin"

type displacedAppendResult struct {
	AppendedCount int `json:"appended_count"`
	// SkippedCount records were at their offsets in the log, or their producer or an earlier run had appended them again.
	SkippedCount int `json:"skipped_count"`
	// TransactionalCount records were omitted, because their transactions may be aborted or incomplete.
	TransactionalCount int `json:"transactional_count,omitempty"`
}

type displacedAppender struct {
	*session
	group      *api.Group
	fromOffset int64
	// latestOffsets holds, for each key so far, where the log has the directory's latest record, whether it was kept or any
	// run has appended it. It is nil unless the topic is compacted, where the last record of a key counts.
	latestOffsets map[string]int64
	// copyOffsets is latestOffsets for the records that this command has appended, in this run or an earlier one.
	copyOffsets map[string]int64
	// mayHaveRemovedRecords means that a record which retention or compaction has removed would count as missing.
	mayHaveRemovedRecords bool

	resends *resends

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
Some records may never have been acknowledged. Those that an idempotent Kafka producer has sent again are skipped,
but the retries of other producers cannot be recognized; see 'group print-displaced'.
The records of Kafka transactions are omitted and counted, because they may be aborted or incomplete.
GROUP is TOPIC:NUMBER. ` + displacedDirectoryHelp,
		Example: "  pacelog group append-displaced telemetry:17 /var/lib/pacelog/displaced/19-0-export",
	}, func(s *session, arguments []string) error {
		displaced, err := openDisplaced(arguments[1], *groupID)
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
		if err := appender.loadResends(displaced.VisitBatches); err != nil {
			s.command.PrintErrf("warning: records may be duplicated, because the command could not %v\n", err)
		}
		result := &appender.result
		if err := displaced.VisitBatches(appender.appendBatch); err != nil {
			return fmt.Errorf("%w. Appended %s before that; repeating the command duplicates none", err, formatCount(result.AppendedCount, "record"))
		}
		if result.TransactionalCount > 0 {
			s.command.PrintErrf("warning: omitted %s of transactions; see 'pacelog group print-displaced'\n", formatCount(result.TransactionalCount, "record"))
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
	if group.ID == ids.MetadataGroup || controller.IsInternalTopic(group.Topic) {
		return fmt.Errorf("only the cluster appends to %s; repeat the changes that 'pacelog group print-displaced' shows", group.Name)
	}
	if group.ID != displacedID {
		return fmt.Errorf("the directory holds the group with ID %d, but %s has ID %d; see 'pacelog topic describe --json'", displacedID, group.Name, group.ID)
	}
	topic, err := a.client.DescribeTopic(a.ctx, group.Topic)
	if err != nil {
		return err
	}
	if strings.Contains(topic.CleanupPolicy, "compact") {
		if !replacesValues {
			return fmt.Errorf("topic %s is compacted, so each record would replace any newer value of its key; continue with --replace-values", group.Topic)
		}
		a.latestOffsets, a.copyOffsets = map[string]int64{}, map[string]int64{}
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
	if data.IsTransactional() {
		if !data.IsControl() {
			a.result.TransactionalCount += data.GetRecordCount()
		}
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
	if resend, isFound := a.resends.findResend(data); isFound {
		return a.skipResend(data, records, resend)
	}
	isInLog, err := a.isInLog(records)
	if err != nil || isInLog {
		a.result.SkippedCount += len(records)
		for _, record := range records {
			a.noteOffset(record.Key, record.Offset)
		}
		return err
	}
	for _, record := range records {
		a.addOrigin(&record, data)
		if err := a.appendRecord(record); err != nil {
			return fmt.Errorf("append the record from offset %d: %w", record.Offset, err)
		}
	}
	return nil
}

// skipResend appends only those records of data whose resent copy precedes this command's copy of an older value of their key.
func (a *displacedAppender) skipResend(data batch.Batch, records []api.Record, resend batchPosition) error {
	for _, record := range records {
		offset := resend.offset + record.Offset - data.GetBaseOffset()
		if resend.isInLog && offset < a.copyOffsets[string(record.Key)] {
			a.addOrigin(&record, data)
			if err := a.appendRecord(record); err != nil {
				return fmt.Errorf("append the record from offset %d: %w", record.Offset, err)
			}
			continue
		}
		if a.result.SkippedCount++; resend.isInLog {
			a.noteOffset(record.Key, offset)
		}
	}
	return nil
}

// addOrigin leaves the header of a record of data that is itself a copy within this group. If LogAppendTime has replaced
// that copy's timestamp, it restores the original one, so the copy counts as a retry of its original. No copy has a Kafka
// producer, so such a record is an application's own.
func (a *displacedAppender) addOrigin(record *api.Record, data batch.Batch) {
	const originFormat = "%d:%d:%d:%d"
	if count := len(record.Headers); count > 0 && data.GetProducerID() < 0 && string(record.Headers[count-1].Key) == originHeader {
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

// loadPage makes a.page show whether the log has a record at offset. A committed read would stop at an open transaction.
func (a *displacedAppender) loadPage(offset int64) error {
	isKnown := func() bool {
		return a.page != nil && (offset < a.page.LogStart || offset >= a.page.LogEnd || a.pageStart <= offset && offset < a.page.NextOffset)
	}
	for start := fmt.Sprint(offset); !isKnown(); {
		err := a.runWithRetries(func() (err error) {
			query := url.Values{"offset": {start}, "encoding": {"base64"}, "isolation": {"read_uncommitted"}}
			a.page, err = a.client.ReadRecords(a.ctx, a.group.Topic, a.group.Partition, query)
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

func (a *displacedAppender) appendRecord(record api.Record) error {
	record.Offset = 0 // a copy has another one
	identity, err := json.Marshal(record)
	if err != nil {
		return err
	}
	if exceedsBatchLimit(record) { // The producer's name still depends on the header.
		record.Headers = record.Headers[:len(record.Headers)-1]
	}
	response, err := a.appendOnce(identity, record)
	// An earlier run has appended this record before an older value of its key, which would replace it.
	if previousOffset := a.latestOffsets[string(record.Key)]; err == nil && response.Offset < previousOffset {
		response, err = a.appendOnce(fmt.Appendf(identity, " after %d", previousOffset), record)
	}
	if err != nil {
		return err
	}
	a.noteOffset(record.Key, response.Offset)
	if a.copyOffsets != nil {
		a.copyOffsets[string(record.Key)] = response.Offset
	}
	if a.firstAppendedOffset = min(a.firstAppendedOffset, response.Offset); response.IsDuplicate {
		a.result.SkippedCount++
	} else {
		a.result.AppendedCount++
	}
	return nil
}

// exceedsBatchLimit reports whether no value of max.message.bytes admits record.
func exceedsBatchLimit(record api.Record) bool {
	stored := batch.Record{Key: record.Key, Value: record.Value, Timestamp: record.TimestampMillis}
	for _, header := range record.Headers {
		stored.Headers = append(stored.Headers, batch.Header{Key: string(header.Key), Value: header.Value})
	}
	return len(batch.Build([]batch.Record{stored})) > batch.MaxBytes
}

func (a *displacedAppender) noteOffset(key []byte, offset int64) {
	if a.latestOffsets != nil {
		a.latestOffsets[string(key)] = max(a.latestOffsets[string(key)], offset)
	}
}

// appendOnce appends record with the producer that identity names.
func (a *displacedAppender) appendOnce(identity []byte, record api.Record) (response *api.AppendResponse, err error) {
	hash := sha256.Sum256(identity)
	query := url.Values{"partition": {fmt.Sprint(a.group.Partition)}, "producer": {fmt.Sprintf("displaced-%x", hash[:16])}, "sequence": {"0"}}
	err = a.runWithRetries(func() (err error) {
		response, err = a.client.AppendRecords(a.ctx, a.group.Topic, query, []api.Record{record})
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
