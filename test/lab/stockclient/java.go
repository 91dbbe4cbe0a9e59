package stockclient

import (
	"bufio"
	"context"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"pacelog/internal/loadgen"
)

// javaSource documents the protocol of its standard input and output.
//
//go:embed LabProducers.java
var javaSource []byte

const (
	openProducerCommand = -1
	failedOffset        = -2
)

// javaProcess is one virtual machine with all Java producers.
type javaProcess struct {
	command       *exec.Cmd
	logPath       string
	producerCount int
	opened        chan struct{} // receives a value per new producer, and is closed when the process has ended
	input         io.Writer     // a file, whose writes are serialized

	mutex   sync.Mutex
	lastID  uint64
	pending map[uint64]*loadgen.Append
}

func startJavaProcess(ctx context.Context, config Config) (*javaProcess, error) {
	if config.JavaClassPath == "" {
		return nil, errors.New("--java-classpath is not set")
	}
	sourcePath := filepath.Join(config.Directory, "LabProducers.java")
	if err := os.WriteFile(sourcePath, javaSource, 0o600); err != nil {
		return nil, err
	}
	p := &javaProcess{
		logPath: filepath.Join(config.Directory, "java.log"),
		opened:  make(chan struct{}, 1), pending: map[uint64]*loadgen.Append{},
	}
	logFile, err := os.Create(p.logPath)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	p.command = exec.CommandContext(ctx, "java", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
		"-cp", config.JavaClassPath, sourcePath, strings.Join(config.Seeds, ","), config.Topic)
	p.command.Stderr = logFile
	if p.input, err = p.command.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := p.command.StdoutPipe()
	if err == nil {
		err = p.command.Start()
	}
	if err != nil {
		return nil, err
	}
	go p.readResults(bufio.NewReader(output))
	return p, nil
}

func (p *javaProcess) openProducer() (func(*loadgen.Append), error) {
	err := binary.Write(p.input, binary.BigEndian, int32(openProducerCommand))
	if _, isOpen := <-p.opened; !isOpen || err != nil {
		return nil, fmt.Errorf("the Java process has ended; see %s", p.logPath)
	}
	index := p.producerCount
	p.producerCount++
	return func(request *loadgen.Append) { p.sendRecord(index, request) }, nil
}

func (p *javaProcess) sendRecord(producerIndex int, request *loadgen.Append) {
	p.mutex.Lock()
	p.lastID++
	id := p.lastID
	p.pending[id] = request
	p.mutex.Unlock()
	message := binary.BigEndian.AppendUint32(nil, uint32(producerIndex))
	message = binary.BigEndian.AppendUint64(message, id)
	message = binary.BigEndian.AppendUint32(message, uint32(request.Group))
	for _, field := range [][]byte{request.Records[0].Key, request.Records[0].Value} {
		message = append(binary.BigEndian.AppendUint32(message, uint32(len(field))), field...)
	}
	if _, err := p.input.Write(message); err != nil {
		p.completeAppend(id, failedOffset)
	}
}

func (p *javaProcess) readResults(output io.Reader) {
	defer close(p.opened)
	var result [16]byte
	for {
		if _, err := io.ReadFull(output, result[:]); err != nil {
			return
		}
		if id := binary.BigEndian.Uint64(result[:]); id == 0 {
			p.opened <- struct{}{}
		} else {
			p.completeAppend(id, int64(binary.BigEndian.Uint64(result[8:])))
		}
	}
}

func (p *javaProcess) completeAppend(id uint64, offset int64) {
	p.mutex.Lock()
	request := p.pending[id]
	delete(p.pending, id)
	p.mutex.Unlock()
	if offset == failedOffset {
		request.Fail(loadgen.Uncertain)
	} else {
		request.Acknowledge(offset)
	}
}

func (p *javaProcess) stopProcess() {
	_ = p.command.Process.Kill() // it may have ended
	_ = p.command.Wait()         // reports the signal
}
