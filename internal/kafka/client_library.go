package kafka

import (
	"cmp"
	"regexp"

	"github.com/twmb/franz-go/pkg/kerr"
)

// ClientLibrary names a client implementation in Config.NotifiedLibraries.
type ClientLibrary string

// The libraries that can get failure notices. Librdkafka includes its bindings.
const (
	Librdkafka ClientLibrary = "librdkafka"
	Java       ClientLibrary = "java"
	FranzGo    ClientLibrary = "franz-go"
)

// clientTraits is a set of client behaviours that responses are adapted to. The code that tests a trait explains it.
type clientTraits uint32

// The traits of producers.
const (
	repeatsTimestamps    clientTraits = 1 << iota // a retry has the timestamps of the first attempt
	neverReusesSequences                          // within an epoch
	renumbersAfterFinalError
	stopsAtSequenceGap
	backsOffAfterRedirect
	cachesLeaderEpochs
	retriesUnsupportedVersion
	abortsAfterUnknownProducer
	replacesFencedProducer
	stopsAtFencedBatch
	mayNotRepeatEndTxn

	// The traits of consumers and admin clients.
	leavesFailedPreferredReplica
	prefersLeaderFromFetch11
	prefersLeaderFromFetch16
	leavesFollowerAfterError
	keepsEpochAtPreferredReplica
	acceptsLateEmptyBatch
	takesEmptyBatchForLargeRecord
	reportsCoordinatorErrorsPerPartition
	keepsFormerCoordinator
	stopsAtUnconfirmedTopic
	omitsUnconfirmedTopic
	mayOmitUnconfirmedTopic
	copiesTopicSettings
	keepsPositionsInRejoin
	validatesFetchedEpoch
	mayCommitAfterRemoval

	// The traits that concern a failed node.
	detachesPartitionsOfUnlistedNode
	takesHintNotice
	takesFetchNotice
	takesProduceNotice
)

// clientProfile is what the server knows about the client of a connection. It is immutable.
type clientProfile struct {
	library ClientLibrary
	traits  clientTraits
	// unverifiableRetryError answers a retry that can be neither acknowledged nor written. The client must not retry it,
	// report its records as invalid, or resend stored batches under new sequences. The default is UNKNOWN_SERVER_ERROR.
	unverifiableRetryError *kerr.Error
}

