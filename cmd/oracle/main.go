// Command oracle runs validators and gateways, and reads verified prices.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/pico-markets/oracle/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	exitStatus := cli.RunCommand(ctx)
	stop()
	os.Exit(exitStatus)
}
