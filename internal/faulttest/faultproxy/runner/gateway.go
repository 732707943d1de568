package main

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/gateway"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	gatewayPollInterval = 50 * time.Millisecond
	// inspectionDuration covers a gateway's first inspection of its upstreams' forks and evidence.
	inspectionDuration = 2 * time.Second
)

// runGateway starts an empty gateway that follows the endpoints. It times the first fresh price that
// the gateway serves, and returns the price that it serves after inspecting them.
func (r *reader) runGateway(ctx context.Context) (string, error) {
	reservation, err := devnet.ReservePorts(2)
	if err != nil {
		return "", err
	}
	defer reservation.Release()
	config := home.NewConfig(home.RoleGateway)
	config.API.Listen = fmt.Sprint("127.0.0.1:", reservation.Ports[0])
	config.Metrics.Listen = fmt.Sprint("127.0.0.1:", reservation.Ports[1])
	config.Gateway.Upstreams = r.options.Endpoints
	gatewayHome := &home.Home{
		DataDirectory: filepath.Join(filepath.Dir(r.options.CheckpointFile), "data"), Config: config, Genesis: r.options.Genesis,
	}
	options := gateway.Options{CheckpointFile: r.options.CheckpointFile, Now: r.options.Now, Logger: slog.New(slog.DiscardHandler)}

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(gateway.Run(ctx, gatewayHome, options)) }()

	readerOptions := r.options
	readerOptions.Endpoints = []string{"http://" + config.API.Listen}
	oracle, err := client.New(readerOptions)
	if err != nil {
		return "", err
	}
	for {
		_, err := oracle.GetPrice(ctx, r.Pair)
		if err == nil {
			break
		}
		if ctx.Err() != nil {
			return "", fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
		ctxtime.Sleep(ctx, gatewayPollInterval)
	}
	r.stopTimer()

	ctxtime.Sleep(ctx, inspectionDuration)
	return formatPrice(oracle.GetPrice(ctx, r.Pair))
}
