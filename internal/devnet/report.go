package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/home"
)

const (
	// maxListedValidators keeps the endpoints of a large devnet on one screen.
	maxListedValidators = 12
	// shownPair is the market's first pair.
	shownPair = "BTC-USD"

	listenerTimeout      = 10 * time.Second
	listenerPollInterval = 20 * time.Millisecond
)

func printEndpoints(options Options, network *Network) {
	manifest, table := network.Manifest, tabwriter.NewWriter(options.Output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Devnet of %d validators and %d pairs, one round every %s. Stop it with Ctrl-C.\n\n",
		len(network.Genesis.Committee.Members), len(network.Genesis.Committee.Pairs), network.Genesis.Period())
	for _, node := range manifest.Nodes {
		switch {
		case node.Role == home.RoleGateway:
			fmt.Fprintf(table, "%s\t%s (API and dashboard)\n", node.Name, node.APIURL)
		case node.ID < maxListedValidators && node.IsStandby:
			fmt.Fprintf(table, "%s\t%s (standby)\n", node.Name, node.APIURL)
		case node.ID < maxListedValidators:
			fmt.Fprintf(table, "%s\t%s\n", node.Name, node.APIURL)
		case node.ID == maxListedValidators:
			fmt.Fprintln(table, "...\tthe manifest lists every node")
		}
	}
	fmt.Fprintf(table, "market\t%s\ngenesis\t%s\nmanifest\t%s\n\n",
		manifest.MarketURL, manifest.GenesisFile, filepath.Join(options.Directory, manifestFileName))
	fmt.Fprintf(table, "In another terminal:\n  %s price %s --url %s --genesis %s\n\n",
		options.Executable, shownPair, listEndpoints(manifest)[0], manifest.GenesisFile)
	_ = table.Flush() // printRounds detects a failed output.
}

// listEndpoints returns the API URLs, gateways first.
func listEndpoints(manifest *Manifest) []string {
	return append(manifest.listAPIURLs(home.RoleGateway), manifest.selectUpstreams(0)...)
}

// waitForListener keeps the subscription from failing over to a validator while the gateway starts.
func waitForListener(ctx context.Context, url string) {
	ctx, cancel := context.WithTimeout(ctx, listenerTimeout)
	defer cancel()
	for ctx.Err() == nil {
		if conn, err := new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(url, "http://")); err == nil {
			_ = conn.Close()
			return
		}
		time.Sleep(listenerPollInterval)
	}
}

// printRounds prints rounds, exits and stalls until ctx ends.
func printRounds(ctx context.Context, output io.Writer, network *Network, exits <-chan string, isResumed bool) error {
	endpoints := listEndpoints(network.Manifest)
	waitForListener(ctx, endpoints[0])
	oracle, err := client.New(client.Options{Genesis: network.Genesis, Endpoints: endpoints, TrustExpiredCheckpoint: true})
	if err != nil {
		return err
	}
	defer oracle.Close()
	firstRound := uint64(1)
	if isResumed {
		firstRound = 0 // The newest.
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	subscription, rounds := oracle.Subscribe(ctx, firstRound), make(chan string)
	defer subscription.Close()
	go describeRounds(ctx, subscription, rounds)
	stallInterval := max(10*time.Second, 3*network.Genesis.Period())
	stall := time.NewTimer(stallInterval + max(0, time.Until(time.UnixMilli(network.Genesis.SampleTimeMs(1)))))
	defer stall.Stop()
	for {
		var line string
		select {
		case <-ctx.Done():
			return nil
		case line = <-exits:
		case line = <-rounds:
			stall.Reset(stallInterval)
		case <-stall.C:
			line = fmt.Sprintf("nothing was published for %s: more than two thirds of the weight must be running", stallInterval)
		}
		if _, err := fmt.Fprintln(output, line); err != nil {
			return err
		}
	}
}

func describeRounds(ctx context.Context, subscription *client.Subscription, lines chan<- string) {
	for {
		snapshot, err := subscription.Next(ctx)
		suffix := ""
		if stale, ok := errors.AsType[*client.StaleError](err); ok {
			snapshot, suffix = stale.Snapshot, " (stale)"
		} else if err != nil {
			return
		}
		select {
		case lines <- describeRound(snapshot) + suffix:
		case <-ctx.Done():
		}
	}
}

func describeRound(snapshot *client.Snapshot) string {
	header, firmCount, boundedCount, shownPrice := &snapshot.Header, 0, 0, "no_price"
	for _, result := range snapshot.WireRound().Results {
		if result.IsPriced() {
			firmCount++
		}
		if result.HasBounds() {
			boundedCount++
		}
	}
	shownIndex := max(0, snapshot.Committee.FindPair(shownPair))
	if result := snapshot.WireRound().Results[shownIndex]; result.IsPriced() {
		shownPrice = result.Price.String()
	}
	line := fmt.Sprintf("round %d verified: %s %s, %d/%d pairs firm, %d bounded, %d/%d members counted, age %s", header.Round,
		snapshot.Committee.Pairs[shownIndex], shownPrice, firmCount, len(snapshot.WireRound().Results), boundedCount,
		header.Counted.Count(), len(snapshot.Committee.Members),
		time.Since(time.UnixMilli(header.TimestampMs)).Round(time.Millisecond))
	if header.IsHandover() {
		line += fmt.Sprintf(", handover to committee %.12s", header.NextCommitteeHash)
	}
	return line
}
