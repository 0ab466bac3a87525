// Package layout names every key that Keelson keeps for itself in the bucket, and holds the format of the head.
//
//	_keelson/cluster                     the claim: which cluster and epoch own the bucket
//	_keelson/head                        the newest term that has done maintenance
//	_keelson/revoked                     the names whose credentials are revoked
//	_keelson/writers/ID                  a writer's witness
//	_keelson/ledger/CLUSTER/EPOCH        the ledger
//	_keelson/checkpoints/...             snapshots of the state; see package checkpoint
//	_keelson/log/CLUSTER/EPOCH/NUMBER    the committed log; see package archive
//	_keelson/log/tails/ID                the end of a writer's log, while it has no leader
//	_keelson/log/move                    the announcement of a promotion
//	_keelson/orders/CLUSTER/INDEX-TIME   an order that a restore from an old backup must repeat
//	_keelson/restores/EPOCH.json         the report of the restore that began an epoch
//	_keelson/restores/EPOCH.originals    the adopted files that it left to the backups of the history that it ended
//	_keelson/copies/FILE                 where the bytes of an adopted file are now; see package bucket
//	_keelson/originals/FILE              the bytes of an adopted file that a mirror has carried here; see package bucket
//	_keelson/standbys/NAME               how far the mirror of a standby has come
//	_keelson/standbys/.promoted          the standby that was promoted while this bucket was out of reach
//	_keelson/seals/DIGEST                the checksums of an adopted file; see model.Companion
//	_keelson/probe/...                   scratch objects of the check of the store
package layout

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// ClaimKey is written by the founder, and again by a restore, when the level rises, or if it is lost.
	ClaimKey = model.OwnPrefix + "cluster"
	// HeadKey names the one object through which every leader's maintenance passes.
	HeadKey = model.OwnPrefix + "head"
	// RevokedKey is written by the leader, once any name has been revoked.
	RevokedKey = model.OwnPrefix + "revoked"
	// WitnessPrefix holds the witnesses.
	WitnessPrefix = model.OwnPrefix + "writers/"
	// LedgerPrefix holds the ledgers.
	LedgerPrefix = bucket.LedgerPrefix
	// LogPrefix holds the archives of all epochs.
	LogPrefix = model.OwnPrefix + "log/"
	// MoveKey holds a promotion's announcement. Only those who may fence the archive may write it.
	MoveKey = LogPrefix + "move"
	// SuccessorKey is written by a mirror. No standby's name begins with a dot.
	SuccessorKey = model.OwnPrefix + "standbys/.promoted"
	// ProbePrefix holds the scratch objects of the check of the store.
	ProbePrefix = model.OwnPrefix + "probe/"
)

// WitnessKey names the witness of the writer with a Raft id.
func WitnessKey(writer uint64) string { return fmt.Sprintf("%s%016x", WitnessPrefix, writer) }

// TailKey names the end of the log of the writer with a Raft id. Only those who may write the archive may write it.
func TailKey(writer uint64) string { return fmt.Sprintf("%stails/%016x", LogPrefix, writer) }

// LedgerKey differs for each epoch, so that no writer from before a restore can touch the new ledger.
func LedgerKey(cluster string, epoch uint64) string {
	return fmt.Sprintf("%s%s/%d", LedgerPrefix, cluster, epoch)
}

// SegmentPrefix holds the archive of one epoch.
func SegmentPrefix(cluster string, epoch uint64) string {
	return fmt.Sprintf("%s%s/%d/", LogPrefix, cluster, epoch)
}

// SegmentKey holds nothing but the number, so that any two writers of a segment meet at one key.
// The digits count down, so the first page of a listing has the newest segment.
func SegmentKey(cluster string, epoch, number uint64) string {
	return fmt.Sprintf("%s%016x", SegmentPrefix(cluster, epoch), ^number)
}

// SegmentNumber undoes SegmentKey. It reports false for a key that is no segment of that epoch.
func SegmentNumber(cluster string, epoch uint64, key string) (uint64, bool) {
	digits, err := strconv.ParseUint(strings.TrimPrefix(key, SegmentPrefix(cluster, epoch)), 16, 64)
	return ^digits, err == nil && ^digits != 0 && SegmentKey(cluster, epoch, ^digits) == key
}

// OrderPrefix holds the copies of a cluster's orders.
func OrderPrefix(cluster string) string { return model.OwnPrefix + "orders/" + cluster + "/" }

// OrderKey has the order's time as well as its index, since disks that are rolled back use an index twice.
func OrderKey(cluster string, index uint64, at int64) string {
	return fmt.Sprintf("%s%020d-%d", OrderPrefix(cluster), index, at)
}

// ReportKey names the report of the restore that began an epoch.
func ReportKey(epoch uint64) string { return fmt.Sprintf("%srestores/%d.json", model.OwnPrefix, epoch) }

// HeldOriginalsKey names the list of the adopted files that the restore which began an epoch has left to backups.
func HeldOriginalsKey(epoch uint64) string {
	return fmt.Sprintf("%srestores/%d.originals", model.OwnPrefix, epoch)
}

// StandbyKey names the report of a standby's mirror.
func StandbyKey(name string) string { return model.OwnPrefix + "standbys/" + name }
