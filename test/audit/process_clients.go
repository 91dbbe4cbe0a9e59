package main

import (
	"bufio"
	_ "embed"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"
)

//go:embed AuditClient.java
var javaSource []byte

func (w *workload) newClientCommand(name string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(w.readContext, name, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// newKcatCommand uses the lossless and the tuned settings of docs/clients.md.
func (w *workload) newKcatCommand(arguments string) *exec.Cmd {
	if w.usesTLS {
		arguments += fmt.Sprintf(" -X security.protocol=SASL_SSL -X sasl.mechanism=SCRAM-SHA-256 -X sasl.username=%s -X sasl.password=%s -X ssl.ca.location=%s",
			auditLogin.name, auditLogin.password, w.getCertificatePath("ca.crt"))
	}
	return w.newClientCommand("kcat", strings.Fields("-E -m 60 -X socket.timeout.ms=2000 -X retry.backoff.ms=20 -b "+
		strings.Join(w.listAddresses(kafkaPort), ",")+" "+arguments)...)
}

// newJavaCommand runs AuditClient.java with the lossless and the tuned settings of docs/clients.md.
func (w *workload) newJavaCommand(mode, topic string, properties ...string) *exec.Cmd {
	path := filepath.Join(w.outputDirectory, mode+".java")
	mustSucceed(os.WriteFile(path, javaSource, 0o644))
	if w.usesTLS {
		properties = append(properties, "security.protocol=SASL_SSL", "sasl.mechanism=SCRAM-SHA-512",
			"ssl.truststore.type=PEM", "ssl.truststore.location="+w.getCertificatePath("ca.crt"),
			fmt.Sprintf("sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required username=%q password=%q;", auditLogin.name, auditLogin.password))
	}
	return w.newClientCommand("java", append([]string{"-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData",
		"-Dorg.slf4j.simpleLogger.defaultLogLevel=off", "-cp", w.javaClassPath, path, mode, topic,
		"bootstrap.servers=" + strings.Join(w.listAddresses(kafkaPort), ","), "delivery.timeout.ms=3600000",
		"request.timeout.ms=2000", "retry.backoff.ms=20", "retry.backoff.max.ms=100"}, properties...)...)
}

var (
	deliveryPattern = regexp.MustCompile(`(?:Message delivered to partition \d+ \(offset (-?\d+)\)|Delivery failed)(?: with key ([^:]+))?`)
	failurePattern  = regexp.MustCompile(`(?i)fatal|exception|delivery failed`)
)

func (w *workload) runKcatProducer(name string, group Group) {
	w.runProducerProcess(name, group, w.newKcatCommand(fmt.Sprintf(
		"-P -vvv -t %s -p %d -K : -X enable.idempotence=true -X message.timeout.ms=0 -X request.timeout.ms=1500", group.Topic, group.Partition)))
}

func (w *workload) runJavaProducer(name string, group Group) {
	w.runProducerProcess(name, group, w.newJavaCommand("produce", group.Topic, fmt.Sprint("partition=", group.Partition), "max.block.ms=3600000"))
}

// runProducerProcess appends through an idempotent producer. Its delivery reports name the record's key, or else
// are in input order. The Java client reports a retried batch after later batches that succeeded.
func (w *workload) runProducerProcess(name string, group Group, command *exec.Cmd) {
	input, err := command.StdinPipe()
	mustSucceed(err)
	messages, err := command.StderrPipe()
	mustSucceed(err)
	mustSucceed(command.Start())
	sent := make(chan Append, 10000)
	go func() {
		defer close(sent)
		defer input.Close()
		for index := int64(0); sleepUnlessDone(w.writeContext, 20*time.Millisecond); index++ {
			attempt := w.startKeyedAppend(name, group, index)
			sent <- attempt
			id := attempt.Records[0].ID
			if _, err := fmt.Fprintf(input, "%s:%s\n", id, buildValue(id)); err != nil {
				return // The exit status is checked below.
			}
		}
	}()
	pending := pendingAppends{sent: sent}
	unacknowledgedCount := 0
	for scanner := bufio.NewScanner(messages); scanner.Scan(); {
		match := deliveryPattern.FindStringSubmatch(scanner.Text())
		if failurePattern.MatchString(scanner.Text()) {
			log.Printf("%s: %s", name, scanner.Text())
		}
		if match == nil {
			continue
		}
		attempt, isPending := pending.takeAppend(match[2])
		if !isPending {
			w.history.addAssertion(promiseRecovery, name+" reports a pending record: "+scanner.Text(), true, isPending)
			continue
		}
		attempt.End = w.history.getTime()
		if offset, err := strconv.ParseInt(match[1], 10, 64); err == nil {
			attempt.Outcome, attempt.Offset = outcomeAcknowledged, max(-1, offset)
		} else {
			unacknowledgedCount++
		}
		w.addAppend(attempt)
	}
	w.history.addAssertion(promiseRecovery, "exit of "+name, nil, command.Wait())
	for attempt := range sent {
		pending.skipped = append(pending.skipped, attempt)
	}
	for _, attempt := range pending.skipped {
		unacknowledgedCount++
		w.addAppend(attempt)
	}
	w.history.addAssertion(promiseRecovery, "unacknowledged records of "+name, 0, unacknowledgedCount)
}

// runKcatConsumer follows a topic from its start. An offset reset shows as a gap or a repetition.
func (w *workload) runKcatConsumer(topic string) {
	w.runConsumerProcess("kcat", topic, w.newKcatCommand(`-C -q -u -o beginning -X fetch.wait.max.ms=300 -f %p,%o,%S,%h,%k,%s\n -t `+topic))
}

func (w *workload) runJavaMembers() {
	command := w.newJavaCommand("consume", consumerGroupTopic, "group.id="+javaConsumerGroup, "auto.offset.reset=none",
		"session.timeout.ms=6000", "max.poll.interval.ms=6000", "heartbeat.interval.ms=1000", "auto.commit.interval.ms=300")
	command.Stderr = os.Stderr
	w.runConsumerProcess(javaConsumerGroup, consumerGroupTopic, command)
}

// runConsumerProcess records the output of a consumer, which must not exit.
func (w *workload) runConsumerProcess(name, topic string, command *exec.Cmd) {
	output, err := command.StdoutPipe()
	mustSucceed(err)
	mustSucceed(command.Start())
	positions := map[Group]int64{}
	for scanner := bufio.NewScanner(output); scanner.Scan(); {
		group, received, valueLength := Group{Topic: topic}, jsonRecord{}, 0
		fields := strings.SplitN(scanner.Text(), ",", 6) // The value is last, and may contain commas.
		if w.readContext.Err() != nil {
			break // The signal may have cut the line short.
		}
		_, err := fmt.Sscanf(scanner.Text(), "%d,%d,%d,", &group.Partition, &received.Offset, &valueLength)
		mustSucceed(err)
		if key, value, hasHeader := strings.Cut(fields[3], "="); hasHeader {
			received.Headers = []jsonHeader{{key, value}}
		}
		if received.Key = fields[4]; valueLength >= 0 {
			received.Value = &fields[5]
		}
		if name == javaConsumerGroup {
			positions[group] = received.Offset // A rebalance moves the position.
		}
		w.addConsumedRecord(name, group, positions[group], received)
		positions[group] = received.Offset + 1
	}
	err = command.Wait()
	w.history.addAssertion(promiseDelivery, fmt.Sprintf("%s consumes until the end of the run (%v)", name, err), true, w.readContext.Err() != nil)
}
