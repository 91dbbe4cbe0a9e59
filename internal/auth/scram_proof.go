package auth

import (
	"crypto/hmac"
	"crypto/subtle"
	"encoding/base64"
	"hash"
	"strings"

	"pacelog/internal/controller"
)

// scramExchange is a SCRAM login after its first round trip, whose messages the library has validated.
//
// The last step (RFC 5802, section 3) is not left to the library because librdkafka up to 2.6.0 repeats
// its own nonce before the full one. Like Kafka, verifyProof accepts a nonce that ends with the full one.
type scramExchange struct {
	newHash                  func() hash.Hash
	credential               controller.Credential
	clientFirst, serverFirst string
	isFinished               bool
}

// verifyProof checks the client's final message, once, and returns the server's.
func (e *scramExchange) verifyProof(clientFinal string) (serverFinal []byte, isValid bool) {
	if e.isFinished {
		return nil, false
	}
	e.isFinished = true
	clientFirstBare := strings.SplitN(e.clientFirst, ",", 3)[2]
	header := strings.TrimSuffix(e.clientFirst, clientFirstBare)
	nonce, _, _ := strings.Cut(strings.TrimPrefix(e.serverFirst, "r="), ",")

	withoutProof, encodedProof, _ := strings.Cut(clientFinal, ",p=")
	attributes, hasPrefix := strings.CutPrefix(withoutProof, "c="+base64.StdEncoding.EncodeToString([]byte(header))+",r=")
	receivedNonce, _, _ := strings.Cut(attributes, ",")
	proof, err := base64.StdEncoding.DecodeString(encodedProof)
	digest := e.newHash()
	if !hasPrefix || !strings.HasSuffix(receivedNonce, nonce) || err != nil || len(proof) != digest.Size() {
		return nil, false
	}

	sign := func(key []byte) []byte {
		mac := hmac.New(e.newHash, key)
		mac.Write([]byte(clientFirstBare + "," + e.serverFirst + "," + withoutProof))
		return mac.Sum(nil)
	}
	clientKey := make([]byte, len(proof))
	subtle.XORBytes(clientKey, proof, sign(e.credential.StoredKey))
	digest.Write(clientKey)
	if !hmac.Equal(digest.Sum(nil), e.credential.StoredKey) {
		return nil, false
	}
	return base64.StdEncoding.AppendEncode([]byte("v="), sign(e.credential.ServerKey)), true
}
