package kafka

import (
	"bytes"
	"fmt"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
)

// maxExpandedBatchBytes bounds a batch that compression.type decompresses. It is below the smallest default fetch
// limit of a client, 1,000,000 bytes. A larger batch compresses well by itself.
const maxExpandedBatchBytes = 960 << 10

var errProducerSetAppendTime = fmt.Errorf("%w: the batch selects LogAppendTime, which a producer may not set", batch.ErrInvalidRecord)

// prepareBatch validates one batch of the request, and returns it as the node is to store it.
func (p *produce) prepareBatch(records batch.Batch, config *controller.TopicConfig) (batch.Batch, batch.Fingerprints, error) {
	if len(records) > config.MaxMessageBytes {
		return nil, batch.Fingerprints{}, fmt.Errorf("%w: %d bytes exceed max.message.bytes, which is %d", batch.ErrTooLarge, len(records), config.MaxMessageBytes)
	}
	// The node keeps the batch, which must not keep the rest of the frame.
	needsCopy := len(records) < p.frameBytes/2 || len(p.partitions) > 1
	isSentCompressed := len(records) >= batch.HeaderBytes && records.IsCompressed()
	if isSentCompressed {
		p.connection.socket.LeaveLoop() // decompression may take long, or wait for its turn
	}
	if isSentCompressed && config.DecompressesBatches {
		var err error
		records, err = records.Decompress(func(size int) bool {
			return size <= min(config.MaxMessageBytes, maxExpandedBatchBytes) && p.reserveExpansion(size)
		})
		if err != nil {
			return nil, batch.Fingerprints{}, err
		}
		needsCopy = needsCopy && records.IsCompressed()
	}
	rules := config.GetRecordRules(time.Now)
	if rules.IsTransactional = p.transactionalID != ""; isSentCompressed {
		rules.MaxRecordBytes = config.MaxDecompressedRecordBytes
	}
	fingerprint, err := rules.Validate(records)
	if err != nil {
		p.limitRecordErrors(err)
		return nil, batch.Fingerprints{}, err
	}
	if records.HasLogAppendTime() {
		return nil, batch.Fingerprints{}, errProducerSetAppendTime
	}
	if needsCopy {
		records = bytes.Clone(records)
	}
	if config.UsesLogAppendTime {
		records.SetLogAppendTime(time.Now().UnixMilli())
	}
	return records, fingerprint, nil
}

// unrestrictedConfig accepts every batch that any topic does.
var unrestrictedConfig = controller.TopicConfig{MaxMessageBytes: batch.MaxBytes}

// reserveExpansion covers a decompressed batch or a list of invalid records. The request already holds memory, so it may not wait for more.
func (p *produce) reserveExpansion(size int) bool {
	if !p.reserved.TryGrow(p.getCost() + p.copyBytes + size) {
		return false
	}
	p.expandedBytes += size
	return true
}
