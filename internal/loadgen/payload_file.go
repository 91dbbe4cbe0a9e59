package loadgen

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	filePayloadPrefix   = "file:"
	maxPayloadFileBytes = 1 << 30
	// lineKeyCount is the number of keys that the lines of a text file get in rotation.
	lineKeyCount = 20

	// A repeated value ends with its repetition number: a JSON member, or protobuf field 2047 of type fixed32.
	jsonRepetitionMember  = `,"_repetition":`
	protobufRepetitionTag = "\xfd\x7f"
)

// payloadFile is the immutable content of a payload file. Its values are distinct and not empty.
type payloadFile struct {
	records        []fileRecord
	keys           []string
	indexesByValue map[string]int
	isJSON         bool // every value is a JSON object with at least one member
}

type fileRecord struct {
	keyIndex uint32
	value    []byte
}

// readPayloadFile selects the format by the suffixes of path: .zst is compressed, .records is binary, and any
// other file has one value per line.
func readPayloadFile(path string) (*payloadFile, error) {
	content, err := readDecompressed(path)
	if err != nil {
		return nil, err
	}
	var records []Record
	if strings.HasSuffix(strings.TrimSuffix(path, ".zst"), ".records") {
		if records, err = parseBinaryRecords(content); err != nil {
			return nil, err
		}
	} else {
		records = parseLines(content)
	}
	file := &payloadFile{indexesByValue: map[string]int{}, isJSON: true}
	keyIndexes := map[string]int{}
	for _, record := range records {
		if _, isDuplicate := file.indexesByValue[string(record.Value)]; isDuplicate || len(record.Value) == 0 {
			continue
		}
		keyIndex := getOrAssignIndex(keyIndexes, string(record.Key))
		if keyIndex == len(file.keys) {
			file.keys = append(file.keys, string(record.Key))
		}
		file.indexesByValue[string(record.Value)] = len(file.records)
		file.records = append(file.records, fileRecord{uint32(keyIndex), record.Value})
		file.isJSON = file.isJSON && isJSONObject(record.Value)
	}
	if len(file.records) == 0 {
		return nil, errors.New("the file has no record with a value")
	}
	return file, nil
}

func readDecompressed(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var reader io.Reader = file
	if strings.HasSuffix(path, ".zst") {
		decoder, err := zstd.NewReader(file)
		if err != nil {
			return nil, err
		}
		defer decoder.Close()
		reader = decoder
	}
	content, err := io.ReadAll(io.LimitReader(reader, maxPayloadFileBytes+1))
	if len(content) > maxPayloadFileBytes {
		return nil, fmt.Errorf("the content exceeds %d bytes", maxPayloadFileBytes)
	}
	return content, err
}

// parseBinaryRecords reads, little-endian: an ignored timestamp (8 bytes), key size (2), value size (4), key, value.
func parseBinaryRecords(content []byte) ([]Record, error) {
	const headerBytes = 14
	var records []Record
	for len(content) > 0 {
		if len(content) < headerBytes {
			return nil, fmt.Errorf("the header of record %d is truncated", len(records))
		}
		keyEnd := headerBytes + int64(binary.LittleEndian.Uint16(content[8:]))
		valueEnd := keyEnd + int64(binary.LittleEndian.Uint32(content[10:]))
		if valueEnd > int64(len(content)) {
			return nil, fmt.Errorf("record %d has %d bytes, but only %d remain", len(records), valueEnd, len(content))
		}
		records = append(records, Record{Key: content[headerBytes:keyEnd], Value: content[keyEnd:valueEnd]})
		content = content[valueEnd:]
	}
	return records, nil
}

func parseLines(content []byte) []Record {
	var records []Record
	for line := range bytes.Lines(bytes.TrimPrefix(content, []byte("\ufeff"))) {
		key := strconv.Itoa(len(records) % lineKeyCount)
		records = append(records, Record{Key: []byte(key), Value: bytes.TrimRight(line, "\r\n")})
	}
	return records
}

func isJSONObject(value []byte) bool {
	return bytes.HasSuffix(value, []byte("}")) && bytes.ContainsRune(value, ':') && json.Valid(value)
}

func isProtobufMessage(value []byte) bool {
	for len(value) > 0 {
		_, _, fieldBytes := protowire.ConsumeField(value)
		if fieldBytes < 0 {
			return false
		}
		value = value[fieldBytes:]
	}
	return true
}

func (f *payloadFile) getMeanValueBytes() int {
	totalBytes := 0
	for _, record := range f.records {
		totalBytes += len(record.value)
	}
	return (totalBytes + len(f.records)/2) / len(f.records)
}

// isRepeatable reports whether every value stays valid and unambiguous with a repetition number.
func (f *payloadFile) isRepeatable() bool {
	return !slices.ContainsFunc(f.records, func(record fileRecord) bool {
		_, _, isAmbiguous := f.findRepeatedValue(record.value)
		return isAmbiguous || (!f.isJSON && !isProtobufMessage(record.value))
	})
}

// appendValue appends the value at index. Repetition 0 is the file's value unchanged.
func (f *payloadFile) appendValue(buffer []byte, index, repetition int) []byte {
	buffer = append(buffer, f.records[index].value...)
	switch {
	case repetition == 0:
		return buffer
	case f.isJSON:
		buffer = append(buffer[:len(buffer)-1], jsonRepetitionMember...)
		return append(strconv.AppendInt(buffer, int64(repetition), 10), '}')
	default:
		return binary.LittleEndian.AppendUint32(append(buffer, protobufRepetitionTag...), uint32(repetition))
	}
}

// findValue is the inverse of appendValue.
func (f *payloadFile) findValue(value []byte) (index, repetition int, isFound bool) {
	if index, isFound = f.indexesByValue[string(value)]; isFound {
		return index, 0, true
	}
	return f.findRepeatedValue(value)
}

func (f *payloadFile) findRepeatedValue(value []byte) (index, repetition int, isFound bool) {
	var buffer []byte
	if f.isJSON {
		end := bytes.LastIndex(value, []byte(jsonRepetitionMember))
		if end < 0 {
			return 0, 0, false
		}
		digits := bytes.TrimSuffix(value[end+len(jsonRepetitionMember):], []byte("}"))
		number, _ := strconv.ParseUint(string(digits), 10, 32) // invalid digits fail the comparison below
		repetition = int(number)
		buffer = append(bytes.Clone(value)[:end], '}')
	} else {
		end := len(value) - len(protobufRepetitionTag) - 4
		if end < 0 {
			return 0, 0, false
		}
		repetition = int(binary.LittleEndian.Uint32(value[len(value)-4:]))
		buffer = bytes.Clone(value)[:end]
	}
	index, isFound = f.indexesByValue[string(buffer)]
	return index, repetition, isFound && bytes.Equal(value, f.appendValue(buffer[:0], index, repetition))
}
