package kafka

import (
	"bytes"
	"fmt"
	"regexp"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/version"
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
		err := p.connection.server.checkZstdWindow(records)
		if err == nil && config.DecompressesBatches {
			records, err = records.Decompress(func(size int) bool {
				return size <= min(config.MaxMessageBytes, maxExpandedBatchBytes) && p.reserveExpansion(size)
			})
		}
		if err != nil {
			return nil, batch.Fingerprints{}, err
		}
		needsCopy = needsCopy && records.IsCompressed()
	}
	fingerprint, err := batch.Validate(records, config.Compact)
	if err == nil && isSentCompressed && config.MaxDecompressedRecordBytes > 0 {
		err = records.CheckRecordSizes(config.MaxDecompressedRecordBytes)
	}
	if err != nil {
		return nil, batch.Fingerprints{}, err
	}
	if records.HasLogAppendTime() {
		return nil, batch.Fingerprints{}, errProducerSetAppendTime
	}
	if needsCopy {
		records = bytes.Clone(records)
	}
	return records, fingerprint, config.ApplyTimestampRules(records, time.Now)
}

// unrestrictedConfig accepts every batch that any topic does.
var unrestrictedConfig = controller.TopicConfig{MaxMessageBytes: batch.MaxBytes}

// sequenceReusingSoftware matches franz-go before 1.22.2, which gives a cancelled batch's sequences to new records.
var sequenceReusingSoftware = regexp.MustCompile(`^kgo v?1\.((1?\d|2[01])\.|22\.([01]\b|2-))`)

// franzGoClientID is the default of franz-go. Up to 1.20 it names its software only on its first connection to a node,
// and an application can change that name.
const franzGoClientID = "kgo"

// hasStableTimestamps reports whether the client is known to repeat the timestamps in a retry. Any other may take the
// time again, as sarama and KafkaJS do. Their retry must not even be refused: KafkaJS may then renumber it.
func (p *produce) hasStableTimestamps(sent batch.Batch) bool {
	c := p.connection
	// No option of franz-go changes its leader epoch of -1. sarama and KafkaJS send 0.
	hasFranzGoEncoding := p.header.version >= 9 && sent.GetLeaderEpoch() == -1
	// Any version of franz-go omits its name after two connection resets, and its application may build the batches.
	mayBeOldFranzGo := c.library == "" && (hasFranzGoEncoding || p.clientID == franzGoClientID && !c.omitsSoftwareName)
	return c.library == Java || c.library == Librdkafka || c.reusesSequences || mayBeOldFranzGo
}

// hasUniqueSequences reports whether the client is known to raise its epoch after a failed batch. It then resends its
// other batches, so the refusal of a true retry would duplicate them.
func (p *produce) hasUniqueSequences() bool {
	library := p.connection.library
	return library == Java || library == Librdkafka || library == Sarama
}

// reserveExpansion covers a decompressed batch. The request already holds memory, so it may not wait for more.
func (p *produce) reserveExpansion(size int) bool {
	if !p.reserved.TryGrow(p.getCost() + p.copyBytes + size) {
		return false
	}
	p.expandedBytes += size
	return true
}

// checkZstdWindow refuses a batch that a node of the previous release could not decompress.
func (s *Server) checkZstdWindow(records batch.Batch) error {
	windowBytes := records.GetZstdWindowBytes()
	if windowBytes <= batch.MaxDecompressedBytes || s.node.GetCatalog().ClusterVersion >= version.Cluster3 {
		return nil
	}
	return fmt.Errorf("%w: its zstd window of %d bytes needs `pacelog cluster finalize-upgrade`; until then use compression level 20 or lower",
		batch.ErrInvalidRecord, windowBytes)
}
