package httpapi

import (
	"bytes"
	"errors"
	"math"
	"time"

	"pacelog/internal/auth"
	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/replica"
	"pacelog/internal/wire"
)

type requestKind byte

const (
	appendKind requestKind = iota // the request's offset is the batch's build time in Unix ms
	readKind
	positionKind
	producerKind
	previousAppendKind  // the request's offset is NamedProducer.LastMappedGroupCount
	timestampKind       // the request's offset is the timestamp
	uncommittedReadKind // readKind with open and aborted transactions, from version.Cluster5 on
	keyKind             // the request's batch is a key, from version.Cluster5 on; see Server.findKeyOffset
)

func (k requestKind) isRead() bool { return k == readKind || k == uncommittedReadKind }

// getReadEnd returns the offset from which a read of this kind has nothing to return yet.
func (k requestKind) getReadEnd(logEnd, stableEnd int64) int64 {
	if k == uncommittedReadKind {
		return logEnd
	}
	return stableEnd
}

// groupRequest is one operation on a group, run on this node or forwarded to another.
type groupRequest struct {
	kind        requestKind
	group       ids.Group
	timeout     time.Duration // of an append, or how long a read waits for a record
	consistency node.Consistency
	owner       uint64
	producer    *replica.NamedProducer
	groupCount  int // see node.AppendRequest
	batch       batch.Batch
	offset      int64
	maxBytes    int
	memory      node.ReadMemory // of a read on this node; not encoded
	isShareable bool            // see pageLimits; not encoded
	// isOptimistic makes one attempt of a node.Local read, on the leader. It is not encoded.
	isOptimistic bool
	// An append with a login has a permit on the node that has admitted it, and may have a forwardedPermit on the way to another.
	permit          *auth.Permit
	forwardedPermit *forwardedPermit
}

// groupResponse answers a groupRequest.
type groupResponse struct {
	err         error
	node        ids.Node // that answered; not encoded
	offset      int64    // the base offset of an append, or the next offset of a read
	isDuplicate bool
	producer    *replica.NamedProducer
	position    node.Position
	chunks      [][]byte
	// isMemoryRefused is set if a read on this node found no memory for its records. It is not encoded.
	isMemoryRefused bool
	// These are as in node.GroupRead, and are not encoded.
	purgePoint, lostOffsetCount int64
	// removalTimeMillis is removalTimes.getMaxTimestamp for keyKind. It is nil from release 0.5.0.
	removalTimeMillis *int64
}

func (r *groupResponse) countChunkBytes() (byteCount int) {
	for _, chunk := range r.chunks {
		byteCount += len(chunk)
	}
	return byteCount
}

// start runs the request on the local node. done is called on the loop.
func (r *groupRequest) start(local Node, done func(groupResponse)) {
	switch r.kind {
	case appendKind:
		request := &node.AppendRequest{
			Group: r.group, Batch: r.batch, Owner: r.owner, Producer: r.producer, GroupCount: r.groupCount, Timeout: r.timeout,
			Done: func(result node.AppendResult) {
				done(groupResponse{err: result.Err, offset: result.BaseOffset, isDuplicate: result.IsDuplicate})
			},
		}
		if r.permit != nil {
			request.Permit = r.permit
		} else if r.forwardedPermit != nil {
			r.forwardedPermit.node, r.forwardedPermit.group, request.Permit = local, r.group, r.forwardedPermit
		}
		local.Append(request)
	case readKind, uncommittedReadKind:
		read := &node.ReadRequest{
			Groups:      []node.GroupRead{{Group: r.group, Offset: r.offset, MaxBytes: r.maxBytes, Term: node.NoTerm}},
			Consistency: r.consistency, MinBytes: 1, MaxBytes: r.maxBytes, MaxWait: r.timeout, Memory: r.memory,
			IsCommittedOnly: r.kind == readKind,
		}
		read.Done = func() {
			result := &read.Groups[0]
			done(groupResponse{
				err: result.Err, offset: result.NextOffset, position: result.Position, chunks: result.Chunks,
				isMemoryRefused: read.IsMemoryRefused, purgePoint: result.PurgePoint, lostOffsetCount: result.LostOffsetCount,
			})
		}
		local.Read(read)
	default:
		lookup := &node.Lookup{
			Group: r.group, Kind: node.LookupPosition, Consistency: r.consistency, Term: node.NoTerm, Owner: r.owner,
			Done: func(result node.LookupResult) {
				done(groupResponse{err: result.Err, offset: result.Offset, position: result.Position, producer: result.Producer, isDuplicate: result.IsDuplicate})
			},
		}
		switch r.kind {
		case producerKind:
			lookup.Kind, lookup.Producer, lookup.GroupCount = node.LookupProducer, r.producer.Name, r.producer.GroupCount
			lookup.Append = r.producer
		case timestampKind:
			lookup.Kind, lookup.Timestamp = node.LookupTimestamp, r.offset
		case previousAppendKind:
			lookup.Kind, lookup.Append, lookup.Consistency = node.LookupPreviousAppend, new(*r.producer), node.Linearizable
			lookup.Append.LastMappedGroupCount = int(r.offset)
		}
		local.StartLookup(lookup)
	}
}

