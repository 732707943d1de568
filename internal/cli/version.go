package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
)

// releaseVersion is set by the linker in a release build.
var releaseVersion string

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the release, and the protocol and format versions",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			version := releaseVersion
			if build, ok := debug.ReadBuildInfo(); ok && version == "" {
				version = build.Main.Version
			}
			fmt.Fprintf(command.OutOrStdout(), "oracle %s (protocol %d, format %d, %s %s/%s)\n",
				version, chain.ProtocolVersion, chain.FormatVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}
