// Command oracle-relay deploys, updates and reads the oracle's contracts. It has its own module because it links go-ethereum,
// which is under the LGPL.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/pico-markets/oracle/relay/internal/cli"
)

func main() {
	// net/http logs a server's unsolicited bytes, which can repeat the key in a URL.
	log.SetOutput(io.Discard)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := cli.NewRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "oracle-relay:", err)
		os.Exit(1)
	}
}
