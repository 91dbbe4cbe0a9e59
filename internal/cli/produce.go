package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/retry"
)

const (
	maxProduceBufferBytes  = 64 << 20
	maxProduceRequestBytes = 16 << 20 // a node refuses a request above 32 MiB
	maxListedRangeCount    = 20
	minClientBatchBytes    = 512 // the lowest limit that franz-go accepts
	recordsFormat          = "records"
)

type produceOptions struct {
	format    *choice
	key       string
	keyField  string
	group     int32
	firstLine int
}

func newProduceCommand() *cobra.Command {
	options := produceOptions{format: newChoice("lines", "jsonl", recordsFormat)}
	command := &cobra.Command{
		Use:   "produce TOPIC [FILE]",
		Short: "Append each line of a file or of standard input as a record",
		Long: `Append each line of a file or of standard input as a record. Blank lines are skipped; line
terminators and a byte order mark are not stored. Records with the same key go to the same partition, in order.

--format records reads the output of 'consume --json', and keeps each record's partition, timestamp, key,
value and headers. Create the topic with the partition count of the original.

The first bad line ends the command: every line before it is written, and none from it on.`,
		Example: `  echo hello | pacelog produce events
  pacelog produce telemetry trucks.jsonl --key-field truck_id
  pacelog produce telemetry trucks.jsonl --key-field truck_id --from-line 1207
  pacelog consume events --json | pacelog produce events-copy --format records`,
		Args: requireArguments("TOPIC", "[FILE]"),
	}
	flags := command.Flags()
	flags.Var(options.format, "format", "jsonl refuses a line that is not one JSON value; records reads the output of 'consume --json'")
	flags.StringVar(&options.keyField, "key-field", "", "take the key from this JSON `field` (a.b for a nested one); implies --format jsonl")
	flags.StringVar(&options.key, "key", "", "`key` of every record")
	flags.Int32Var(&options.group, "group", 0, "append to the partition with this `number` (default: chosen by key)")
	flags.IntVar(&options.firstLine, "from-line", 1, "skip the lines before this `number`")
	command.MarkFlagsMutuallyExclusive("key", "key-field")
	connection := addKafkaFlags(command)
	output := addOutputFlags(command)

	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.format.value == recordsFormat && slices.ContainsFunc([]string{"key", "key-field", "group"}, flags.Changed) {
			return errors.New("--format records takes the key and the group from each line; remove --key, --key-field and --group")
		}
		path := append(arguments, "-")[1]
		input, err := openInput(command, path)
		if err != nil {
			return err
		}
		defer input.Close()
		p, err := newProducer(command.Context(), connection, arguments[0], options, flags.Changed("group"))
		if err != nil {
			return err
		}
		if path == "-" && isTerminal(command.InOrStdin()) {
			command.PrintErrln("Type one record per line; Ctrl-D ends the input.")
		}
		if options.format.value == recordsFormat && p.topic.usesLogAppendTime {
			command.PrintErrf("warning: topic %s has message.timestamp.type=LogAppendTime, which replaces the records' timestamps\n", arguments[0])
		}
		result, err := p.run(command.Context(), input, connection.timeout)
		if count := p.blankLineCount.Load(); count > 0 {
			command.PrintErrf("Skipped %s.\n", formatCount(int(count), "blank line"))
		}
		if err != nil && !output.isJSON {
			return err
		}
		return errors.Join(err, output.printMessage(result, "Wrote %s to topic %s.", formatCount(result.RecordCount, "record"), arguments[0]))
	}
	return command
}

// produceResult accounts for every input line: a non-blank line from --from-line to LastSentLine was
// written unless it is listed, and no later line was.
type produceResult struct {
	RecordCount  int   `json:"record_count"`
	LastSentLine int   `json:"last_sent_line"`
	RefusedLines []int `json:"refused_lines,omitempty"`
	UnknownLines []int `json:"unknown_lines,omitempty"`
}

// producer appends lines and tracks the outcome of each.
type producer struct {
	client *kgo.Client
	// largeRecordClient is nil without --format records; see sendLargeRecord.
	largeRecordClient *kgo.Client
	topic             *topicInfo
	options           produceOptions
	keyField          keyField
	failed            chan struct{} // closed at the first failed record

	blankLineCount atomic.Int64
	requests       *produceRequestCounter
	transfers      *transferMonitor
	compressor     *slowLinkCompressor

	mutex        sync.Mutex
	result       produceResult
	pendingLines map[int]int64 // requests.endedCount when each was sent
	progressTime time.Time     // of the last answer, or of the send that ended an idle period
	failure      error
	isFinished   bool
}

