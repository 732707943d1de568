package clients

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/faulttest/load"
)

// SubscribersCommandName is the oracle-lab command that calls RunSubscribers.
const SubscribersCommandName = "subscribers"

// subscriberConfig is the input of RunSubscribers.
type subscriberConfig struct {
	Genesis        *chain.Genesis
	EndpointOrders [][]string
	Count          int
}

// recordSubscribers runs the subscribers in a child process. In this one, each round would put thousands of
// goroutines ahead of the readers, whose latency would then be that of the Go scheduler (journal/latest-price.md).
func (r *Recorder) recordSubscribers(ctx context.Context, executable string) error {
	command := exec.Command(executable, SubscribersCommandName)
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return fmt.Errorf("start the subscribers: %w", err)
	}
	defer context.AfterFunc(ctx, func() { _ = input.Close() })()

	err := json.NewEncoder(input).Encode(subscriberConfig{r.Genesis, r.listEndpointOrders(), r.Plan.Load.Subscribers})
	for decoder := json.NewDecoder(output); err == nil && decoder.More(); {
		var received receipt
		if err = decoder.Decode(&received); err == nil {
			r.recordEvent(received.toEvent(), uint64(received.Round))
		}
	}
	_ = output.Close() // After an error, the child must not block in a write.
	if err := errors.Join(err, command.Wait()); err != nil {
		return fmt.Errorf("subscribers: %w", err)
	}
	return nil
}

// RunSubscribers reads its configuration from input, and writes receipts to output until input or ctx ends.
func RunSubscribers(ctx context.Context, input io.Reader, output io.Writer) error {
	var config subscriberConfig
	if err := json.NewDecoder(input).Decode(&config); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, input)
		cancel()
	}()

	receipts := make(chan *receipt, config.Count)
	var writer errgroup.Group
	writer.Go(func() (err error) {
		encoder := json.NewEncoder(output)
		for received := range receipts {
			err = cmp.Or(err, encoder.Encode(received))
		}
		return err
	})
	err := runWithClients(config.Genesis, config.EndpointOrders, func(clients []*client.Client) {
		config.subscribeAll(ctx, clients, receipts)
	})
	close(receipts)
	return errors.Join(err, writer.Wait())
}

func (c *subscriberConfig) subscribeAll(ctx context.Context, clients []*client.Client, receipts chan<- *receipt) {
	var subscribers sync.WaitGroup
	for index := range c.Count {
		subscription := clients[index%len(clients)].SubscribeAfter(ctx, c.Genesis.Header())
		subscribers.Go(func() {
			// Only a fork ends a subscription, and the nodes' observers record both branches.
			_ = load.FollowRounds(ctx, subscription, func(snapshot *client.Snapshot) {
				received := newReceipt(&snapshot.Header, time.Now())
				received.Subscriber = index + 1
				receipts <- received
			})
		})
	}
	subscribers.Wait()
}
