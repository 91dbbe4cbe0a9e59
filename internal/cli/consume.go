package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/retry"
)

const (
	// idlePollTimeout is how long a bounded read waits before it checks for a removed end of the log.
	idlePollTimeout = time.Second
	// fetchMaxWait bounds how long a long poll of idle groups holds up the other groups of its node.
	fetchMaxWait = 250 * time.Millisecond
	// topicPollInterval is how often --follow looks for added groups.
	topicPollInterval = 2 * time.Second
	// maxExtensionCount bounds how often compaction may move the end of a group's range.
	maxExtensionCount = 10
	// initialFetchBytes lets the first records arrive early on a slow link. The limit doubles with each response.
	initialFetchBytes  = 256 << 10
	maxFetchBytes      = 50 << 20
	maxGroupFetchBytes = 1 << 20

	startTimestamp, endTimestamp = -2, -1 // as in Kafka's ListOffsets
)

type consumeOptions struct {
	from          string
	groups        []int32
	isFollowing   bool
	maxCount      uint64
	isJSON        bool
	isEveryGroup  bool
	isMappedOnly  bool
	isUncommitted bool
}

// getIsolationLevel returns the value for Kafka's requests.
func (o *consumeOptions) getIsolationLevel() int8 {
	if o.isUncommitted {
		return 0
	}
	return 1
}

