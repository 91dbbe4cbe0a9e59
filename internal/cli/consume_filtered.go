package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/internal/retry"
)

var errCountReached = errors.New("--count records are printed")

// parseTimestamp converts an age or an RFC 3339 time to Unix milliseconds.
func parseTimestamp(text string) (timestamp int64, isValid bool) {
	if age, err := time.ParseDuration(text); err == nil && age >= 0 {
		return max(0, time.Now().Add(-age).UnixMilli()), true
	}
	instant, err := time.Parse(time.RFC3339, text)
	return max(0, instant.UnixMilli()), err == nil
}

// buildFilterQuery returns the read parameters for --key, --since and --until.
func buildFilterQuery(flags *pflag.FlagSet) (url.Values, error) {
	query := url.Values{}
	if flag := flags.Lookup("key"); flag.Changed {
		query.Set("key", flag.Value.String())
	}
	var previous int64
	for _, name := range []string{"since", "until"} {
		if flag := flags.Lookup(name); flag.Changed {
			timestamp, isValid := parseTimestamp(flag.Value.String())
			if !isValid {
				return nil, fmt.Errorf("--%s %q is not an age such as 15m, or a time such as 2027-01-31T08:00:00Z", name, flag.Value)
			}
			if timestamp < previous {
				return nil, fmt.Errorf("--until %s is before --since", flag.Value)
			}
			previous = timestamp
			query.Set(name+"_ms", strconv.FormatInt(timestamp, 10))
		}
	}
	return query, nil
}

// filteredConsumer reads through the HTTP API, because the Kafka protocol cannot filter.
type filteredConsumer struct {
	consumer
	server      *api.Client
	topicName   string
	topicID     string // of the first response that had one
	filter      url.Values
	keyBounds   sync.Map // by group; see getKeyBound
	unmappedErr error    // of searchUnmappedGroups

	prefetchedPages map[pagePosition]*api.RecordPage
}

func consumeFiltered(command *cobra.Command, connection *connectionFlags, topic string, options consumeOptions, filter url.Values) error {
	if _, err := strconv.ParseUint(options.from, 10, 63); err != nil && options.from != "start" && options.from != "end" {
		return fmt.Errorf("with a filter, --from is start, end or an offset, not %q; give a time as --since", options.from)
	}
	hasOnlyBrokers := func() bool { return connection.flags.Changed("brokers") && !connection.flags.Changed("server") }
	hasOnlyBrokersFlag := hasOnlyBrokers()
	if err := connection.load(); err != nil {
		return err
	}
	if hasOnlyBrokersFlag || hasOnlyBrokers() {
		return errors.New("--key, --since and --until use the HTTP API; give --server instead of --brokers")
	}
	server, err := connection.newAdminClient()
	if err != nil {
		return err
	}
	c := &filteredConsumer{server: server, topicName: topic, filter: filter, consumer: consumer{
		options: options, timeout: connection.timeout, ranges: map[int32]*offsetRange{},
		output: bufio.NewWriter(command.OutOrStdout()), warnings: command.ErrOrStderr(),
	}}
	err = c.readGroups(command.Context())
	if err == nil || errors.Is(err, errCountReached) || options.isFollowing && command.Context().Err() != nil {
		return errors.Join(c.output.Flush(), c.checkCompleteness(), c.unmappedErr)
	}
	return err
}

func (c *filteredConsumer) readGroups(ctx context.Context) error {
	groups, err := c.listGroups(ctx)
	if err != nil {
		return err
	}
	if c.options.isFollowing && c.selectsGroupsByKey() {
		watchCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		go c.watchKeyBounds(watchCtx)
	}
	// All ranges are fixed before any output, which may block, so that a later deletion in any group is noticed.
	if err := c.visitGroups(ctx, groups, c.findRange); err != nil {
		return err
	}
	// The key's own groups are printed even if an unrelated one is unavailable.
	if c.unmappedErr = c.searchUnmappedGroups(ctx, groups); errors.Is(c.unmappedErr, errCountReached) || ctx.Err() != nil {
		err, c.unmappedErr = c.unmappedErr, nil
		return cmp.Or(err, ctx.Err())
	} else if c.unmappedErr != nil && c.options.isFollowing {
		fmt.Fprintf(c.warnings, "warning: %v\n", c.unmappedErr)
	}
	for {
		if err := c.visitGroups(ctx, groups, c.readGroup); err != nil || !c.options.isFollowing {
			return err
		}
		if !retry.Sleep(ctx, fetchMaxWait) {
			return nil
		}
		if groups, err = c.listGroups(ctx); err != nil {
			return err
		}
	}
}