// produceRequestCounter tells whether the client may have sent a record twice, which it does not report itself.
type produceRequestCounter struct {
	endedCount      atomic.Int64
	hasLostResponse atomic.Bool
}

// OnBrokerE2E implements kgo.HookBrokerE2E.
func (c *produceRequestCounter) OnBrokerE2E(_ kgo.BrokerMetadata, key int16, exchange kgo.BrokerE2E) {
	if key == kmsg.Produce.Int16() {
		c.endedCount.Add(1)
		c.hasLostResponse.CompareAndSwap(false, exchange.Err() != nil)
	}
}

// mayHaveRetried applies to a record that was sent when endedCount was startCount, and has just been answered.
func (c *produceRequestCounter) mayHaveRetried(startCount int64) bool {
	return c.hasLostResponse.Load() || c.endedCount.Load() > startCount+1
}

func newProducer(ctx context.Context, connection *connectionFlags, topicName string, options produceOptions, hasGroup bool) (*producer, error) {
	client, topic, err := connection.openTopic(ctx, topicName)
	if err != nil {
		return nil, err
	}
	client.Close()
	if topic.isReadOnly {
		return nil, fmt.Errorf("this user has no right to produce to topic %s; see 'pacelog acl add'. Nothing was written", topicName)
	}
	gzip, err := kgo.DefaultCompressor(kgo.GzipCompression())
	if err != nil {
		return nil, err
	}
	requests, compressor := &produceRequestCounter{}, &slowLinkCompressor{gzip: gzip}
	clientOptions := []kgo.Opt{
		kgo.WithHooks(requests),
		kgo.DefaultProduceTopic(topicName),
		kgo.MaxBufferedBytes(maxProduceBufferBytes),
		kgo.MaxBufferedRecords(100_000),
		kgo.BrokerMaxWriteBytes(maxProduceRequestBytes),
		kgo.ProducerBatchMaxBytes(int32(max(topic.maxBatchBytes, minClientBatchBytes))),
		kgo.WithCompressor(compressor),
		kgo.StopProducerOnDataLossDetected(),
	}
	if hasGroup {
		if err := topic.validateGroup(options.group); err != nil {
			return nil, err
		}
	}
	isCopy := options.format.value == recordsFormat
	if hasGroup || isCopy {
		clientOptions = append(clientOptions, kgo.RecordPartitioner(kgo.ManualPartitioner()))
	}
	if topic.isCompacted && !isCopy && options.key == "" && options.keyField == "" {
		return nil, fmt.Errorf("topic %s is compacted by key, so records need --key or --key-field; nothing was written", topicName)
	}
	if client, err = kgo.NewClient(append(connection.getKafkaOptions(), clientOptions...)...); err != nil {
		return nil, err
	}
	var largeRecordClient *kgo.Client
	if isCopy {
		if largeRecordClient, err = newLargeRecordClient(append(connection.getKafkaOptions(), clientOptions...), topic.maxBatchBytes); err != nil {
			client.Close()
			return nil, err
		}
	}
	return &producer{
		client: client, largeRecordClient: largeRecordClient, topic: topic, options: options, keyField: newKeyField(options.keyField), compressor: compressor,
		failed: make(chan struct{}), pendingLines: map[int]int64{}, requests: requests, transfers: &connection.transfers,
	}, nil
}