// clientTable holds all behaviour that depends on the client. Every row whose two patterns match applies. The first
// pattern is for "NAME VERSION" from ApiVersions, which is empty on a connection without that request. The second is for
// the client ID, which identifies only applications, and libraries on connections where they declare no software name.
var clientTable = []clientRow{
	// Java renumbers its other batches after any final error that is not fatal.
	newClientRow(`^apache-kafka-java `, ``, clientProfile{
		library: Java, unverifiableRetryError: kerr.ProducerFenced,
		traits: repeatsTimestamps | neverReusesSequences | renumbersAfterFinalError | leavesFollowerAfterError |
			acceptsLateEmptyBatch | takesFetchNotice | abortsAfterUnknownProducer | validatesFetchedEpoch,
	}),
	// So does librdkafka. For a batch that it has sent before, this error is fatal, and means "possibly persisted".
	newClientRow(`^confluent-kafka|rdkafka`, ``, clientProfile{
		library: Librdkafka, unverifiableRetryError: kerr.UnknownProducerID,
		traits: repeatsTimestamps | neverReusesSequences | renumbersAfterFinalError | stopsAtSequenceGap |
			backsOffAfterRedirect | cachesLeaderEpochs | retriesUnsupportedVersion | prefersLeaderFromFetch16 |
			leavesFollowerAfterError | acceptsLateEmptyBatch | reportsCoordinatorErrorsPerPartition |
			detachesPartitionsOfUnlistedNode | takesHintNotice | abortsAfterUnknownProducer | stopsAtFencedBatch |
			takesEmptyBatchForLargeRecord | keepsFormerCoordinator,
	}),
	// It has leader epochs from 2.1 on. A binding's version ends with that of the library.
	newClientRow(`(rdkafka[ -]|^confluent-kafka-go )v?(2\.[1-9]|[3-9]\.)`, ``, clientProfile{traits: validatesFetchedEpoch}),
	newClientRow(`^sarama `, ``, clientProfile{
		traits: backsOffAfterRedirect | prefersLeaderFromFetch11 | keepsEpochAtPreferredReplica | acceptsLateEmptyBatch,
	}),
	newClientRow(`^kgo `, ``, clientProfile{library: FranzGo, traits: acceptsLateEmptyBatch | takesFetchNotice | takesProduceNotice | abortsAfterUnknownProducer}),
	// Before 1.22.2, franz-go gives a cancelled batch's sequences to new records, which may differ only in their timestamps.
	newClientRow(`^kgo v?1\.((1?\d|2[01])\.|22\.([01]\b|2-))`, ``, clientProfile{traits: repeatsTimestamps}),
	// Up to 1.20, it sends ApiVersions only on its first connection to a node.
	newClientRow(`^$`, `^kgo$`, clientProfile{traits: repeatsTimestamps | leavesFailedPreferredReplica}),
	// KafkaJS, which declares no name, is the only known library that does not leave a failed preferred replica.
	newClientRow(`^\S`, ``, clientProfile{traits: leavesFailedPreferredReplica}),
	// It also sends each EndTxn only once, and cannot continue after an error.
	newClientRow(`^ ?$`, ``, clientProfile{traits: mayNotRepeatEndTxn}),
	newClientRow(`^kafka-python `, ``, clientProfile{traits: keepsPositionsInRejoin}),
	// aiokafka sends ApiVersions without a name. The default ID of its consumer ends with a version.
	newClientRow(`^ `, ``, clientProfile{traits: mayOmitUnconfirmedTopic | mayCommitAfterRemoval}),
	newClientRow(``, `^aiokafka-\d`, clientProfile{traits: omitsUnconfirmedTopic | leavesFailedPreferredReplica}),
	// The clients of Kafka Streams, and the client with which MirrorMaker 2 reads the source's settings.
	newClientRow(``, `-StreamThread-`, clientProfile{traits: stopsAtUnconfirmedTopic | replacesFencedProducer}),
	newClientRow(``, `\|replication-source-admin$`, clientProfile{traits: copiesTopicSettings}),
}

type clientRow struct {
	software, clientID *regexp.Regexp
	profile            clientProfile
}

func newClientRow(softwarePattern, clientIDPattern string, profile clientProfile) clientRow {
	return clientRow{regexp.MustCompile(softwarePattern), regexp.MustCompile(clientIDPattern), profile}
}

// findClientProfile combines the matching rows of clientTable.
func findClientProfile(software, clientID string) *clientProfile {
	var found clientProfile
	for _, row := range clientTable {
		if row.software.MatchString(software) && row.clientID.MatchString(clientID) {
			found.traits |= row.profile.traits
			found.library = cmp.Or(found.library, row.profile.library)
			found.unverifiableRetryError = cmp.Or(found.unverifiableRetryError, row.profile.unverifiableRetryError)
		}
	}
	found.unverifiableRetryError = cmp.Or(found.unverifiableRetryError, kerr.UnknownServerError)
	return &found
}

var unidentifiedProfile = findClientProfile("", "")

// identifyClient runs on the connection's reader, after a change of c.software or c.clientID.
func (c *connection) identifyClient() {
	c.profile.Store(findClientProfile(c.software, c.clientID))
	if c.hasTrait(backsOffAfterRedirect) {
		c.appendStream.MarkRedirectBackoff()
	}
}

func (c *connection) getProfile() *clientProfile {
	return cmp.Or(c.profile.Load(), unidentifiedProfile)
}

func (c *connection) hasTrait(trait clientTraits) bool { return c.getProfile().traits&trait != 0 }
