// Package backup copies a running cluster to a directory, and restores that into a new cluster. It runs in the
// command line tool, over the admin API. docs/contributing/formats.md describes the directory.
package backup

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
)

const formatVersion = 1

// manifest lists the files of one complete backup. Replacing it commits the next.
type manifest struct {
	Format         int                      `json:"format"`
	ID             string                   `json:"id"`
	Cluster        ids.Cluster              `json:"cluster,string"`
	ClusterVersion version.Cluster          `json:"cluster_version"`
	StartTime      time.Time                `json:"start_time"`
	Catalog        file                     `json:"catalog"` // a controller.Export, in the metadata group's directory
	Groups         map[ids.Group]*groupCopy `json:"groups"`

	SplitTransactions []SplitTransactions `json:"split_transactions,omitempty"`
	// WriterVersion is version.NewestCluster of the release that wrote the backup. Those up to 0.5.0 omit it.
	WriterVersion version.Cluster `json:"writer_version,omitempty"`
}

// file is immutable, and named by its checksum.
type file struct {
	SHA256    string `json:"sha256"`
	SizeBytes int64  `json:"size_bytes"`
}

// groupCopy is a snapshot of one group. While it is being copied, Chunks covers only the start of Offsets.
type groupCopy struct {
	Name      string          `json:"name"`
	Cluster   ids.Cluster     `json:"cluster,string"`
	Offsets   segment.Range   `json:"offsets"`
	History   replica.History `json:"history"`
	State     file            `json:"state"`
	Producers []producerFile  `json:"producers"`
	Chunks    []chunk         `json:"chunks"` // contiguous
	// LostRanges were given up by a recovery before the snapshot.
	LostRanges []segment.Range `json:"lost_ranges,omitempty"`
	// IsTruncated means that Offsets starts above the log start in State. Only version 0.3.0 wrote such copies.
	IsTruncated bool `json:"is_truncated,omitempty"`

	lostSettings *node.ExportedSettings // of the snapshot; they are saved in the catalog
	isAtCut      bool                   // the snapshot is one of cut.snapshots
	// hasLateDeletion means that Offsets may lack records which DeleteRecords removed after the consumer offsets were taken.
	hasLateDeletion bool
}

type producerFile struct {
	file
	Name string `json:"name"`
}

// chunk is a file of concatenated blocks.
type chunk struct {
	file
	segment.Range
	// No record of the chunk is replaced by one below CleanPoint. Records below CompactionPoint may have replaced some.
	CleanPoint      int64 `json:"clean_point"`
	CompactionPoint int64 `json:"compaction_point"`
	// MaxPassPoint is CompactionPoint without the ranges that a recovery has given up. It is nil if the two are equal.
	MaxPassPoint *int64 `json:"max_pass_point,omitempty"`
	// RawBytes is the uncompressed size. It is nil if version 0.3.0 has written any part of the chunk.
	RawBytes *int64 `json:"raw_bytes,omitempty"`
}

func (c *chunk) getMaxPassPoint() int64 {
	if c.MaxPassPoint == nil {
		return c.CompactionPoint
	}
	return *c.MaxPassPoint
}

// addBlock extends the chunk by block, which isLost marks as the placeholder of a range that a recovery has given up.
func (c *chunk) addBlock(block segment.Block, isLost bool) {
	passPoint := c.getMaxPassPoint()
	if !isLost {
		passPoint = max(passPoint, block.CompactionPoint)
	}
	c.End, c.CompactionPoint, c.MaxPassPoint = block.End, max(c.CompactionPoint, block.CompactionPoint), nil
	if passPoint != c.CompactionPoint {
		c.MaxPassPoint = &passPoint
	}
	if c.RawBytes != nil {
		c.RawBytes = new(*c.RawBytes + int64(block.RawBytes))
	}
}

func (g *groupCopy) listFiles() []file {
	files := []file{g.State}
	for _, producers := range g.Producers {
		files = append(files, producers.file)
	}
	for _, chunk := range g.Chunks {
		files = append(files, chunk.file)
	}
	return files
}

func (g *groupCopy) sumChunkBytes() (byteCount int64) {
	for _, chunk := range g.Chunks {
		byteCount += chunk.SizeBytes
	}
	return byteCount
}

// Summary describes a backup.
type Summary struct {
	ID      string      `json:"id"`
	Cluster ids.Cluster `json:"cluster,string"`
	// StartTime precedes every acknowledgement whose append the backup lacks.
	StartTime  time.Time `json:"start_time"`
	GroupCount int       `json:"group_count"`
	SizeBytes  int64     `json:"size_bytes"`
	// CopiedBytes is what the command has transferred.
	CopiedBytes int64 `json:"copied_bytes"`
	// TruncatedGroups lack their first records.
	TruncatedGroups []string `json:"truncated_groups,omitempty"`
	// SplitTransactions ended during a backup without a cut, so a restore may show them in only some of their groups.
	SplitTransactions []SplitTransactions `json:"split_transactions,omitempty"`
}

func (m *manifest) summarize(copiedBytes int64) *Summary {
	summary := &Summary{ID: m.ID, Cluster: m.Cluster, StartTime: m.StartTime, GroupCount: len(m.Groups), CopiedBytes: copiedBytes}
	summary.SplitTransactions = m.SplitTransactions
	for _, group := range m.Groups {
		for _, listed := range group.listFiles() {
			summary.SizeBytes += listed.SizeBytes
		}
		if group.IsTruncated {
			summary.TruncatedGroups = append(summary.TruncatedGroups, group.Name)
		}
	}
	slices.Sort(summary.TruncatedGroups)
	return summary
}

// writeChecksummedJSON replaces path with a line of JSON and a line with its SHA-256.
func writeChecksummedJSON(path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return replaceFile(path, fmt.Appendf(content, "\n%s\n", computeChecksum(content)))
}

func readChecksummedJSON(path string, value any) error {
	stored, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content, checksum, _ := bytes.Cut(stored, []byte("\n"))
	if string(checksum) != computeChecksum(content)+"\n" {
		return fmt.Errorf("%w: %s fails its checksum", ErrDamaged, path)
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("decode %s, which a newer release may have written: %w", path, err)
	}
	return nil
}
