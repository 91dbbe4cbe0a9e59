package datadir

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/version"
)

// Bootstrap is how a cluster began. Every node keeps it, to pass on to nodes that have no cluster yet.
type Bootstrap struct {
	Cluster       ids.Cluster               `json:"cluster,string"`
	InitialVoters []controller.InitialVoter `json:"founders"`
	Seeds         []controller.Node         `json:"seeds"`
	Lineage       Lineage                   `json:"lineage,omitempty"`
}

// Identity is the content of the identity file.
type Identity struct {
	// Format is the cluster version. It rises before anything is written that an older build cannot read.
	Format      version.Cluster `json:"format"`
	Node        ids.Node        `json:"node"`
	Incarnation ids.Incarnation `json:"incarnation,string"`
	Bootstrap
	// ResetCause is set when the incarnation must be replaced at the next start.
	ResetCause string `json:"reset_cause,omitempty"`
	// Fence, with ResetCause, has the next start fence the current incarnation and the quarantined ones.
	Fence *Fence `json:"fence,omitempty"`
	// PreparedRecoveries are the IDs that may extend Lineage without fencing this incarnation.
	PreparedRecoveries []string `json:"prepared_recoveries,omitempty"`
	// HasSeveralDirectories gives the file severalDirectoriesVersion.
	HasSeveralDirectories bool `json:"has_several_directories,omitempty"`
}

// severalDirectoriesVersion is a version of a small file that the releases with only one data directory refuse.
const severalDirectoriesVersion = 2

func (d *Directory) ReadIdentity(directory string) (Identity, error) {
	if directory == d.Config.DataDirectory { // the secondaries' copies may be outdated
		return readIdentity(d.Disks.Physical, directory, d.GetMaxClusterVersion())
	}
	return readIdentity(d.FS, directory, d.GetMaxClusterVersion())
}

func readIdentity(files vfs.FS, directory string, maxFormat version.Cluster) (Identity, error) {
	var stored Identity
	content, err := vfs.ReadVersionedFile(files, path.Join(directory, IdentityFileName), severalDirectoriesVersion)
	if err != nil {
		return stored, err
	}
	// A newer format may have changed the other fields, so it explains a decoding error.
	err = json.Unmarshal(content, &stored)
	if stored.Format > maxFormat {
		err = fmt.Errorf("%w: version %d, supported %d; run the newer build again",
			vfs.ErrNewerFormat, stored.Format, maxFormat)
	}
	return stored, err
}

func (d *Directory) writeIdentity(stored Identity) error {
	content, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	file := vfs.SmallFile{Path: path.Join(d.GetIncarnationDirectory(stored.Incarnation), IdentityFileName), Content: content}
	if stored.HasSeveralDirectories {
		file.Version = severalDirectoriesVersion
	}
	if err := d.writeCopies(file); err != nil {
		return err
	}
	file.Path = path.Join(d.Config.DataDirectory, IdentityFileName)
	return d.writeCopies(file)
}

type identityUpdate struct {
	change func(*Identity)
	done   func(error)
}

// StoreClusterVersion never lowers the version.
func (d *Directory) StoreClusterVersion(target version.Cluster, done func(error)) {
	d.updateIdentity(func(stored *Identity) { stored.Format = max(stored.Format, target) }, done)
}

// StoreBootstrap makes the node a member of a cluster.
func (d *Directory) StoreBootstrap(joined Bootstrap, clusterVersion version.Cluster, done func(error)) {
	d.updateIdentity(func(stored *Identity) {
		stored.Bootstrap, stored.Format = joined, max(stored.Format, clusterVersion)
	}, done)
}

// StoreResetCause has the next start quarantine the current incarnation.
func (d *Directory) StoreResetCause(cause string, done func(error)) {
	d.updateIdentity(func(stored *Identity) { stored.ResetCause = cause }, done)
}

// updateIdentity changes the identity file, one update at a time. The node acts on a change once it is durable.
func (d *Directory) updateIdentity(change func(*Identity), done func(error)) {
	d.identityUpdates = append(d.identityUpdates, identityUpdate{change, done})
	if len(d.identityUpdates) == 1 {
		d.startIdentityUpdate()
	}
}

func (d *Directory) startIdentityUpdate() {
	update, stored := d.identityUpdates[0], d.identity
	update.change(&stored)
	var err error
	d.Loop.Go(func() { err = d.writeIdentity(stored) }, func() {
		if err == nil {
			d.identity = stored
			d.PublishIdentity()
		}
		d.identityUpdates = d.identityUpdates[1:]
		if len(d.identityUpdates) > 0 {
			d.startIdentityUpdate()
		}
		update.done(err)
		d.Events.FinishStop()
	})
}

func (d *Directory) PublishIdentity() {
	d.cluster.Store(uint64(d.identity.Cluster))
	d.clusterVersion.Store(int64(d.identity.Format))
	d.Events.HandleIdentityChange()
}

// GetExpectedCluster returns 0 if the node may join any cluster.
func (d *Directory) GetExpectedCluster() ids.Cluster {
	return cmp.Or(d.identity.Cluster, d.Config.Cluster)
}

func (d *Directory) IsForeignCluster(cluster ids.Cluster) bool {
	expected := d.GetExpectedCluster()
	return cluster != 0 && expected != 0 && cluster != expected
}

// IsMissingOrDamaged reports an error that a repeated read would return too.
func IsMissingOrDamaged(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, vfs.ErrDamaged)
}

func (d *Directory) GetIncarnation() ids.Incarnation { return d.identity.Incarnation }

func (d *Directory) IsUpdatingIdentity() bool { return len(d.identityUpdates) > 0 }

// GetCluster returns the cluster's ID, or 0 before the node has joined one.
func (d *Directory) GetCluster() ids.Cluster { return ids.Cluster(d.cluster.Load()) }

// GetClusterVersion returns the newest version whose formats and messages this node may write.
func (d *Directory) GetClusterVersion() version.Cluster {
	return version.Cluster(d.clusterVersion.Load())
}

func (d *Directory) DescribeSelf() controller.Node {
	return controller.Node{
		ID: d.Config.ID, Rack: d.Config.Rack, Incarnation: d.GetIncarnation(),
		PeerAddress: d.Config.PeerAddress, KafkaAddress: d.Config.KafkaAddress, HTTPAddress: d.Config.HTTPAddress,
	}
}