// run appends input until its end, a bad line, a failed record or the end of ctx, and then waits for the
// records in flight. It gives up after timeout without an answer.
func (p *producer) run(ctx context.Context, input io.Reader, timeout time.Duration) (produceResult, error) {
	defer p.client.Close()
	lines := newLineReader(input)
	if p.largeRecordClient != nil {
		defer p.largeRecordClient.Close()
		lines.setMaxBytes(maxRecordLineBytes)
	}
	stalled, markStalled := context.WithCancelCause(context.Background())
	defer markStalled(nil)
	go p.watchProgress(stalled, markStalled, timeout)

	// A read of standard input cannot be interrupted, so it may outlive this call.
	inputErrs := make(chan error, 1)
	go func() { inputErrs <- p.sendLines(stalled, lines) }()
	var err error
	select {
	case err = <-inputErrs:
	case <-ctx.Done():
		err = errors.New("interrupted")
	case <-p.failed:
	case <-stalled.Done():
	}
	p.mutex.Lock()
	p.isFinished = true
	p.mutex.Unlock()
	for stalled.Err() == nil && p.hasPendingLines() {
		_ = p.client.Flush(stalled) // fails only when stalled is done
		if p.largeRecordClient != nil {
			_ = p.largeRecordClient.Flush(stalled)
		}
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	result := p.result
	result.RefusedLines = slices.Sorted(slices.Values(result.RefusedLines))
	result.UnknownLines = slices.Clone(result.UnknownLines)
	for line := range p.pendingLines {
		result.UnknownLines = append(result.UnknownLines, line)
	}
	slices.Sort(result.UnknownLines)
	if err = errors.Join(p.failure, context.Cause(stalled), err); err != nil {
		err = fmt.Errorf("%w. %s", err, result.describeOutcome(p.options.firstLine))
	}
	return result, err
}

func (p *producer) hasPendingLines() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.pendingLines) > 0
}

func (p *producer) watchProgress(ctx context.Context, markStalled context.CancelCauseFunc, timeout time.Duration) {
	for retry.Sleep(ctx, timeout/10) {
		p.mutex.Lock()
		if len(p.pendingLines) > 0 && p.transfers.hasTimedOut(p.progressTime, timeout) {
			markStalled(fmt.Errorf("no append was acknowledged within --timeout %s; see 'pacelog cluster status'", timeout))
		}
		p.mutex.Unlock()
	}
}

func (p *producer) sendLines(ctx context.Context, lines *lineReader) error {
	for {
		previousLine := max(lines.lineNumber, p.options.firstLine-1)
		line, err := lines.readLine()
		if err == io.EOF {
			p.blankLineCount.Add(int64(max(0, lines.lineNumber-previousLine)))
			return nil
		}
		p.blankLineCount.Add(int64(max(0, lines.lineNumber-previousLine-1)))
		if lines.lineNumber < p.options.firstLine && (err == nil || errors.Is(err, errBinaryLine)) {
			continue
		}
		var record *kgo.Record
		if err == nil {
			record, err = p.buildRecord(line)
		}
		if err != nil {
			return fmt.Errorf("line %d %w", lines.lineNumber, err)
		}
		lineNumber, recordBytes := lines.lineNumber, measureRecord(record)
		if recordBytes > p.getMaxBatchedBytes() {
			if !p.sendLargeRecord(ctx, lineNumber, record) {
				return nil
			}
			continue
		}
		if !p.startLine(lineNumber) {
			return nil
		}
		p.client.Produce(context.Background(), record, func(_ *kgo.Record, err error) { p.finishLine(lineNumber, err) })
		p.compressor.measureLink(recordBytes, p.client.Flush)
	}
}

func (p *producer) buildRecord(line []byte) (*kgo.Record, error) {
	parseLine := p.parseValueLine
	if p.options.format.value == recordsFormat {
		parseLine = p.parseRecordLine
	}
	record, err := parseLine(line)
	if err != nil {
		return nil, err
	}
	if size, limit := measureRecord(record), p.getMaxBatchedBytes(); size > limit {
		if p.largeRecordClient != nil {
			return record, checkLargeRecord(record, p.topic.maxBatchBytes)
		}
		return nil, fmt.Errorf("has %d bytes with its key; the topic's max.message.bytes allows %d", size, limit)
	}
	return record, nil
}

// getMaxBatchedBytes returns the largest result of measureRecord that is sure to fit into an uncompressed batch.
func (p *producer) getMaxBatchedBytes() int {
	const batchOverheadBytes = 100 // the batch header and the record's lengths
	return p.topic.maxBatchBytes - batchOverheadBytes
}

func measureRecord(record *kgo.Record) int {
	const headerOverheadBytes = 8
	size := len(record.Key) + len(record.Value)
	for _, header := range record.Headers {
		size += len(header.Key) + len(header.Value) + headerOverheadBytes
	}
	return size
}

