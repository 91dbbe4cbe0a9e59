package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
)

const restoredSubnetOffset = 128

var outrunBackupPattern = regexp.MustCompile("copy group " + congestionTopic + `:\d+: retention deletes records faster than they are copied`)

// backUpAndRestore updates one backup during a deferred flush and then during faults, and restores it into a second cluster.
func backUpAndRestore(c *cluster, deadline time.Time) {
	directory := filepath.Join(c.outputDirectory, "backup")
	duration := time.Until(deadline)
	endCongestion := c.congestDisks()
	c.requireBackupEnds(directory)
	endCongestion()
	deadline = time.Now().Add(duration)
	var backupTime time.Duration // The start of the last successful command.
	for time.Now().Before(deadline) {
		var command sync.WaitGroup
		command.Go(func() {
			start := c.history.getTime()
			output, err := c.runCLI("backup create " + directory) // May fail during a fault.
			log.Printf("backup: %v %s", err, output)
			if err == nil {
				backupTime = start
			}
		})
		sleepRandomly(500 * time.Millisecond)
		injectOverlappingFaults(c)
		command.Wait()
	}
	c.history.addAssertion(promiseBackup, "a backup has succeeded", true, backupTime > 0)
	c.checkRestore(directory, backupTime)
	mustSucceed(os.RemoveAll(directory))
}

// requireBackupEnds requires success, unless the retention of congestionTopic is faster than the copy. The command must
// then say so, and leave nothing that verifies as a backup.
func (c *cluster) requireBackupEnds(directory string) {
	result := make(chan error, 1)
	go func() {
		_, err := c.runCLI("backup create " + directory)
		result <- err
	}()
	select {
	case err := <-result:
		log.Printf("backup during the congestion: %v", err)
		_, verifyErr := c.runCLI("backup verify " + directory)
		c.history.addAssertion(promiseBackup, "the backup during the congestion verifies", err == nil, verifyErr == nil)
		if err == nil || !outrunBackupPattern.MatchString(err.Error()) {
			c.history.addAssertion(promiseBackup, "the backup during the congestion", nil, err)
		}
	case <-time.After(2 * recoveryTimeout):
		log.Panicf("backup create has not ended after %v", 2*recoveryTimeout)
	}
}

// checkRestore adds the records of every restored replica to the history, as reads of the original groups.
func (c *cluster) checkRestore(directory string, backupTime time.Duration) {
	o := options{binary: c.binary, network: c.network, replicaCount: c.replicaCount, nodeCount: c.nodeCount, subnet: c.subnet + restoredSubnetOffset, usesTLS: c.usesTLS,
		outputDirectory: filepath.Join(c.outputDirectory, "restored")}
	mustSucceed(os.Mkdir(o.outputDirectory, 0o755))
	restored := startEmptyCluster(o, &History{StartTime: c.history.StartTime})
	command := "backup restore --credentials keep --set retention.ms=-1 " + directory
	var firstAttempt sync.WaitGroup
	firstAttempt.Go(func() {
		_, err := restored.runCLI(command)
		log.Printf("restore during a power loss: %v", err)
	})
	sleepRandomly(2 * time.Second)
	restored.injectFault("power-loss", restored.pickNode())()
	firstAttempt.Wait()
	restored.mustRunCLI(command)
	restored.injectFault("power-loss", restored.nodes...)()
	restored.waitUntilRepaired()
	w := newWorkload(restored, append(listGroups(), listDocumentGroups()...))
	w.scanReplicas()
	w.requireRestoredState(c.history, backupTime)
	w.stopReads()
	restored.stopCluster()

	c.history.mutex.Lock()
	requiredEnds := map[Group]int64{}
	for _, attempt := range c.history.Appends {
		if attempt.Outcome == outcomeAcknowledged && attempt.End < backupTime {
			requiredEnds[attempt.Group] = max(requiredEnds[attempt.Group], attempt.Offset+int64(len(attempt.Records)))
		}
	}
	c.history.Assertions = append(c.history.Assertions, restored.history.Assertions...)
	c.history.mutex.Unlock()
	for _, read := range restored.history.Reads {
		subject := fmt.Sprintf("log end %d of %v on restored node %d reaches %d", read.LogEnd, read.Group, read.Node, requiredEnds[read.Group])
		c.history.addAssertion(promiseBackup, subject, true, read.LogEnd >= requiredEnds[read.Group])
		addEvent(c.history, &c.history.Reads, Read{Group: read.Group, Interval: read.Interval, Client: "restored",
			From: read.From, Next: read.Next, LogEnd: -1, CompactionPoint: read.CompactionPoint, Records: read.Records})
	}
}

// requireRestoredState requires the named producers and the consumer offsets to be as new as at backupTime.
func (w *workload) requireRestoredState(original *History, backupTime time.Duration) {
	lastAppends, lastCommits := map[string]Append{}, map[string]int64{}
	isUnconfirmed := map[OffsetOperation]bool{} // Such a commit may take effect after later ones.
	original.mutex.Lock()
	for _, attempt := range original.Appends {
		if strings.Contains(attempt.Client, "named") && attempt.Outcome == outcomeAcknowledged && attempt.End < backupTime {
			lastAppends[attempt.Client] = attempt
		}
	}
	for _, operation := range original.OffsetOperations {
		if !operation.IsAcknowledged {
			isUnconfirmed[OffsetOperation{ConsumerGroup: operation.ConsumerGroup, Value: operation.Value}] = true
		} else if operation.IsCommit && operation.End < backupTime {
			lastCommits[operation.ConsumerGroup] = operation.Value
		}
	}
	original.mutex.Unlock()
	for name, last := range lastAppends {
		var state httpResponse
		path := fmt.Sprintf("/v1/topics/%s/producers/%s?partition=%d", last.Topic, name, last.Partition)
		waitUntil(commandRetryTimeout, func() bool { state = sendRequest(w.pickNode(), path, nil, requestTimeout); return state.Sequence > 0 })
		subject := fmt.Sprintf("last offset %d of restored producer %s reaches %d", state.Offset, name, last.Offset)
		w.history.addAssertion(promiseBackup, subject, true, state.Offset >= last.Offset)
	}
	client := w.newKafkaClient()
	defer client.Close()
	for name, value := range lastCommits {
		var restored kadm.OffsetResponse
		isFetched := waitUntil(commandRetryTimeout, func() (isFound bool) {
			offsets, err := kadm.NewClient(client).FetchOffsets(w.readContext, name)
			restored, isFound = offsets.Lookup(consumerGroupTopic, 0)
			return err == nil && isFound && restored.Err == nil
		})
		isValid := restored.At >= value || isUnconfirmed[OffsetOperation{ConsumerGroup: name, Value: restored.At}]
		w.history.addAssertion(promiseBackup, fmt.Sprintf("restored offset %d of %s reaches %d", restored.At, name, value), true, isFetched && isValid)
	}
}
