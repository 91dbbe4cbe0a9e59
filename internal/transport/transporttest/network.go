// Package transporttest has networks for tests.
package transporttest

import (
	"pacelog/internal/ids"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// EmptyNetwork has no peers.
type EmptyNetwork struct{}

func (EmptyNetwork) Start(transport.Handler, []string)                              {}
func (EmptyNetwork) CheckPeerVersions([]string) error                               { return nil }
func (EmptyNetwork) SetCluster(transport.Cluster)                                   {}
func (EmptyNetwork) GetMismatch(ids.Node) error                                     { return nil }
func (EmptyNetwork) MayBeReachable(ids.Node) bool                                   { return false }
func (EmptyNetwork) IsRefusingDials(ids.Node) bool                                  { return false }
func (EmptyNetwork) SetPeerAddress(ids.Node, string)                                {}
func (EmptyNetwork) SetKeepaliveMode(ids.Node, transport.KeepaliveMode)             {}
func (EmptyNetwork) GetSeedNode(string) ids.Node                                    { return ids.NoNode }
func (EmptyNetwork) SendShared(ids.Node, transport.Lane, []byte, *wire.Writer) bool { return false }
func (EmptyNetwork) Send(ids.Node, transport.Lane, ...[]byte) bool                  { return false }