// searchUnmappedGroups reads the groups that the key does not map to, once. A copy of a grown topic keeps each record's
// group, but not the earlier group counts that explain it. Those records are the older ones, so they are printed first.
func (c *filteredConsumer) searchUnmappedGroups(ctx context.Context, mappedGroups []int32) error {
	if !c.selectsGroupsByKey() || c.options.isMappedOnly || c.options.from == "end" {
		return nil
	}
	groups, err := c.fetchGroups(ctx, nil)
	if groups = slices.DeleteFunc(groups, func(group int32) bool { return c.ranges[group] != nil }); len(groups) == 0 {
		return err
	}
	fmt.Fprintf(c.warnings, "Searching the other %s first; --mapped-groups omits that.\n", formatCount(len(groups), "group"))
	c.prefetchPages(ctx, mappedGroups)
	minOffset, _ := strconv.ParseInt(c.options.from, 10, 64) // 0 for "start"; it need not lie within these groups
	return c.visitGroups(ctx, groups, func(ctx context.Context, group int32) error {
		// One request fixes the range and reads its start, which retention could pass before a second.
		page, err := c.readPage(ctx, group, url.Values{"offset": {"start"}})
		if err != nil {
			return err
		}
		remaining := c.setRange(group, page)
		if position := (pagePosition{group, remaining.next}); remaining.next >= minOffset && len(page.Records) > 0 {
			c.prefetchedPages[position] = page
			defer delete(c.prefetchedPages, position)
		}
		if remaining.next = max(remaining.next, min(minOffset, remaining.end)); minOffset >= remaining.end {
			return nil
		}
		return c.readGroup(ctx, group)
	})
}

func (c *filteredConsumer) visitGroups(ctx context.Context, groups []int32, visit func(context.Context, int32) error) error {
	for _, group := range groups {
		if err := visit(ctx, group); err != nil {
			return fmt.Errorf("read group %d of topic %s: %w", group, c.topicName, err)
		}
	}
	return nil
}

// checkTopicID refuses a response about another topic of the same name, to which the ranges do not apply.
func (c *filteredConsumer) checkTopicID(topicID string) error {
	if c.topicID = cmp.Or(c.topicID, topicID); topicID != "" && topicID != c.topicID {
		return newRecreatedTopicError(c.topicName)
	}
	return nil
}

func (c *filteredConsumer) getReadEnd(page *api.RecordPage) int64 {
	if page.StableEnd != nil && !c.options.isUncommitted {
		return *page.StableEnd
	}
	return page.LogEnd
}

// findRange starts a group's range at --from, or after the first records if they do not match.
func (c *filteredConsumer) findRange(ctx context.Context, group int32) error {
	page, err := c.readPage(ctx, group, url.Values{"offset": {c.options.from}, "max_bytes": {"1"}})
	if err == nil {
		c.setRange(group, page)
	}
	return err
}

// setRange starts a group's range at the first record of page, or after an empty page.
func (c *filteredConsumer) setRange(group int32, page *api.RecordPage) *offsetRange {
	remaining := &offsetRange{next: page.NextOffset, end: c.getReadEnd(page), isCompacted: page.IsCompacted}
	if len(page.Records) > 0 {
		remaining.next = page.Records[0].Offset
	}
	c.ranges[group] = remaining
	return remaining
}

func (c *filteredConsumer) selectsGroupsByKey() bool {
	return c.filter.Get("key") != "" && !c.options.isEveryGroup && len(c.options.groups) == 0 // librdkafka spreads an empty key
}

func (c *filteredConsumer) listGroups(ctx context.Context) ([]int32, error) {
	if len(c.options.groups) > 0 {
		return slices.Compact(slices.Sorted(slices.Values(c.options.groups))), nil
	}
	var query url.Values
	if c.selectsGroupsByKey() {
		query = url.Values{"key": c.filter["key"]}
	}
	return c.fetchGroups(ctx, query)
}

// fetchGroups returns the groups that the key of query maps to, or for a nil query all.
func (c *filteredConsumer) fetchGroups(ctx context.Context, query url.Values) (groups []int32, err error) {
	topic, err := retryTransient(ctx, c.timeout, func() (*api.TopicPartitions, error) {
		return c.server.GetTopicPartitions(ctx, c.topicName, query)
	})
	if err == nil {
		err = c.checkTopicID(topic.TopicID)
	}
	switch {
	case err != nil:
		return nil, err
	case query == nil:
		for index := range topic.Partitions {
			groups = append(groups, int32(index))
		}
		return groups, nil
	case len(topic.KeyPartitions) == 0:
		return nil, errors.New("--server runs a release that cannot filter records")
	case len(c.ranges) == 0 && c.options.isFollowing:
		fmt.Fprintf(c.warnings, "Following the groups that the key maps to (%s). If producers choose others, add --all-groups.\n",
			formatList(topic.KeyPartitions))
	case len(c.ranges) == 0:
		fmt.Fprintf(c.warnings, "Reading the groups that the key maps to (%s).\n", formatList(topic.KeyPartitions))
	}
	return topic.KeyPartitions, nil
}

