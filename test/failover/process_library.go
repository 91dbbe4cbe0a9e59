package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

const clientSourceDirectory = "test/external/clients"

// processLibrary runs all clients of a library in one child process. Its input lines have tab-separated fields:
//
//	producer|consumer NAME TOPIC SETTING=VALUE...
//	send NAME TOPIC PARTITION VALUE
//
// It prints "NAME OFFSET VALUE" for each outcome, and exits at the end of its input.
type processLibrary struct {
	input    io.Writer
	settings []string
	clients  sync.Map // *client by name
}

func startJava(ctx context.Context, c *cluster) (library, error) {
	var settings []string
	if c.tlsConfig != nil {
		settings = []string{
			"ssl.truststore.type=PEM", "ssl.truststore.location=" + c.getCertificatePath("ca.crt"),
			fmt.Sprintf("sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username=%q password=%q;", userName, password),
		}
	}
	// The optimizing compiler would take a core throughout the trial.
	return startProcessLibrary(ctx, c, settings, "java", "-Xmx512m", "-XX:TieredStopAtLevel=1",
		"-cp", filepath.Join(c.clientDirectory, "jars", "*"), filepath.Join(clientSourceDirectory, "FailoverClients.java"))
}

func startLibrdkafka(ctx context.Context, c *cluster) (library, error) {
	var settings []string
	if c.tlsConfig != nil {
		settings = []string{"ssl.ca.location=" + c.getCertificatePath("ca.crt"), "sasl.username=" + userName, "sasl.password=" + password}
	}
	if c.logsClients {
		settings = append(settings, "debug=broker,metadata,topic")
	}
	return startProcessLibrary(ctx, c, settings, filepath.Join(c.clientDirectory, "python", "bin", "python"),
		filepath.Join(clientSourceDirectory, "failover_clients.py"))
}

func startProcessLibrary(ctx context.Context, c *cluster, settings []string, program string, arguments ...string) (library, error) {
	l := &processLibrary{settings: append(settings, "bootstrap.servers="+strings.Join(c.listBrokers(), ","))}
	if c.tlsConfig != nil {
		l.settings = append(l.settings, "security.protocol=SASL_SSL", "sasl.mechanism=PLAIN")
	}
	logFile, err := os.Create(filepath.Join(c.directory, filepath.Base(program)+".log"))
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.CommandContext(ctx, program, arguments...)
	command.Stderr = logFile
	if l.input, err = command.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	go func() {
		l.readOutcomes(output)
		if err := command.Wait(); ctx.Err() == nil {
			log.Printf("%s exited early (%v); see %s", program, err, logFile.Name())
		}
	}()
	return l, nil
}

func (l *processLibrary) readOutcomes(output io.Reader) {
	for lines := bufio.NewScanner(output); lines.Scan(); {
		var name, value string
		var offset int64
		_, err := fmt.Sscan(lines.Text(), &name, &offset, &value)
		if c, isKnown := l.clients.Load(name); isKnown && err == nil {
			c.(*client).addOutcome(value, offset)
		} else {
			log.Printf("unexpected output of a client: %q", lines.Text())
		}
	}
}

func (l *processLibrary) writeCommand(command string, c *client, fields ...string) error {
	_, err := fmt.Fprintf(l.input, "%s\t%s\t%s\t%s\n", command, c.name, c.topic.name, strings.Join(fields, "\t"))
	return err
}

func (l *processLibrary) startClient(command string, c *client, settings ...string) error {
	l.clients.Store(c.name, c)
	return l.writeCommand(command, c, slices.Concat(l.settings, settings, []string{"client.id=" + c.name})...)
}

func (l *processLibrary) startProducer(c *client) (sendFunc, error) {
	send := func(partition int32, value string) {
		_ = l.writeCommand("send", c, fmt.Sprint(partition), value) // the record then counts as unfinished
	}
	return send, l.startClient("producer", c, fmt.Sprint("enable.idempotence=", c.isIdempotent))
}

func (l *processLibrary) startConsumer(c *client) error {
	return l.startClient("consumer", c, "group.id="+c.name, "auto.offset.reset=earliest")
}
