package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/support/version"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the release, and the protocol and format versions",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintf(command.OutOrStdout(), "oracle %s (protocol %d, format %d, %s %s/%s)\n",
				version.GetRelease(), p2p.ProtocolVersion, chain.FormatVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}