// readGroup prints the matching records of the group's range. With --follow, that ends at the log end of the first page.
func (c *filteredConsumer) readGroup(ctx context.Context, group int32) error {
	if c.ranges[group] == nil { // The topic has gained groups, which may also map the key to an old one.
		c.ranges[group] = &offsetRange{}
	}
	encoder, remaining := c.newEncoder(), c.ranges[group]
	if c.options.isFollowing {
		remaining.end = -1
	}
	for remaining.end < 0 || remaining.next < remaining.end {
		page, err := c.readNextPage(ctx, group)
		if err != nil {
			return err
		}
		if remaining.end < 0 {
			remaining.end = c.getReadEnd(page)
		}
		if err := c.advancePastPage(ctx, group, page); err != nil {
			return err
		}
		for _, record := range page.Records {
			if record.Offset >= remaining.end && !c.options.isFollowing {
				break
			}
			converted := &kgo.Record{
				Partition: group, Offset: record.Offset, Timestamp: time.UnixMilli(record.TimestampMillis), Key: record.Key, Value: record.Value,
			}
			for _, header := range record.Headers {
				converted.Headers = append(converted.Headers, kgo.RecordHeader{Key: string(header.Key), Value: header.Value})
			}
			if err := c.printRecord(encoder, converted); err != nil {
				return err
			}
			if c.printedCount++; c.printedCount == c.options.maxCount {
				return errCountReached
			}
		}
		if err := c.output.Flush(); err != nil {
			return err
		}
	}
	return nil
}

func (c *filteredConsumer) advancePastPage(ctx context.Context, group int32, page *api.RecordPage) error {
	remaining := c.ranges[group]
	remaining.next, remaining.isCompacted = page.NextOffset, remaining.isCompacted || page.IsCompacted
	if remaining.next < remaining.end || !remaining.isCompacted || c.options.isFollowing {
		return nil
	}
	latest, err := c.readPage(ctx, group, url.Values{"offset": {"end"}}) // The page's own label may be older than its records.
	if err != nil {
		return err
	}
	return remaining.extendRange(latest.CompactionPoint)
}

// readNextPage continues, with a warning, after records that were deleted before they could be read.
func (c *filteredConsumer) readNextPage(ctx context.Context, group int32) (*api.RecordPage, error) {
	remaining := c.ranges[group]
	if position := (pagePosition{group, remaining.next}); c.prefetchedPages[position] != nil {
		defer delete(c.prefetchedPages, position)
		return c.prefetchedPages[position], nil
	}
	page, err := c.readPage(ctx, group, url.Values{"offset": {strconv.FormatInt(remaining.next, 10)}})
	if refusal, isRefusal := errors.AsType[*api.Error](err); isRefusal && refusal.Code == api.CodeOffsetOutOfRange {
		first, err := c.readPage(ctx, group, url.Values{"offset": {"start"}})
		if err != nil {
			return nil, err
		}
		if first.LogStart > remaining.next {
			if remaining.next = max(remaining.next, c.getKeyBound(group)); first.LogStart > remaining.next {
				c.warnOfDeletion(group, first.LogStart)
			}
			return first, nil
		}
	}
	return page, err
}

func (c *filteredConsumer) readPage(ctx context.Context, group int32, query url.Values) (page *api.RecordPage, err error) {
	query.Set("encoding", "base64")
	if c.options.isUncommitted {
		query.Set("isolation", "read_uncommitted")
	}
	maps.Copy(query, c.filter)
	policy := retry.Policy{Interval: retryInterval, Timeout: c.timeout, IsRetriable: func(err error) bool {
		if refusal, isRefusal := errors.AsType[*api.Error](err); isRefusal {
			return refusal.StatusCode == http.StatusServiceUnavailable || refusal.StatusCode == http.StatusTooManyRequests
		}
		return isTransient(err)
	}}
	err = policy.Run(ctx, func() (err error) {
		for { // A quota's refusal is an answer, so --timeout does not limit that wait.
			page, err = c.server.ReadRecords(ctx, c.topicName, group, query)
			if refusal, isRefusal := errors.AsType[*api.Error](err); !isRefusal || refusal.Code != "quota_exceeded" || !retry.Sleep(ctx, retryInterval) {
				return err
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return page, c.checkTopicID(page.TopicID)
}
