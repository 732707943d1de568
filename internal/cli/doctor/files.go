package doctor

import (
	"context"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/proposals"
)

// checkHome examines the files that home.Load does not read, or that another user could not.
func (e *examination) checkHome(context.Context) Finding {
	if e.home.Config.Role == home.RoleValidator {
		_, err := admin.ReadApprovals(e.home.Directory)
		if err == nil {
			err = proposals.CheckDecisionFile(admin.GetDecisionPath(e.home.Directory), e.home.Genesis.NetworkID())
		}
		if err != nil {
			return newFinding(SeverityFailure, "the node does not start: %v", err)
		}
	}

	// A home that root owns says nothing about the user of the node.
	if ownerID, ok := getOwnerID(e.home.Directory); ok && ownerID != 0 {
		if finding, isFound := e.findForeignFile(ownerID); isFound {
			return finding
		}
	}
	genesis := e.home.Genesis
	return newFinding(SeverityOK, "valid %s home of network %s (%s)", e.home.Config.Role, genesis.NetworkName, genesis.NetworkID())
}

// findForeignFile looks for what `sudo oracle init` leaves behind: a directory, or a file that others cannot read, of another user.
func (e *examination) findForeignFile(ownerID uint32) (Finding, bool) {
	paths := []string{e.home.DataDirectory}
	for _, directory := range []string{e.home.Directory, e.home.DataDirectory} {
		entries, _ := os.ReadDir(directory) // checkDisk reports a missing data directory.
		for _, entry := range entries {
			// The root of a file system has this directory, which the node does not use.
			if entry.Name() != "lost+found" {
				paths = append(paths, filepath.Join(directory, entry.Name()))
			}
		}
	}

	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil || getFileOwnerID(info) == ownerID || !info.IsDir() && info.Mode().Perm()&0o044 != 0 {
			continue
		}
		owner := formatUser(ownerID)
		return newFinding(SeverityWarning, "%s belongs to %s, so a node that runs as %s, the owner of the home, fails with "+
			"\"permission denied\": run `chown -R %[3]s: %s`, and use `sudo -u %[3]s` for later commands",
			path, formatUser(getFileOwnerID(info)), owner, e.home.Directory), true
	}
	return Finding{}, false
}

func getOwnerID(path string) (uint32, bool) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, false
	}
	return getFileOwnerID(info), true
}

func getFileOwnerID(info fs.FileInfo) uint32 { return info.Sys().(*syscall.Stat_t).Uid }

func formatUser(id uint32) string {
	text := strconv.FormatUint(uint64(id), 10)
	if account, err := user.LookupId(text); err == nil {
		return account.Username
	}
	return text
}
