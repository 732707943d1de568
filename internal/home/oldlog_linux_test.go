package home

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreadableMirrorLosesTheLogOnlyWhileTheErrorLasts(t *testing.T) {
	home, err := Load(createHome(t, newValidatorConfig()))
	require.NoError(t, err)
	runLogSession(t, home)
	path := home.getMirrorPath()
	require.NoError(t, os.Rename(path, path+".saved"))
	// A read of this process's unmapped address 0 returns EIO.
	require.NoError(t, os.Symlink("/proc/self/mem", path))
	found := openLog(t, home)
	require.True(t, found.IsLost)
	require.True(t, found.IsUnreadable)

	require.NoError(t, os.Rename(path+".saved", path))
	require.False(t, openLog(t, home).IsLost)
}
