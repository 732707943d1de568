package p2p

import (
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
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

func TestUnreadableAddressFileIsNotReplaced(t *testing.T) {
	// Reading a directory fails for root too.
	config := Config{Key: chaintest.NewKey(0), AdvertisedAddress: "127.0.0.1:1", AddressFile: t.TempDir(),
		Logger: slog.New(slog.DiscardHandler)}
	_, err := openAddressBook(config)
	require.ErrorContains(t, err, config.AddressFile)
}
