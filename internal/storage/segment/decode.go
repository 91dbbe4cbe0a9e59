package segment

import (
	"runtime"
	"sync"
)

const (
	// minParallelBytes is the raw size from which decoding a columnar block takes much longer than waking a thread.
	minParallelBytes = 64 << 10
	// maxHelperCount bounds the blocks of one read that other goroutines decode.
	maxHelperCount = 3
)

// helperSlots bounds the helpers of all reads, so that half of the processors remain for other work.
var helperSlots = make(chan struct{}, runtime.GOMAXPROCS(0)/2)

// blockDecoder decodes the blocks of one read. While its caller decodes the first, helpers decode the next.
type blockDecoder struct {
	blocks  []Block
	helpers [1 + maxHelperCount]*decodeHelper // by the index of the block
}

type decodeHelper struct {
	running sync.WaitGroup
	buffer  *pooledBuffer
	batches []byte
	err     error
}

// startBlockDecoder expects the read to need the first neededCount of blocks.
func startBlockDecoder(blocks []Block, neededCount int) *blockDecoder {
	decoder := &blockDecoder{blocks: blocks}
	for index := 1; index < min(neededCount, len(decoder.helpers)); index++ {
		block := &blocks[index]
		if block.getCodec() != codecColumnar || block.RawBytes < minParallelBytes {
			continue
		}
		select {
		case helperSlots <- struct{}{}:
			helper := &decodeHelper{buffer: acquireBuffer(block.RawBytes + decoderSlackBytes)}
			helper.running.Go(func() { helper.batches, helper.err = block.AppendBatches(helper.buffer.bytes[:0]) })
			decoder.helpers[index] = helper
		default:
		}
	}
	return decoder
}

// appendBatches is AppendBatches of the block at index.
func (d *blockDecoder) appendBatches(destination []byte, index int) ([]byte, error) {
	if index >= len(d.helpers) || d.helpers[index] == nil {
		return d.blocks[index].AppendBatches(destination)
	}
	helper := d.helpers[index]
	helper.running.Wait()
	return append(destination, helper.batches...), helper.err
}

// waitForHelpers ends the use of d.
func (d *blockDecoder) waitForHelpers() {
	for _, helper := range d.helpers {
		if helper != nil {
			helper.running.Wait()
			helper.buffer.release()
			<-helperSlots
		}
	}
}
