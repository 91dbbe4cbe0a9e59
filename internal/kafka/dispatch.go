package kafka

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
)

// minHeaderBytes covers the API key, the version, the correlation ID and the length of the client ID.
const minHeaderBytes = 10

// api describes one request type.
type api struct {
	minVersion, maxVersion int16
	maxBytes               int
	handle                 handler
}

// handler writes the body of a response to call.output. An error closes the connection without a response.
type handler func(*call, kmsg.Request) error

// call is one request, other than Produce, on its connection's reader.
type call struct {
	*connection
	ctx     context.Context
	version int16
	output  *encoder
	// afterWrite, if set, runs once the response has been written or has failed. An error closes the connection.
	afterWrite func() error
	// confirmation is the result of confirmCatalog, once that has run.
	confirmation catalogConfirmation
}

// listAPIs returns what the server answers. Old minimum versions are there because librdkafka derives
// features from them; docs/kafka-compatibility.md has the table.
func listAPIs() map[int16]api {
	const small, names, partitions = maxSmallRequestBytes, maxNameListBytes, maxPartitionListBytes
	apis := map[int16]api{}
	for key, description := range map[kmsg.Key]api{
		kmsg.Produce:                    {0, 13, maxProduceBytes, nil}, // see admitProduce
		kmsg.Fetch:                      {4, 18, partitions, encodeWith((*call).handleFetch)},
		kmsg.ListOffsets:                {1, 11, partitions, respondWith((*call).handleListOffsets)},
		kmsg.Metadata:                   {0, 13, names, encodeWith((*call).handleMetadata)},
		kmsg.OffsetCommit:               {2, 10, partitions, respondWith((*call).handleOffsetCommit)},
		kmsg.OffsetFetch:                {1, 10, names, respondWith((*call).handleOffsetFetch)},
		kmsg.FindCoordinator:            {0, 6, names, respondWith((*call).handleFindCoordinator)},
		kmsg.JoinGroup:                  {0, 9, partitions, respondWith((*call).handleJoinGroup)},
		kmsg.Heartbeat:                  {0, 4, small, respondWith((*call).handleHeartbeat)},
		kmsg.LeaveGroup:                 {0, 5, names, respondWith((*call).handleLeaveGroup)},
		kmsg.SyncGroup:                  {0, 5, partitions, respondWith((*call).handleSyncGroup)},
		kmsg.DescribeGroups:             {0, 6, names, respondWith((*call).handleDescribeGroups)},
		kmsg.ListGroups:                 {0, 5, small, respondWith((*call).handleListGroups)},
		kmsg.ConsumerGroupHeartbeat:     {0, 1, partitions, respondWith((*call).handleConsumerGroupHeartbeat)},
		kmsg.ConsumerGroupDescribe:      {0, 1, names, respondWith((*call).handleConsumerGroupDescribe)},
		kmsg.SASLHandshake:              {0, 1, small, respondWith((*call).handleSASLHandshake)},
		kmsg.ApiVersions:                {0, 5, small, respondWith((*call).handleAPIVersions)},
		kmsg.CreateTopics:               {0, 7, names, respondWith((*call).handleCreateTopics)},
		kmsg.DeleteTopics:               {0, 6, names, respondWith((*call).handleDeleteTopics)},
		kmsg.DeleteRecords:              {0, 2, names, respondWith((*call).handleDeleteRecords)},
		kmsg.OffsetForLeaderEpoch:       {2, 4, partitions, respondWith((*call).handleOffsetForLeaderEpoch)},
		kmsg.DescribeConfigs:            {0, 4, names, respondWith((*call).handleDescribeConfigs)},
		kmsg.AlterConfigs:               {0, 2, names, respondWith((*call).handleAlterConfigs)},
		kmsg.SASLAuthenticate:           {0, 2, small, encodeWith((*call).handleSASLAuthenticate)},
		kmsg.CreatePartitions:           {0, 3, names, respondWith((*call).handleCreatePartitions)},
		kmsg.DeleteGroups:               {0, 3, names, respondWith((*call).handleDeleteGroups)},
		kmsg.IncrementalAlterConfigs:    {0, 1, names, respondWith((*call).handleIncrementalAlterConfigs)},
		kmsg.ListPartitionReassignments: {0, 0, names, respondWith((*call).handleListPartitionReassignments)},
		kmsg.OffsetDelete:               {0, 0, names, respondWith((*call).handleOffsetDelete)},
		kmsg.DescribeCluster:            {0, 2, small, respondWith((*call).handleDescribeCluster)},
		kmsg.DescribeLogDirs:            {0, 5, names, respondWith((*call).handleDescribeLogDirs)},
	} {
		apis[key.Int16()] = description
	}
	for key, description := range listClusterAPIs() {
		apis[key.Int16()] = description
	}
	for key, description := range listTransactionAPIs() {
		apis[key.Int16()] = description
	}
	return apis
}

// encodeWith adapts a handler that writes to call.output itself.
func encodeWith[Request kmsg.Request](handle func(*call, Request) error) handler {
	return func(c *call, request kmsg.Request) error { return handle(c, request.(Request)) }
}

