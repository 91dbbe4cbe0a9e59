package test

import (
	"fmt"
	"testing"
	"time"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// BenchmarkBackup keeps under 5 GB on disk. Run it with -benchtime 1x.
func BenchmarkBackup(b *testing.B) {
	for _, size := range []struct{ replicaCount, loadSeconds int }{{1, 21}, {3, 10}} {
		b.Run(fmt.Sprint("replicas=", size.replicaCount), func(b *testing.B) {
			measureTime := func(unit string, run func()) {
				startTime := time.Now()
				run()
				b.ReportMetric(time.Since(startTime).Seconds(), unit)
			}
			source, directory := testcluster.Start(b, testcluster.Options{}), b.TempDir()
			source.CreateTopic(api.CreateTopicRequest{Name: "t", GroupCount: 24, ReplicaCount: size.replicaCount})
			appendRecords := func(seconds int) {
				source.MustRun("", "bench", "t", "--payload", "random", "--rate", "100000", "--duration", fmt.Sprint(seconds, "s"),
					"--batch-records", "100", "--producers", "16", "--verify=false", "--tail-consumers", "0", "--append-timeout", "2m")
			}
			appendRecords(size.loadSeconds)
			measureTime("create-s", func() { b.ReportMetric(float64(createBackup(b, source, directory).CopiedBytes)/1e6, "MB") })
			appendRecords(1)
			measureTime("increment-s", func() {
				b.ReportMetric(float64(createBackup(b, source, directory).CopiedBytes)/1e6, "increment-MB")
			})
			source.Wipe(1, 2, 3)
			target := testcluster.Start(b, testcluster.Options{NodeCount: 4, RackCount: 3})
			measureTime("restore-s", func() { restoreBackup(target, directory) })
			b.ReportMetric(float64(target.RequireEqualReplicas().RecordCount), "records")
		})
	}
}
