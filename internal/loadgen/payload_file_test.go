package loadgen

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func writePayloadFile(t *testing.T, name string, content []byte) Payload {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return Payload(filePayloadPrefix + path)
}

func formatJSONValue(index int) []byte { return fmt.Appendf(nil, `{"n":%d}`, 1000+index) }
func formatProtobufValue(index int) []byte {
	return binary.AppendUvarint([]byte{8}, uint64(1000+index))
}

// writeRecordFile writes recordCount records whose keys alternate between a and b, except that record 7 has key c.
func writeRecordFile(t *testing.T, recordCount int, formatValue func(int) []byte) Payload {
	var content []byte
	for index := range recordCount {
		key, value := "ab"[index%2], formatValue(index)
		if index == 7 {
			key = 'c'
		}
		content = binary.LittleEndian.AppendUint16(append(content, make([]byte, 8)...), 1)
		content = binary.LittleEndian.AppendUint32(content, uint32(len(value)))
		content = append(append(content, key), value...)
	}
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	return writePayloadFile(t, "events.records.zst", encoder.EncodeAll(content, nil))
}

// sendRecords sends about recordCount records through each workload, without a schedule.
func sendRecords(t *testing.T, driver Driver, config Config, recordCount int) (*Result, error) {
	config.Verify = true
	runner, err := Start(t.Context(), driver, config)
	require.NoError(t, err)
	for _, workload := range runner.config.Workloads {
		if err := runner.Preload(t.Context(), workload.Name, int64(recordCount*workload.RecordBytes-1)); err != nil {
			require.Equal(t, runner.getExhaustionError(), err)
		}
	}
	return runner.Finish(t.Context())
}

func TestGroupsReceiveFileRecordsUnchangedInOrderAndOnce(t *testing.T) {
	payload, driver := writeRecordFile(t, 40, formatJSONValue), newMemoryDriver(2)
	result, err := sendRecords(t, driver, Config{TailCount: 1, Workloads: []Workload{
		{Name: "first", Payload: payload, Groups: []int{1}, KeyCount: 1},
		{Name: "second", Payload: payload, Groups: []int{0}, KeyCount: 1},
		{Name: "third", Payload: payload, Groups: []int{1}, KeyCount: 1, RecordsPerBatch: 5},
	}}, 30)
	require.ErrorContains(t, err, "group 1 reached the end of the 40 records")
	require.NoError(t, result.Verification.Err())
	require.EqualValues(t, 70, result.Verification.AcknowledgedCount)
	for group, log := range driver.logs {
		for position, record := range log {
			require.Equal(t, formatJSONValue((20*group+position)%40), record.Value)
		}
	}
	require.Equal(t, "c", string(driver.logs[0][7].Key[4:]))
}

func TestRepeatedFileValuesStayValidAndDistinct(t *testing.T) {
	for name, format := range map[string]struct {
		formatValue func(int) []byte
		isValid     func([]byte) bool
	}{"JSON": {formatJSONValue, json.Valid}, "protobuf": {formatProtobufValue, isProtobufMessage}} {
		t.Run(name, func(t *testing.T) {
			workload, driver := Workload{Payload: writeRecordFile(t, 10, format.formatValue), RepeatFile: true}, newMemoryDriver(1)
			result, err := sendRecords(t, driver, Config{Workloads: []Workload{workload}, TailCount: 1}, 200)
			require.NoError(t, err)
			require.NoError(t, result.Verification.Err())
			require.GreaterOrEqual(t, len(driver.logs[0]), 200)
			values := map[string]bool{}
			for _, record := range driver.logs[0] {
				require.True(t, format.isValid(record.Value), "%q", record.Value)
				values[string(record.Value)] = true
			}
			require.Len(t, values, len(driver.logs[0]))
		})
	}
}

func TestVerifierFindsViolationsInFileRecords(t *testing.T) {
	type log = []storedRecord
	deleteRecord := func(index int) func(log) log {
		return func(records log) log { return slices.Delete(records, index, index+1) }
	}
	for name, test := range map[string]struct {
		isCompacted bool
		rewrite     func(log) log
		expected    []Violation
	}{
		"loss":                         {false, deleteRecord(5), []Violation{Lost}},
		"compaction":                   {true, deleteRecord(5), nil},
		"compaction of an only record": {true, deleteRecord(7), []Violation{Lost}},
		"compaction of a last record":  {true, deleteRecord(18), []Violation{Lost}},
		"duplication":                  {false, func(records log) log { return renumber(append(records, records[5])) }, []Violation{Duplicated}},
		"damaged value": {false, func(records log) log {
			records[5].Value[2] ^= 1
			return records
		}, []Violation{Corrupted, Lost}},
		"wrong key": {false, func(records log) log {
			records[5].Key = records[6].Key
			return records
		}, []Violation{Corrupted, Lost}},
		"reordering": {false, func(records log) log {
			records[5], records[6] = records[6], records[5]
			return renumber(records)
		}, []Violation{Reordered, WrongOffset}},
	} {
		t.Run(name, func(t *testing.T) {
			driver := newMemoryDriver(1)
			driver.rewrite = test.rewrite
			workload := Workload{Payload: writeRecordFile(t, 20, formatJSONValue), KeyCount: 1}
			result, err := sendRecords(t, driver, Config{Workloads: []Workload{workload}, IsCompacted: test.isCompacted}, 20)
			require.NoError(t, err)
			require.ElementsMatch(t, test.expected, slices.Collect(maps.Keys(result.Verification.Violations)))
		})
	}
}

func TestPayloadLinesOmitEmptyAndDuplicateValues(t *testing.T) {
	workload := Workload{Payload: writePayloadFile(t, "events.txt", []byte("\ufeffone\r\n\none\nthree"))}
	require.NoError(t, workload.LoadPayload())
	require.Equal(t, []fileRecord{{0, []byte("one")}, {1, []byte("three")}}, workload.file.records)
	require.Equal(t, 4, workload.RecordBytes)
}

func TestInvalidPayloadFilesAreNamed(t *testing.T) {
	for expected, payload := range map[string]Payload{
		"no such file":                     Payload(filePayloadPrefix + filepath.Join(t.TempDir(), "absent")),
		"no record with a value":           writePayloadFile(t, "empty.txt", []byte("\n")),
		"header of record 0 is truncated":  writePayloadFile(t, "a.records", make([]byte, 13)),
		"has 23 bytes, but only 14 remain": writePayloadFile(t, "a.records", append(make([]byte, 10), 9, 0, 0, 0)),
		"magic number mismatch":            writePayloadFile(t, "a.zst", []byte("not compressed")),
		"cannot repeat":                    writePayloadFile(t, "a.txt", []byte("one\ntwo\n")),
	} {
		_, err := Start(t.Context(), newMemoryDriver(1), Config{Workloads: []Workload{{Payload: payload, RepeatFile: true}}})
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, string(payload))
	}
}
