package cli

import (
	"context"
	"net/url"
	"strconv"

	"pacelog/internal/api"
)

const (
	maxPrefetchBytes = 64 << 20
	// prefetchOverheadBytes is charged for each page, record and header.
	prefetchOverheadBytes = 128
)

type pagePosition struct {
	group  int32
	offset int64
}

// prefetchPages reads the starts of the known ranges into memory, which retention could pass while other groups are
// searched. readNextPage repeats a read that has failed here, and reports it.
func (c *filteredConsumer) prefetchPages(ctx context.Context, groups []int32) {
	c.prefetchedPages = map[pagePosition]*api.RecordPage{}
	totalBytes, recordCount := 0, uint64(0)
	hasRoom := func() bool {
		return totalBytes < maxPrefetchBytes && (c.options.maxCount == 0 || recordCount < c.options.maxCount)
	}
	for _, group := range groups {
		for offset := c.ranges[group].next; offset < c.ranges[group].end && hasRoom(); {
			page, err := c.readPage(ctx, group, url.Values{"offset": {strconv.FormatInt(offset, 10)}})
			if err != nil || page.NextOffset <= offset {
				break
			}
			c.prefetchedPages[pagePosition{group, offset}], offset = page, page.NextOffset
			totalBytes, recordCount = totalBytes+measurePage(page), recordCount+uint64(len(page.Records))
		}
	}
}

func measurePage(page *api.RecordPage) int {
	byteCount := prefetchOverheadBytes
	for _, record := range page.Records {
		byteCount += prefetchOverheadBytes + len(record.Key) + len(record.Value)
		for _, header := range record.Headers {
			byteCount += prefetchOverheadBytes + len(header.Key) + len(header.Value)
		}
	}
	return byteCount
}