// fixedFieldBytes is enough for the fields of a request or response other than its records.
const fixedFieldBytes = 96

// noBoundGeneration encodes a nil BoundGeneration. Release 0.5.0 takes it for a generation, but for none that has ended.
const noBoundGeneration = math.MaxUint64

func (r *groupRequest) encode() []byte {
	const forwardedPermitBytes = 256
	w := wire.Writer{Buffer: make([]byte, 0, fixedFieldBytes+forwardedPermitBytes+replica.MaxProducerNameBytes+len(r.batch))}
	w.PutByte(byte(r.kind))
	w.PutUint(uint64(r.group))
	w.PutInt(int64(r.timeout))
	w.PutByte(byte(r.consistency))
	w.PutUint(r.owner)
	putProducer(&w, r.producer)
	w.PutInt(r.offset)
	w.PutCount(r.maxBytes)
	w.PutBytes(r.batch)
	// A permit follows all optional fields, where earlier releases ignore it.
	hasPermit := r.forwardedPermit != nil
	if r.producer != nil {
		w.PutCount(r.producer.GroupCount)
		if r.producer.RecreatedUser != "" || r.producer.BoundGeneration != nil || hasPermit {
			w.PutString(r.producer.RecreatedUser)
		}
		if r.producer.BoundGeneration != nil {
			w.PutUint(*r.producer.BoundGeneration)
		} else if hasPermit {
			w.PutUint(noBoundGeneration)
		}
	} else if r.groupCount != 0 || hasPermit {
		w.PutCount(r.groupCount)
	}
	if hasPermit {
		r.forwardedPermit.encode(&w)
	}
	return w.Buffer
}

// decodeGroupRequest copies the batch out of payload, because the node keeps it.
func decodeGroupRequest(payload []byte) (*groupRequest, error) {
	r := wire.Reader{Buffer: payload}
	request := &groupRequest{
		kind:        requestKind(r.GetByte()),
		group:       ids.Group(r.GetUint()),
		timeout:     min(time.Duration(r.GetInt()), maxWait),
		consistency: node.Consistency(r.GetByte()),
		owner:       r.GetUint(),
		producer:    getProducer(&r),
		offset:      r.GetInt(),
		maxBytes:    int(min(r.GetUint(), maxReadBytes)),
		batch:       bytes.Clone(r.GetBytes()),
	}
	if request.producer != nil {
		request.producer.GroupCount = int(min(r.GetUint(), controller.MaxGroups))
		if len(r.Buffer) > 0 {
			request.producer.RecreatedUser = r.GetString()
		}
		if len(r.Buffer) > 0 {
			if generation := r.GetUint(); generation != noBoundGeneration {
				request.producer.BoundGeneration = &generation
			}
		}
	} else if len(r.Buffer) > 0 {
		request.groupCount = int(min(r.GetUint(), controller.MaxGroups))
	}
	request.forwardedPermit = decodeForwardedPermit(&r)
	switch {
	case r.Err != nil:
		return nil, r.Err
	case request.kind > keyKind || request.consistency > node.Local,
		(request.kind == producerKind || request.kind == previousAppendKind) && request.producer == nil:
		return nil, wire.ErrMalformed
	case request.kind == appendKind:
		_, err := batch.Validate(request.batch, false)
		return request, err
	}
	return request, nil
}