func (p *producer) parseRecordLine(line []byte) (*kgo.Record, error) {
	record, err := parsePrintedRecord(line)
	switch {
	case err != nil:
		return nil, fmt.Errorf("is not a record as 'consume --json' prints it: %w", err)
	case record.Partition < 0 || int(record.Partition) >= len(p.topic.groups):
		return nil, fmt.Errorf("has group %d, but topic %s has the groups 0 to %d; see 'pacelog topic alter --groups'",
			record.Partition, p.topic.name, len(p.topic.groups)-1)
	case record.Key == nil && p.topic.isCompacted:
		return nil, fmt.Errorf("has no key, but topic %s is compacted by key", p.topic.name)
	}
	return record, nil
}

func (p *producer) parseValueLine(line []byte) (record *kgo.Record, err error) {
	record = &kgo.Record{Value: line, Partition: p.options.group}
	if p.options.format.value == "jsonl" || p.options.keyField != "" {
		if err := validateJSON(line); err != nil {
			return nil, err
		}
	}
	if p.options.key != "" {
		record.Key = []byte(p.options.key)
	} else if p.options.keyField != "" {
		if record.Key, err = p.keyField.extractKey(line); err != nil {
			return nil, err
		}
	}
	return record, nil
}

// startLine registers a line as sent, unless the run is over.
func (p *producer) startLine(lineNumber int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isFinished || p.failure != nil {
		return false
	}
	if len(p.pendingLines) == 0 {
		p.progressTime = time.Now()
	}
	p.pendingLines[lineNumber] = p.requests.endedCount.Load()
	p.result.LastSentLine = lineNumber
	return true
}

func (p *producer) finishLine(lineNumber int, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	mayHaveRetried := p.requests.mayHaveRetried(p.pendingLines[lineNumber])
	delete(p.pendingLines, lineNumber)
	p.progressTime = time.Now()
	switch {
	case err == nil:
		p.result.RecordCount++
		return
	case isRefusal(err) && !mayHaveRetried:
		p.result.RefusedLines = append(p.result.RefusedLines, lineNumber)
	default:
		p.result.UnknownLines = append(p.result.UnknownLines, lineNumber)
	}
	if p.failure == nil {
		p.failure = fmt.Errorf("line %d: %w", lineNumber, err)
		close(p.failed)
	}
}

// isRefusal reports whether err shows that the last attempt did not write the record.
func isRefusal(err error) bool {
	refusals := []error{kerr.TopicAuthorizationFailed, kerr.ClusterAuthorizationFailed, kerr.MessageTooLarge, kerr.InvalidRecord}
	return slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) })
}

func (r produceResult) describeOutcome(firstLine int) string {
	if r.RecordCount == 0 && len(r.UnknownLines) == 0 {
		return "Nothing was written."
	}
	written := fmt.Sprintf("Written: %s from lines %d-%d", formatCount(r.RecordCount, "record"), max(firstLine, 1), r.LastSentLine)
	if r.RecordCount == 0 {
		written = fmt.Sprintf("No record of lines %d-%d was acknowledged", max(firstLine, 1), r.LastSentLine)
	}
	if len(r.RefusedLines)+len(r.UnknownLines) == 0 {
		return fmt.Sprintf("%s. Not written: line %d and later. Continue with --from-line %[2]d.", written, r.LastSentLine+1)
	}
	if len(r.RefusedLines) > 0 {
		written += ". Refused among them: lines " + formatLineRanges(r.RefusedLines)
	}
	if len(r.UnknownLines) > 0 {
		written += ". May or may not be written: lines " + formatLineRanges(r.UnknownLines)
	}
	return fmt.Sprintf("%s. Not written: line %d and later.", written, r.LastSentLine+1)
}

// formatLineRanges renders sorted line numbers as "3-5, 9".
func formatLineRanges(lines []int) string {
	var ranges []string
	for len(lines) > 0 && len(ranges) < maxListedRangeCount {
		length := 1
		for length < len(lines) && lines[length] == lines[0]+length {
			length++
		}
		text := fmt.Sprint(lines[0])
		if length > 1 {
			text += fmt.Sprintf("-%d", lines[length-1])
		}
		ranges, lines = append(ranges, text), lines[length:]
	}
	if len(lines) > 0 {
		ranges = append(ranges, fmt.Sprintf("and %d more up to line %d (--json lists all)", len(lines), lines[len(lines)-1]))
	}
	return strings.Join(ranges, ", ")
}
