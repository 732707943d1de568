package home

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/store/wal"
)

func loadNewValidator(t *testing.T) *Home {
	validator, err := Load(createHome(t, newValidatorConfig()))
	require.NoError(t, err)
	return validator
}

func TestInterruptedMoveOfTheKeyCanBeRepeated(t *testing.T) {
	validator, directory := loadNewValidator(t), filepath.Join(t.TempDir(), "signer")
	expected, err := readLog(validator.DataDirectory)
	require.NoError(t, err)
	// The first call ends before the signer has the key, and the second before the validator loses it.
	require.NoError(t, copyToSigner(directory, validator))
	require.NoError(t, os.Remove(filepath.Join(directory, KeyFileName)))
	require.NoError(t, copyToSigner(directory, validator))
	require.NoError(t, CreateSigner(directory, validator))

	key, err := ReadKey(filepath.Join(directory, KeyFileName))
	require.NoError(t, err)
	require.Equal(t, validator.GetMemberKey(), key.PublicKey())
	actual, err := readLog(filepath.Join(directory, signerDataDirectoryName))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.False(t, wal.HasLog(validator.DataDirectory))
	_, err = Load(validator.Directory)
	require.ErrorContains(t, err, "set signer.address")
}

func TestRepeatedMoveOfTheKeyTakesTheNewerLog(t *testing.T) {
	validator, directory := loadNewValidator(t), t.TempDir()
	require.NoError(t, copyToSigner(directory, validator))
	tlsKey, err := readTLSKey(directory)
	require.NoError(t, err)
	log, _, err := validator.OpenLog()
	require.NoError(t, err)
	require.NoError(t, log.Append([][]byte{[]byte("a vote after the interruption")}))
	require.NoError(t, log.Close())
	expected, err := readLog(validator.DataDirectory)
	require.NoError(t, err)

	ledgerPath := filepath.Join(directory, signerDataDirectoryName, "ledger.json")
	require.NoError(t, os.WriteFile(ledgerPath, nil, 0o600))
	require.ErrorContains(t, CreateSigner(directory, validator), "a signer that has run")
	require.NoError(t, os.Remove(ledgerPath))
	require.NoError(t, CreateSigner(directory, validator))
	actual, err := readLog(filepath.Join(directory, signerDataDirectoryName))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	keptTLSKey, err := readTLSKey(directory)
	require.NoError(t, err)
	require.Equal(t, tlsKey.PublicKey(), keptTLSKey.PublicKey())
}

func TestLinkedKeyIsNotLeftOnTheHost(t *testing.T) {
	validator, directory, target := loadNewValidator(t), t.TempDir(), filepath.Join(t.TempDir(), "secret.json")
	link := filepath.Join(validator.Directory, KeyFileName)
	require.NoError(t, os.Rename(link, target))
	require.NoError(t, os.Symlink(target, link))
	require.ErrorContains(t, CreateSigner(directory, validator), "move its target "+target)
	require.NoError(t, os.Rename(target, link))
	require.NoError(t, CreateSigner(directory, validator))
}

func TestMovedLostLogStaysLost(t *testing.T) {
	validator, directory := loadNewValidator(t), t.TempDir()
	require.NoError(t, wal.Remove(validator.DataDirectory))
	require.NoError(t, CreateSigner(directory, validator))
	require.True(t, isLogLost(t, filepath.Join(directory, signerDataDirectoryName)))
}

func TestMoveOfTheKeyOverwritesNoOtherHome(t *testing.T) {
	validator, otherSigner := loadNewValidator(t), t.TempDir()
	require.NoError(t, createKey(filepath.Join(otherSigner, KeyFileName), [32]byte{2}))
	require.ErrorContains(t, CreateSigner(otherSigner, validator), "holds another key")
	require.ErrorContains(t, CreateSigner(validator.Directory, validator), "is the home of a node")
	require.FileExists(t, filepath.Join(validator.Directory, KeyFileName))
	require.False(t, isLogLost(t, validator.DataDirectory))
}

func TestNodeIsKnownUntilItsFileIsDeleted(t *testing.T) {
	validator, directory, logger := loadNewValidator(t), t.TempDir(), slog.New(slog.DiscardHandler)
	path := filepath.Join(validator.Directory, "credentials.json")
	require.ErrorContains(t, AddSignerNode(directory, "a", path), "oracle signer init")
	require.NoError(t, CreateSigner(directory, validator))
	require.ErrorContains(t, AddSignerNode(directory, "../a", path), "is not 1 to 64 letters")
	require.NoError(t, AddSignerNode(directory, "a", path))
	require.ErrorIs(t, AddSignerNode(directory, "b", path), os.ErrExist)
	require.ErrorIs(t, AddSignerNode(directory, "a", path+".2"), os.ErrExist)
	require.NoFileExists(t, path+".2")

	var credentials credentialsFile
	require.NoError(t, readPrivateFile(path, &credentials))
	key, err := credentials.deriveKey(path)
	require.NoError(t, err)
	require.True(t, isKnownNode(directory, key.PublicKey(), logger))
	require.False(t, isKnownNode(directory, validator.GetMemberKey(), logger))
	require.NoError(t, os.Remove(filepath.Join(directory, nodesDirectoryName, "a.json")))
	require.False(t, isKnownNode(directory, key.PublicKey(), logger))
}

func TestInvalidSignerSettingsAreRefused(t *testing.T) {
	directory := createHome(t, newValidatorConfig())
	for table, expectedError := range map[string]string{
		`address = "unix:socket"`:                    "expected an absolute path",
		`address = "host:1"`:                         "signer.credentials is empty",
		`credentials = "file"`:                       "signer.address",
		"address = \"host\"\ncredentials = \"file\"": "expected host:port",
		`address = "unix:/socket"`:                   "key.json exists",
	} {
		writeConfigText(t, directory, minimalConfig+"[signer]\n"+table)
		_, err := Load(directory)
		require.ErrorContains(t, err, expectedError)
	}
}
