package httpdriver

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"pacelog/internal/loadgen"
	"pacelog/internal/retry"
)

const maxEventBytes = 64 << 20

// retryRead calls read on one server after another until it succeeds, is refused for good, or ctx ends.
func retryRead(ctx context.Context, serverIndex int, read func(serverIndex int) error) error {
	for ; ; serverIndex++ {
		err := read(serverIndex)
		if refusal, isAnswered := errors.AsType[*responseError](err); err == nil || (isAnswered && !refusal.isRetriable()) || !retry.Sleep(ctx, retryBackoff) {
			return err
		}
	}
}

// GetEndOffsets implements loadgen.Driver.
func (d *Driver) GetEndOffsets(ctx context.Context) ([]int64, error) {
	offsets := make([]int64, d.GetGroupCount())
	for group := range offsets {
		var page struct {
			LogEnd int64 `json:"log_end"`
		}
		if err := retryRead(ctx, d.chooseServer(group, 0), func(serverIndex int) error {
			return d.call(ctx, d.client, http.MethodGet, serverIndex, fmt.Sprintf("/partitions/%d/records?offset=end&max_bytes=1", group), nil, &page)
		}); err != nil {
			return nil, err
		}
		offsets[group] = page.LogEnd
	}
	return offsets, nil
}

// Read implements loadgen.Driver, with one stream of events per group.
func (d *Driver) Read(ctx context.Context, positions map[int]int64, visit loadgen.Visitor) error {
	tails, ctx := errgroup.WithContext(ctx)
	for group, offset := range positions {
		tails.Go(func() error {
			return retryRead(ctx, d.chooseServer(group, group), func(serverIndex int) error {
				return d.followGroup(ctx, serverIndex, group, &offset, visit)
			})
		})
	}
	return tails.Wait()
}

// followGroup advances offset until the stream ends, which is always an error.
func (d *Driver) followGroup(ctx context.Context, serverIndex, group int, offset *int64, visit loadgen.Visitor) error {
	start := strconv.FormatInt(*offset, 10)
	if *offset == loadgen.EarliestOffset {
		start = "start"
	}
	body, err := d.openResponse(ctx, d.client, http.MethodGet, serverIndex, fmt.Sprintf("/partitions/%d/tail?encoding=base64&offset=%s", group, start), nil)
	if err != nil {
		return err
	}
	defer body.Close()
	lines := bufio.NewScanner(body)
	lines.Buffer(make([]byte, 64<<10), maxEventBytes)
	var record struct {
		Offset int64  `json:"offset"`
		Key    []byte `json:"key_base64"`
		Value  []byte `json:"value_base64"`
	}
	for lines.Scan() {
		if line := lines.Bytes(); bytes.HasPrefix(line, []byte(`data: {"offset":`)) {
			if err := json.Unmarshal(line[len("data: "):], &record); err != nil {
				return err
			}
			visit(group, record.Offset, loadgen.Record{Key: record.Key, Value: record.Value})
			*offset = record.Offset + 1
		}
	}
	return errors.Join(io.ErrUnexpectedEOF, lines.Err())
}
