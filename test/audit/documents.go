package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

func listDocumentGroups() []Group { return listTopicGroups(documentTopic, 1, 0) }

// addDocuments runs a scenario beside producers of JSON, which the nodes store in columns. They write to a topic of
// their own, and between the other values of a compacted one.
func addDocuments(runScenario scenario) scenario {
	return func(c *cluster, deadline time.Time) {
		c.mustRunCLI("topic create --policy delete --groups 1 --replicas 3 " + documentTopic)
		w := newWorkload(c, listDocumentGroups())
		for index, group := range []Group{w.groups[0], w.groups[0], {Topic: "state"}} {
			w.writers.Go(func() { w.runKafkaProducer(fmt.Sprint(documentTopic, index), group, retryUnknownTopic) })
		}
		for _, n := range c.nodes {
			w.writers.Go(func() { w.runPageReader(n, false) })
		}
		runScenario(c, deadline)
		w.scanReplicas()
		w.stopReads()
	}
}

// buildDocument returns JSON with a regular schema, and rare scalars that a parser would not print back unchanged.
func buildDocument(id string, random *rand.Rand) string {
	irregular := []string{"-0", "1.50", "1E+2", "007", "18446744073709551616", "-9223372036854775808", "null", ` "\u00e9\""`, "[]"}
	items := make([]string, 1+random.IntN(8))
	for index := range items {
		price := fmt.Sprintf("%.2f", 100*random.NormFloat64())
		if random.IntN(20) == 0 {
			price = irregular[random.IntN(len(irregular))]
		}
		items[index] = fmt.Sprintf(`{"code":"%08x","price":%s,"time":%q,"is_paid":%v}`, random.Uint32(), price,
			time.Unix(1_700_000_000+random.Int64N(1e6), 0).UTC().Format(time.RFC3339), random.IntN(2) == 0)
	}
	return fmt.Sprintf(`{"id":%q,"items":[%s]}`, id, strings.Join(items, ","))
}