func newConsumeCommand() *cobra.Command {
	var options consumeOptions
	command := &cobra.Command{
		Use:   "consume TOPIC",
		Short: "Print a topic's records, one per line",
		Long: `Print a topic's records, one per line, up to the end that the topic had when the command started.
Each partition is printed in order; different partitions interleave. A compacted partition is read further if newer
records may have replaced unread ones. The exit code is 1 if records were deleted before they were read.
Of Kafka transactions, only the committed ones are printed, and a partition ends at its first open one.

--json prints JSON Lines with group (the partition), offset, time, timestamp_ms, key, value and headers. time is
null for a timestamp outside the years 0 to 9999. A key or value that is not UTF-8 is given as key_base64
or value_base64. Use it for values that may contain line breaks, and with 'produce --format records' to copy a topic.

--key, --since and --until filter on the server, through --server. Times are the records' timestamps, in any
order. --key searches every partition, last those that the key maps to or has mapped to, and --follow then
watches only the latter. On a large topic, --mapped-groups saves the search of the others.`,
		Example: `  pacelog consume events
  pacelog consume telemetry --from end --follow --json
  pacelog consume telemetry --group 3 --from 1200 --count 10
  pacelog consume telemetry --from 15m
  pacelog consume telemetry --key truck-17 --since 24h --until 1h`,
		Args: requireArguments("TOPIC"),
	}
	flags := command.Flags()
	flags.StringVar(&options.from, "from", "start", "`position`: start, end, an offset, an age such as 15m, or an RFC 3339 time")
	flags.Int32SliceVar(&options.groups, "group", nil, "read only the partitions with these `numbers`; not a consumer group (default: all)")
	flags.Lookup("group").DefValue = ""
	flags.BoolVarP(&options.isFollowing, "follow", "f", false, "keep printing new records")
	flags.Uint64VarP(&options.maxCount, "count", "n", 0, "stop after this `number` of records")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON Lines")
	flags.String("key", "", "print only records with this `key`")
	flags.String("since", "", "print only records from this `time` on: an age such as 15m, or an RFC 3339 time")
	flags.String("until", "", "print only records before this `time`")
	flags.BoolVar(&options.isEveryGroup, "all-groups", false, "with --key and --follow, watch every partition")
	flags.BoolVar(&options.isMappedOnly, "mapped-groups", false, "read only the partitions that --key maps to")
	flags.BoolVar(&options.isUncommitted, "uncommitted", false, "also print the records of open and aborted transactions")
	command.MarkFlagsMutuallyExclusive("group", "all-groups", "mapped-groups")
	connection := addKafkaFlags(command)

	command.RunE = func(command *cobra.Command, arguments []string) error {
		filter, err := buildFilterQuery(flags)
		if err != nil {
			return err
		}
		if len(filter) > 0 {
			return consumeFiltered(command, connection, arguments[0], options, filter)
		}
		client, topic, err := connection.openTopic(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		defer client.Close()
		isolation := kgo.ReadCommitted()
		if options.isUncommitted {
			isolation = kgo.ReadUncommitted()
		}
		poller, err := kgo.NewClient(append(connection.getKafkaOptions(),
			kgo.FetchIsolationLevel(isolation), kgo.KeepControlRecords(), // A marker is no sign of compaction.
			kgo.FetchMaxWait(fetchMaxWait), kgo.ConsumeResetOffset(kgo.NoResetOffset()),
			kgo.MetadataMaxAge(5*topicPollInterval), // the node that it asks first may not know an added group yet
		)...)
		if err != nil {
			return err
		}
		defer poller.Close()
		c := &consumer{
			client: client, poller: poller, transfers: &connection.transfers, topic: topic, options: options, timeout: connection.timeout,
			output: bufio.NewWriterSize(command.OutOrStdout(), 256<<10), warnings: command.ErrOrStderr(),
		}
		if err := c.findRanges(command.Context()); err != nil {
			return err
		}
		if err := c.run(command.Context()); err != nil {
			return err
		}
		return c.checkCompleteness()
	}
	return command
}

// offsetRange is what remains to be read of one group.
type offsetRange struct {
	next, end int64
	// isCompacted is set if compaction may have removed records of the range, in favor of ones past its end.
	isCompacted    bool
	firstSkipped   int64 // the offset for which isCompacted was set
	extensionCount int
}

// extendRange moves the end of a compacted range that has been read. No record of it was replaced by one from end on.
func (r *offsetRange) extendRange(end int64) error {
	if r.isCompacted = false; end <= r.end {
		return nil
	}
	if r.extensionCount++; r.extensionCount > maxExtensionCount {
		return fmt.Errorf("compaction overtook the read %d times, so the output may lack keys; read the output faster", r.extensionCount)
	}
	r.end = end
	return nil
}

type consumer struct {
	client       *kgo.Client
	poller       *kgo.Client // separate, because its long polls hold up other fetches on their connections
	transfers    *transferMonitor
	topic        *topicInfo
	options      consumeOptions
	timeout      time.Duration
	output       *bufio.Writer
	warnings     io.Writer
	ranges       map[int32]*offsetRange // of the unfinished groups
	printedCount uint64
	deletedCount int64 // of the offsets that were deleted before they were read
	hasWarned    bool  // of a value that is not one line
	latestTopic  atomic.Pointer[kadm.TopicDetail]
}

func (c *consumer) checkCompleteness() error {
	if c.deletedCount > 0 {
		return fmt.Errorf("the output is incomplete: it lacks %s", formatCount(int(c.deletedCount), "deleted offset"))
	}
	return nil
}

func (c *consumer) findRanges(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	groups := c.options.groups
	for _, group := range groups {
		if err := c.topic.validateGroup(group); err != nil {
			return err
		}
	}
	if len(groups) == 0 {
		groups = c.topic.groups
	}
	from, timestamp := c.options.from, int64(startTimestamp)
	offset, offsetErr := strconv.ParseUint(from, 10, 63)
	if parsed, isTime := parseTimestamp(from); isTime && offsetErr != nil {
		timestamp = parsed
	} else if from == "end" {
		timestamp = endTimestamp
	} else if from != "start" && offsetErr != nil {
		return fmt.Errorf("--from %q is not start, end, an offset, an age such as 15m, or a time such as 2027-01-31T08:00:00Z", from)
	}
	// If no record has the timestamp, the client asks for the log end afterwards. That may be past a newer record.
	ends, err := c.listOffsets(ctx, groups, endTimestamp)
	if err != nil {
		return err
	}
	starts, err := c.listOffsets(ctx, groups, timestamp)
	if err != nil {
		return err
	}
	c.ranges = map[int32]*offsetRange{}
	for _, group := range groups {
		remaining := &offsetRange{next: min(starts[group], ends[group]), end: ends[group]}
		if offsetErr == nil {
			if int64(offset) < remaining.next || int64(offset) > remaining.end {
				return fmt.Errorf("--from %d is outside group %d, which starts at offset %d and ends at %d", offset, group, remaining.next, remaining.end)
			}
			remaining.next = int64(offset)
		}
		if c.options.isFollowing || remaining.next < remaining.end {
			c.ranges[group] = remaining
		}
	}
	return nil
}

// listOffsets retries until every one of groups has answered, because a group may be between leaders.
func (c *consumer) listOffsets(ctx context.Context, groups []int32, timestamp int64) (map[int32]int64, error) {
	offsets := map[int32]int64{}
	for {
		var listed kadm.ListedOffsets
		var err error
		if timestamp == endTimestamp && !c.options.isUncommitted {
			listed, err = kadm.NewClient(c.client).ListCommittedOffsets(ctx, c.topic.name)
		} else {
			listed, err = kadm.NewClient(c.client).ListOffsetsAfterMilli(ctx, timestamp, c.topic.name)
		}
		var missing []int32
		for _, group := range groups {
			if answer, isListed := listed.Lookup(c.topic.name, group); isListed && answer.Err == nil && answer.Offset >= 0 {
				offsets[group] = answer.Offset
			} else if _, isKnown := offsets[group]; !isKnown {
				missing = append(missing, group)
			}
		}
		if len(missing) == 0 {
			return offsets, nil
		}
		if authErr := new(kadm.AuthError); errors.As(err, &authErr) {
			return nil, c.newAuthorizationError()
		}
		if !retry.Sleep(ctx, retryInterval) {
			return nil, c.newTimeoutError(missing)
		}
	}
}

func (c *consumer) newAuthorizationError() error {
	return fmt.Errorf("this user has no right to consume topic %s; see 'pacelog acl add'", c.topic.name)
}

func (c *consumer) newTimeoutError(groups []int32) error {
	return fmt.Errorf("no answer within --timeout %s from %s of topic %s (%s); see 'pacelog cluster status'",
		c.timeout, formatCount(len(groups), "group"), c.topic.name, formatList(groups))
}

func (c *consumer) run(ctx context.Context) error {
	offsets := map[int32]kgo.Offset{}
	for group, remaining := range c.ranges {
		offsets[group] = kgo.NewOffset().At(remaining.next)
	}
	fetchBytes := int32(initialFetchBytes)
	c.poller.UpdateFetchMaxBytes(fetchBytes, fetchBytes)
	c.poller.AddConsumePartitions(map[string]map[int32]kgo.Offset{c.topic.name: offsets})
	if c.options.isFollowing {
		watchCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		go c.watchTopic(watchCtx)
	}
	for progressTime := time.Now(); len(c.ranges) > 0; {
		if err := c.applyTopicChange(); err != nil {
			return err
		}
		pollCtx, cancel := context.WithTimeout(ctx, idlePollTimeout)
		fetches := c.poller.PollFetches(pollCtx)
		cancel()
		if !fetches.Empty() {
			fetchBytes = min(2*fetchBytes, maxFetchBytes)
			c.poller.UpdateFetchMaxBytes(fetchBytes, min(fetchBytes, maxGroupFetchBytes))
		}
		if err := c.printRecords(ctx, fetches); err != nil || len(c.ranges) == 0 {
			return err
		}
		for _, failure := range fetches.Errors() {
			if failure.Topic == "" && errors.Is(failure.Err, pollCtx.Err()) {
				continue
			}
			if err := c.handleFetchError(ctx, failure.Partition, failure.Err); err != nil {
				return err
			}
		}
		switch {
		case ctx.Err() != nil && c.options.isFollowing:
			return nil
		case ctx.Err() != nil:
			return errors.New("interrupted")
		case c.options.isFollowing || !fetches.Empty():
			progressTime = time.Now()
		case c.transfers.hasTimedOut(progressTime, c.timeout):
			return c.newTimeoutError(slices.Sorted(maps.Keys(c.ranges)))
		case c.transfers.getIdleDuration() >= idlePollTimeout: // more fetches would compete for a slow link
			if err := c.finishEmptyRanges(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// watchTopic updates latestTopic until ctx ends.
func (c *consumer) watchTopic(ctx context.Context) {
	for retry.Sleep(ctx, topicPollInterval) {
		requestCtx, cancel := context.WithTimeout(ctx, c.timeout)
		details, err := kadm.NewClient(c.client).ListTopicsWithInternal(requestCtx, c.topic.name)
		cancel()
		if detail, isListed := details[c.topic.name]; err == nil && isListed && detail.Err == nil {
			c.latestTopic.Store(&detail)
		}
	}
}

func newRecreatedTopicError(name string) error {
	return fmt.Errorf("topic %s was deleted and created again", name)
}

// applyTopicChange starts to read the groups that the topic has gained, from their first record.
func (c *consumer) applyTopicChange() error {
	detail := c.latestTopic.Swap(nil)
	if detail == nil {
		return nil
	}
	if detail.ID != c.topic.id {
		return newRecreatedTopicError(c.topic.name)
	}
	for group := range detail.Partitions {
		if c.ranges[group] == nil && len(c.options.groups) == 0 {
			c.ranges[group] = &offsetRange{}
			c.poller.AddConsumePartitions(map[string]map[int32]kgo.Offset{c.topic.name: {group: kgo.NewOffset().At(0)}})
		}
	}
	return nil
}

// handleFetchError continues, with a warning, after records that were deleted before they could be read.
func (c *consumer) handleFetchError(ctx context.Context, group int32, fetchErr error) error {
	remaining := c.ranges[group]
	switch {
	case errors.Is(fetchErr, kerr.TopicAuthorizationFailed):
		return c.newAuthorizationError()
	case remaining == nil && group >= 0:
		return nil
	case errors.Is(fetchErr, kerr.OffsetOutOfRange):
		ctx, cancel := context.WithTimeout(ctx, c.timeout)
		defer cancel()
		starts, err := c.listOffsets(ctx, []int32{group}, startTimestamp)
		if err != nil {
			return err
		}
		if start := starts[group]; start > remaining.next {
			c.warnOfDeletion(group, start)
			c.poller.RemoveConsumePartitions(map[string][]int32{c.topic.name: {group}})
			c.poller.AddConsumePartitions(map[string]map[int32]kgo.Offset{c.topic.name: {group: kgo.NewOffset().At(start)}})
			return c.advance(ctx, group, start)
		}
	}
	return fmt.Errorf("read group %d of topic %s: %w", group, c.topic.name, fetchErr)
}

func (c *consumer) warnOfDeletion(group int32, start int64) {
	c.deletedCount += start - c.ranges[group].next
	fmt.Fprintf(c.warnings, "warning: offsets %d to %d of group %d were deleted before they were read\n", c.ranges[group].next, start-1, group)
}

func (c *consumer) newEncoder() *json.Encoder {
	encoder := json.NewEncoder(c.output)
	encoder.SetEscapeHTML(false)
	return encoder
}

func (c *consumer) printRecords(ctx context.Context, fetches kgo.Fetches) (err error) {
	defer func() { err = cmp.Or(err, c.output.Flush()) }() // also after an error, so that the last line is whole
	encoder := c.newEncoder()
	for record := range fetches.RecordsAll() {
		if err := c.skipCompactedOffsets(ctx, record.Partition, record.Offset); err != nil {
			return err
		}
		if c.ranges[record.Partition] == nil {
			continue
		}
		if !record.Attrs.IsControl() {
			if err := c.printRecord(encoder, record); err != nil {
				return fmt.Errorf("print offset %d of group %d: %w", record.Offset, record.Partition, err)
			}
			if c.printedCount++; c.printedCount == c.options.maxCount {
				clear(c.ranges)
			}
		}
		if err := c.advance(ctx, record.Partition, record.Offset+1); err != nil {
			return err
		}
	}
	return nil
}

func (c *consumer) printRecord(encoder *json.Encoder, record *kgo.Record) error {
	if c.options.isJSON {
		return encoder.Encode(newPrintedRecord(record))
	}
	if !c.hasWarned && !isTextLine(record.Value) {
		c.hasWarned = true
		fmt.Fprintf(c.warnings, "warning: offset %d of group %d is a tombstone, is blank or is not one line of text; only --json prints such records exactly\n",
			record.Offset, record.Partition)
	}
	if _, err := c.output.Write(record.Value); err != nil {
		return err
	}
	return c.output.WriteByte('\n')
}

// skipCompactedOffsets advances to next over offsets that have no record.
func (c *consumer) skipCompactedOffsets(ctx context.Context, group int32, next int64) error {
	for remaining := c.ranges[group]; remaining != nil && remaining.next < next && !c.options.isFollowing; remaining = c.ranges[group] {
		if !remaining.isCompacted {
			remaining.isCompacted, remaining.firstSkipped = true, remaining.next
		}
		if err := c.advance(ctx, group, min(next, remaining.end)); err != nil {
			return err
		}
	}
	return nil
}

func (c *consumer) advance(ctx context.Context, group int32, next int64) error {
	remaining := c.ranges[group]
	if remaining == nil {
		return nil
	}
	if remaining.next = next; next < remaining.end || c.options.isFollowing {
		return nil
	}
	if remaining.isCompacted && !c.options.isUncommitted && c.hasAbortedRecord(ctx, group, remaining.firstSkipped) {
		remaining.isCompacted = false
	}
	if remaining.isCompacted { // The Kafka protocol does not tell the compaction point, but the log end bounds it.
		end, err := c.getLogEnd(ctx, group)
		if err == nil {
			err = remaining.extendRange(end)
		}
		if err != nil {
			return fmt.Errorf("read group %d of topic %s: %w", group, c.topic.name, err)
		}
	}
	if next >= remaining.end {
		delete(c.ranges, group)
		c.poller.PauseFetchPartitions(map[string][]int32{c.topic.name: {group}})
	}
	return nil
}

// getLogEnd asks for one group, whereas listOffsets asks for all of the topic's.
func (c *consumer) getLogEnd(ctx context.Context, group int32) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	for {
		partition := kmsg.NewListOffsetsRequestTopicPartition()
		partition.Partition, partition.Timestamp = group, endTimestamp
		request := kmsg.NewPtrListOffsetsRequest()
		request.IsolationLevel = c.options.getIsolationLevel()
		request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: c.topic.name, Partitions: []kmsg.ListOffsetsRequestTopicPartition{partition}}}
		response, err := request.RequestWith(ctx, c.client)
		if err == nil && len(response.Topics) == 1 && len(response.Topics[0].Partitions) == 1 && response.Topics[0].Partitions[0].ErrorCode == 0 {
			return response.Topics[0].Partitions[0].Offset, nil
		}
		if !retry.Sleep(ctx, retryInterval) {
			return 0, c.newTimeoutError([]int32{group})
		}
	}
}

// finishEmptyRanges ends the groups whose last records were removed by compaction. The client skips such
// a range without delivering anything, so it is fetched once more here. Failures are left to the next call.
func (c *consumer) finishEmptyRanges(ctx context.Context) error {
	fetchCtx, cancel := context.WithTimeout(ctx, idlePollTimeout)
	defer cancel()
	for group, remaining := range c.ranges {
		next, isFound := c.findNextRecord(fetchCtx, group, remaining.next, c.options.getIsolationLevel())
		if !isFound {
			continue
		}
		if err := c.skipCompactedOffsets(ctx, group, next); err != nil {
			return err
		}
	}
	return nil
}

// hasAbortedRecord reports whether the log still has a record at an offset that the read has skipped. Compaction removes
// aborted records, so it has then not reached that offset, and aborts explain all later skips too.
func (c *consumer) hasAbortedRecord(ctx context.Context, group int32, offset int64) bool {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	next, isFound := c.findNextRecord(ctx, group, offset, 0)
	return isFound && next == offset
}

// findNextRecord fetches once. It returns the offset of the first record or marker, or else where the response ends.
func (c *consumer) findNextRecord(ctx context.Context, group int32, offset int64, isolationLevel int8) (next int64, isFound bool) {
	leader, _, _ := c.poller.PartitionLeader(c.topic.name, group)
	partition := kmsg.NewFetchRequestTopicPartition()
	partition.Partition, partition.FetchOffset, partition.PartitionMaxBytes = group, offset, 1<<20
	request := kmsg.NewPtrFetchRequest()
	request.IsolationLevel = isolationLevel
	request.Topics = []kmsg.FetchRequestTopic{{Topic: c.topic.name, TopicID: c.topic.id, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
	response, err := request.RequestWith(ctx, c.client.Broker(int(leader)))
	if err != nil || len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1 {
		return 0, false
	}
	options := kgo.ProcessFetchPartitionOpts{Offset: offset, Topic: c.topic.name, Partition: group, KeepControlRecords: true}
	fetched, next := kgo.ProcessFetchPartition(options, &response.Topics[0].Partitions[0], kgo.DefaultDecompressor(), nil)
	if len(fetched.Records) > 0 {
		next = fetched.Records[0].Offset
	}
	return next, fetched.Err == nil
}