func (r *groupResponse) encode() []byte {
	size := fixedFieldBytes
	for _, chunk := range r.chunks {
		size += len(chunk) + 5
	}
	w := wire.Writer{Buffer: make([]byte, 0, size)}
	putError(&w, r.err)
	w.PutInt(r.offset)
	w.PutBool(r.isDuplicate)
	putProducer(&w, r.producer)
	w.PutUint(r.position.Term)
	w.PutBool(r.position.HasLeaderRole)
	w.PutUint(r.position.AppliedIndex)
	w.PutInt(r.position.LogStart)
	w.PutInt(r.position.LogEnd)
	w.PutInt(r.position.CompactionPoint)
	w.PutCount(len(r.chunks))
	for _, chunk := range r.chunks {
		w.PutBytes(chunk)
	}
	if r.position.StableEnd != r.position.LogEnd || r.removalTimeMillis != nil {
		w.PutInt(r.position.StableEnd)
	}
	if r.removalTimeMillis != nil {
		w.PutInt(*r.removalTimeMillis)
	}
	return w.Buffer
}

func decodeGroupResponse(payload []byte) (groupResponse, error) {
	r := wire.Reader{Buffer: payload}
	response := groupResponse{
		err:         getError(&r),
		offset:      r.GetInt(),
		isDuplicate: r.GetBool(),
		producer:    getProducer(&r),
		position: node.Position{
			Term: r.GetUint(), HasLeaderRole: r.GetBool(), AppliedIndex: r.GetUint(),
			LogStart: r.GetInt(), LogEnd: r.GetInt(), CompactionPoint: r.GetInt(),
		},
	}
	for range r.GetCount() {
		response.chunks = append(response.chunks, r.GetBytes())
	}
	if response.position.StableEnd = response.position.LogEnd; len(r.Buffer) > 0 {
		response.position.StableEnd = r.GetInt()
	}
	if len(r.Buffer) > 0 {
		response.removalTimeMillis = new(r.GetInt())
	}
	return response, r.Err
}

func putProducer(w *wire.Writer, producer *replica.NamedProducer) {
	w.PutBool(producer != nil)
	if producer != nil {
		w.PutString(producer.Name)
		w.PutInt(producer.Epoch)
		w.PutInt(producer.Sequence)
		w.PutUint(producer.Fingerprint)
	}
}

func getProducer(r *wire.Reader) *replica.NamedProducer {
	if !r.GetBool() {
		return nil
	}
	return &replica.NamedProducer{Name: r.GetString(), Epoch: r.GetInt(), Sequence: r.GetInt(), Fingerprint: r.GetUint()}
}

// remoteError is another node's error: its message, and the entry of nodeErrors that it matched.
type remoteError struct {
	message string
	cause   error
}

func (e *remoteError) Error() string { return e.message }
func (e *remoteError) Unwrap() error { return e.cause }

func putError(w *wire.Writer, err error) {
	w.PutBool(err != nil)
	if err != nil {
		w.PutInt(int64(findNodeError(err)))
		w.PutString(err.Error())
	}
}

func getError(r *wire.Reader) error {
	if !r.GetBool() {
		return nil
	}
	index, message := r.GetInt(), r.GetString()
	if index < 0 || index >= int64(len(nodeErrors)) {
		return errors.New(message)
	}
	return &remoteError{message, nodeErrors[index].err}
}
