package p2p

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestAddressIsSavedBeforeItIsDialed(t *testing.T) {
	relay, member := startPair(t)
	savedRecords := make(chan []chain.AddressRecord, 100)
	node := startNode(t, 2, withAddresses(relay), func(config *Config, _ *limits) {
		config.Dial = func(ctx context.Context, peer chain.MemberKey, address string) (net.Conn, error) {
			if peer == member.self {
				records, _ := ReadAddressFile(config.AddressFile)
				savedRecords <- records
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	})
	node.SetMesh(getKeys(0, 1))
	waitUntilConnected(t, node, member)
	require.Contains(t, <-savedRecords, member.addresses.own)
}

func TestFormerMemberSuppliesTheAddressesOfTheMesh(t *testing.T) {
	for name, isConnected := range map[string]bool{"after a catch-up": true, "after a restart": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			retired, member := startPair(t)
			node := startNode(t, 2, withAddresses(retired))
			if isConnected {
				node.SetMesh(getKeys(0))
				waitUntilConnected(t, node, retired)
			}
			node.SetMesh(getKeys(1))
			waitUntilConnected(t, node, member)
		})
	}
}

func TestAddressesOutliveTheLossOfTheAddressFile(t *testing.T) {
	member := startNode(t, 0)
	copyFile := filepath.Join(t.TempDir(), "admin", AddressFileName)
	withCopy := func(config *Config, _ *limits) { config.AddressCopyFile = copyFile }
	node := startNode(t, 1, withAddresses(member), withCopy)
	node.Close()
	require.NoError(t, os.Remove(node.config.AddressFile))

	restarted := startNode(t, 1, withCopy)
	restarted.SetMesh(getKeys(0))
	waitUntilConnected(t, restarted, member)
}

func TestAddressRequestsAreNotAmplified(t *testing.T) {
	const requestCount = 100
	node := startNode(t, 0, withoutPings)
	nonMember := startNode(t, 1, withAddresses(node), withoutPings)
	nonMember.SetMesh(getKeys(0))
	waitUntilConnected(t, node, nonMember)

	initialBytes, c := node.GetStats().SentBytes, nonMember.getConnection(node.self)
	entry := binary.BigEndian.AppendUint64(node.self[:], 0)
	for range requestCount {
		c.send(frame{frameAddressRequest, bytes.Repeat(entry, maxRequestKeys)})
	}
	<-c.sendPing()
	answerCount := int(node.GetStats().SentBytes-initialBytes) / (headerBytes + len(appendRecord(nil, &node.addresses.own)))
	assert.Positive(t, answerCount)
	assert.Less(t, answerCount, requestCount/2)
}

// JSON replaces a byte that is not UTF-8, which voids the signature of that record.
func TestOneBadAddressDoesNotDiscardTheSavedOthers(t *testing.T) {
	member := startNode(t, 0)
	records := []chain.AddressRecord{chain.SignAddress(chaintest.NewKey(2), 1, "[::1%\xff]:1"), member.addresses.own}
	file := addressFile{FormatVersion: addressFileVersion, Addresses: records}
	node := startNode(t, 1, func(config *Config, _ *limits) { require.NoError(t, writeAddressFile(config.AddressFile, file)) })
	require.ElementsMatch(t, getKeys(0, 1), node.ListKnownPeers())
}

func TestUnreadableAddressFileIsKeptUntilItCanBeMerged(t *testing.T) {
	// A link to a directory cannot be read by root either, and a write would replace the link.
	path := filepath.Join(t.TempDir(), AddressFileName)
	require.NoError(t, os.Symlink(t.TempDir(), path))
	node := startNode(t, 0, func(config *Config, _ *limits) { config.AddressFile = path })
	node.flushAddresses()
	_, err := os.Readlink(path)
	require.NoError(t, err)

	saved := chain.SignAddress(chaintest.NewKey(1), 1, "127.0.0.1:1")
	intact := addressFile{FormatVersion: addressFileVersion, Addresses: []chain.AddressRecord{saved}}
	require.NoError(t, writeAddressFile(path+".intact", intact))
	require.NoError(t, os.Rename(path+".intact", path))
	node.Close()
	records, err := ReadAddressFile(path)
	require.NoError(t, err)
	require.ElementsMatch(t, []chain.AddressRecord{saved, node.addresses.own}, records)
}
