// Command audit checks a pacelog binary against its documented promises, as a black box. It starts a cluster on
// emulated disks and proxied links, records what clients send and receive during faults, and checks that history.
// It shares no code with the server. It needs kcat, and root for FUSE and loop devices:
//
//	go build -o /tmp/bin/ ./cmd/pacelog ./test/audit
//	sudo unshare --mount --fork /tmp/bin/audit -binary /tmp/bin/pacelog -scenario mixed -output /tmp/audit-mixed
//
// The exit code is 1 if a promise is violated. The mount namespace removes the disks after a crash; --fork keeps it
// until the FUSE server has exited, without which the kernel deadlocks while it unmounts them.
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"
)

type options struct {
	binary, previousBinary, outputDirectory  string
	javaClassPath, network                   string
	diskCount, idleGroupCount, replicaCount  int
	nodeCount, spareCount, rackCount, subnet int
	usesTLS, usesTransactions                bool
}

func main() {
	var o options
	flag.StringVar(&o.binary, "binary", "pacelog", "path of the binary to audit")
	flag.StringVar(&o.previousBinary, "previous-binary", "", "path of a release that each node runs until its first restart")
	flag.StringVar(&o.outputDirectory, "output", "audit-output", "new directory for the disks, the logs and the history")
	flag.IntVar(&o.nodeCount, "nodes", 3, "number of nodes, at least 3; from 5, one topic has 5 replicas")
	flag.IntVar(&o.spareCount, "spares", 0, "number of further nodes, which the scenario add-server starts")
	flag.IntVar(&o.rackCount, "racks", 0, "number of racks; 0 gives each node its own")
	flag.BoolVar(&o.usesTLS, "tls", false, "use TLS and logins, and add clients that must be refused")
	flag.StringVar(&o.javaClassPath, "java-classpath", "", "class path with Apache Kafka's client, which adds a Java producer and consumer group")
	flag.IntVar(&o.replicaCount, "replicas", 3, "replicas of the clients' topics; with 1, no repair can hide what a crash loses")
	flag.IntVar(&o.diskCount, "disks", 1, "number of data directories of each node, each on its own disk")
	flag.IntVar(&o.idleGroupCount, "idle-groups", 0, "number of further groups, at least 32, which get an append only every few seconds")
	flag.BoolVar(&o.usesTransactions, "transactions", false, "add transactional producers, an exactly-once copy and their readers")
	flag.StringVar(&o.network, "network", "127.0", "first two bytes of the nodes' addresses")
	flag.IntVar(&o.subnet, "subnet", 77, "the nodes use the addresses NETWORK.SUBNET.NODE")
	scenarioName := flag.String("scenario", "mixed", fmt.Sprint("one of ", slices.Sorted(maps.Keys(scenarios))))
	duration := flag.Duration("duration", 2*time.Minute, "time after which no further round of faults starts")
	historyPath := flag.String("check", "", "check this history.json.gz instead of running a scenario")
	flag.Parse()
	log.SetFlags(log.Ltime | log.Lmicroseconds | log.LUTC)

	var history *History
	if *historyPath != "" {
		var err error
		history, err = loadHistory(*historyPath)
		mustSucceed(err)
	} else {
		runScenario, exists := scenarios[*scenarioName]
		if !exists || o.nodeCount < 3 {
			log.Fatalf("invalid -scenario %q or -nodes %d; see -help", *scenarioName, o.nodeCount)
		}
		history = recordHistory(o, runScenario, *duration)
	}
	printSummary(history)
	writeLatencies(os.Stdout, history)
	result := checkHistory(history)
	result.writeReport(os.Stdout)
	if len(result.violations) > 0 {
		os.Exit(1)
	}
}

func recordHistory(o options, runScenario scenario, duration time.Duration) *History {
	mustSucceed(os.Mkdir(o.outputDirectory, 0o755))
	history := &History{StartTime: time.Now()}
	c := startCluster(o, history)
	w := startWorkload(c)
	finishIdleClients, finishTransactions := startIdleClients(c), startTransactionClients(c)
	time.Sleep(5 * time.Second)
	runScenario(c, time.Now().Add(duration))
	finishIdleClients()
	finishTransactions()
	w.finishWorkload()
	c.stopCluster()
	mustSucceed(history.saveFile(filepath.Join(o.outputDirectory, "history.json.gz")))
	return history
}

// printSummary shows what the run exercised, so that a run without traffic or elections is recognizable.
func printSummary(history *History) {
	recordCounts, readCounts, changeCounts := map[string]int{}, map[string]int{}, map[string]int{}
	for _, attempt := range history.Appends {
		recordCounts[attempt.Outcome] += len(attempt.Records)
	}
	for _, read := range history.Reads {
		readCounts[read.Client]++
	}
	for _, change := range history.LeaderChanges {
		changeCounts[change.Reason]++
	}
	transactionCounts := map[string]int{}
	for _, transaction := range history.Transactions {
		transactionCounts[transaction.Outcome]++
	}
	fmt.Printf("faults: %d\ntransactions: %v\n", len(history.Faults), transactionCounts)
	fmt.Printf("records sent: %v\nreads: %v\nleader changes: %v\n", recordCounts, readCounts, changeCounts)
}

// mustSucceed ends the run when the audit's own setup fails.
func mustSucceed(err error) {
	if err != nil {
		log.Panic(err)
	}
}