// respondWith adapts a handler that returns its response.
func respondWith[Request kmsg.Request, Response kmsg.Response](handle func(*call, Request) Response) handler {
	return func(c *call, request kmsg.Request) error {
		defer c.beginRequestAudit(request)()
		response := handle(c, request.(Request))
		c.auditResponse(request, response)
		c.output.writeMessage(response, c.version)
		return nil
	}
}

// checkHeader refuses a request by its API, version and size, before the rest of it is read.
func (s *Server) checkHeader(start []byte, size int) error {
	key, version := int16(binary.BigEndian.Uint16(start)), int16(binary.BigEndian.Uint16(start[2:]))
	description, isSupported := s.apis[key]
	switch {
	case !isSupported:
		return fmt.Errorf("%w: API %d (%s) is not supported", errBadRequest, key, kmsg.NameForKey(key))
	case size > description.maxBytes:
		return fmt.Errorf("%w: %s has %d bytes, above the limit of %d", errBadRequest, kmsg.NameForKey(key), size, description.maxBytes)
	case key != kmsg.ApiVersions.Int16() && (version < description.minVersion || version > description.maxVersion):
		return fmt.Errorf("%w: %s has version %d, expected %d to %d",
			errBadRequest, kmsg.NameForKey(key), version, description.minVersion, description.maxVersion)
	}
	return nil
}

type requestHeader struct {
	key, version  int16
	correlationID int32
}

// readHeader reads up to the header's tags, and records the client ID.
func (c *connection) readHeader(frame []byte) (requestHeader, decoder) {
	d := decoder{Reader: kbin.Reader{Src: frame}}
	header := requestHeader{key: d.Int16(), version: d.Int16(), correlationID: d.Int32()}
	const maxClientIDBytes = 256 // it is kept per connection and per consumer group member
	clientID := d.readNullableString()
	if clientID = clientID[:min(len(clientID), maxClientIDBytes)]; clientID != c.clientID {
		c.clientID = strings.Clone(clientID)
		c.identifyClient()
	}
	return header, d
}

// dispatch serves a request that has passed checkHeader.
func (c *connection) dispatch(frame []byte) error {
	header, d := c.readHeader(frame)
	key, description := kmsg.Key(header.key), c.server.apis[header.key]
	if c.principal == nil && key != kmsg.ApiVersions && key != kmsg.SASLHandshake && key != kmsg.SASLAuthenticate {
		return fmt.Errorf("%w: %s was sent before SASL authentication", errLoginFailed, key.Name())
	}
	c.server.metrics.requests.WithLabelValues(key.Name()).Inc()
	current := &call{connection: c, ctx: c.server.ctx, version: header.version, output: acquireEncoder()}
	defer current.output.release()
	if c.permit = c.principal.NewPermit(); c.permit != nil {
		current.ctx = auth.WithPermit(current.ctx, c.permit)
		defer func() { c.permit = nil }()
	}

	if header.version < description.minVersion || header.version > description.maxVersion {
		current.output.beginResponse(header.correlationID, false)
		current.output.writeMessage(current.refuseAPIVersions(), 0)
	} else {
		request := key.Request()
		request.SetVersion(header.version)
		if err := c.server.decodeRequest(request, &d); err != nil {
			return fmt.Errorf("%w: %s version %d is malformed: %w", errBadRequest, key.Name(), header.version, err)
		}
		if isDeletion := key == kmsg.DeleteRecords || key == kmsg.DeleteGroups || key == kmsg.OffsetDelete; isDeletion && c.socket.isClosedByClient() {
			return io.EOF // it would delete what was written after the client gave up
		}
		// A client reads the ApiVersions response before it knows any version, so its header is never flexible.
		current.output.beginResponse(header.correlationID, request.IsFlexible() && key != kmsg.ApiVersions)
		c.beginServerWait()
		err := description.handle(current, request)
		c.endServerWait()
		if err != nil {
			return err
		} else if c.versions.isOutdated {
			return errOutdatedConnection
		} else if err := c.checkPermit(); err != nil {
			c.responseMemory.Release()
			return err
		}
	}
	current.output.endResponse()
	err := c.writeResponse(current.output)
	if current.afterWrite != nil {
		if closeErr := current.afterWrite(); closeErr != nil {
			return closeErr
		}
	}
	// A consumer that exits does not repeat its asynchronous commits, so those that have arrived are still served.
	isReset := errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET)
	if err != nil && (!isReset || key != kmsg.OffsetCommit && key != kmsg.Heartbeat) {
		return fmt.Errorf("%w: %w", errResponseNotSent, err)
	}
	return nil
}

func (s *Server) decodeRequest(request kmsg.Request, d *decoder) error {
	d.isFlexible = request.IsFlexible()
	if d.skipTags(); !d.Ok() {
		return kbin.ErrNotEnoughData
	}
	if len(d.Src) > maxSmallRequestBytes {
		// Inflated counts make kmsg allocate many times the size of its input.
		s.cpuSlots <- struct{}{}
		defer func() { <-s.cpuSlots }()
	}
	return request.ReadFrom(d.Src)
}
