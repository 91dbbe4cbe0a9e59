package main

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"log"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// getAccess returns whether n lets user read consumerGroupTopic over HTTP, and describe it over a new Kafka connection.
func (w *workload) getAccess(n *node, user login, session *httpSession) [2]bool {
	client := w.newKafkaClientAs(user, kgo.SeedBrokers(n.getAddress(kafkaPort)))
	defer client.Close()
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: new(consumerGroupTopic)}}
	response, err := request.RequestWith(w.readContext, client.SeedBrokers()[0])
	return [2]bool{n.withSession(session).isAnswering("/v1/topics/" + consumerGroupTopic + "/partitions/0/records?limit=1&consistency=local"),
		err == nil && response.Topics[0].ErrorCode == 0}
}

// revokeAccess revokes a user, a password and a right while one node has a fault. A node that was stopped must
// refuse them from its start, and any other once it has reconnected. Then all certificates are renewed.
func revokeAccess(c *cluster, deadline time.Time) {
	w := newWorkload(c, nil)
	defer w.stopReads()
	for round := 0; time.Now().Before(deadline); round++ {
		revoked, rotated, denied := newLogin(fmt.Sprint("revoked", round)), newLogin(fmt.Sprint("rotated", round)), newLogin(fmt.Sprint("denied", round))
		renewed := login{rotated.name, rotated.password + "-new"}
		sessions := map[login]*httpSession{renewed: c.newHTTPSession(renewed)} // Their connections outlast the revocations.
		previousLogins := []login{revoked, rotated, denied}
		waitForAccess := func(user login, isExpected bool) {
			for _, n := range c.nodes {
				expected, actual := [2]bool{isExpected, isExpected}, [2]bool{}
				waitUntil(recoveryTimeout/9, func() bool { actual = w.getAccess(n, user, sessions[user]); return actual == expected })
				c.history.addAssertion(promiseAccess, fmt.Sprintf("HTTP and Kafka access of %v to node %v", user, n), expected, actual)
			}
		}
		for _, user := range previousLogins {
			c.createUser(user, "consume", consumerGroupTopic)
			sessions[user] = c.newHTTPSession(user)
			waitForAccess(user, true)
		}
		nodes, faultName, isStopped := c.shuffleNodes(), pickFaultName(), round%2 == 0
		if isStopped {
			faultName = pickCrashName()
		}
		undo := c.injectFault(faultName, nodes[0])
		time.Sleep(3 * time.Second)
		for index, command := range []string{"user revoke --force " + revoked.name, "user rotate " + renewed.name + c.writePasswordFile(renewed),
			"acl remove " + denied.name + " consume " + consumerGroupTopic} {
			// A node that the fault has cut off or killed leaves the outcome unknown.
			var err error
			isCommitted := func() bool { return err == nil || strings.Contains(err.Error(), "the change is committed, but nodes") }
			waitUntil(commandRetryTimeout, func() bool {
				_, err = c.runCLI(command + " --server " + nodes[1].getAddress(httpPort))
				return isCommitted()
			})
			if !isCommitted() {
				mustSucceed(err)
			}
			if user := previousLogins[index]; err == nil {
				c.history.addAssertion(promiseAccess, fmt.Sprintf("HTTP and Kafka access of %v to node %v after a successful revocation", user, nodes[0]),
					[2]bool{}, w.getAccess(nodes[0], user, sessions[user]))
			}
		}
		if isStopped {
			restoreSpeed := c.injectFault("slow-network", nodes[:rand.N(2)]...) // Lengthens the time with old users.
			undo()
			var attempts sync.WaitGroup
			for _, user := range previousLogins {
				attempts.Go(func() {
					for start := time.Now(); time.Since(start) < 5*time.Second; time.Sleep(20 * time.Millisecond) {
						c.history.addAssertion(promiseAccess, fmt.Sprintf("HTTP and Kafka access of %v to the starting node %v", user, nodes[0]),
							[2]bool{}, w.getAccess(nodes[0], user, sessions[user]))
					}
				})
			}
			attempts.Wait()
			undo = restoreSpeed
		}
		undo()
		c.waitUntilHealthy()
		waitForAccess(renewed, true)
		for _, user := range previousLogins {
			waitForAccess(user, false)
		}
		c.renewCertificates()
	}
}

// renewCertificates requires every node to serve its new certificate without a restart.
func (c *cluster) renewCertificates() {
	log.Print("renew the certificates")
	c.issueCertificates()
	for _, n := range c.nodes {
		directory := c.getCertificatePath("node-" + n.String())
		issued, err := tls.LoadX509KeyPair(directory+"/tls.crt", directory+"/tls.key")
		mustSucceed(err)
		isServed := waitUntil(recoveryTimeout/9, func() bool {
			connection, err := tls.Dial("tcp", n.getAddress(httpPort), c.getTLSConfig(n))
			if err != nil {
				return false
			}
			defer connection.Close()
			return bytes.Equal(connection.ConnectionState().PeerCertificates[0].Raw, issued.Certificate[0])
		})
		c.history.addAssertion(promiseAccess, fmt.Sprintf("node %v serves its renewed certificate", n), true, isServed)
	}
}
