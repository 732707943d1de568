package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
)

func ExampleClient_GetPrice() {
	genesis, url, stop := startExampleNetwork()
	defer stop()

	oracle, err := client.New(client.Options{Genesis: genesis, Endpoints: []string{url}})
	if err != nil {
		log.Panic(err)
	}
	defer oracle.Close()

	for _, pair := range []string{"btc/usd", "XYZ-USD"} {
		switch price, err := oracle.GetPrice(context.Background(), pair); {
		case errors.Is(err, client.ErrNoPrice), errors.Is(err, client.ErrStale), errors.Is(err, client.ErrNotListed):
			fmt.Println("do not liquidate:", err)
		case err != nil:
			log.Panic(err)
		default:
			fmt.Println(price.Pair, price.Value, "in round", price.Round)
		}
	}
	// Output:
	// BTC-USD 104321.7 in round 3
	// do not liquidate: pair XYZ-USD is not listed in round 3
}

func ExampleClient_Subscribe() {
	genesis, url, stop := startExampleNetwork()
	defer stop()

	oracle, err := client.New(client.Options{Genesis: genesis, Endpoints: []string{url}})
	if err != nil {
		log.Panic(err)
	}
	defer oracle.Close()

	subscription := oracle.Subscribe(context.Background(), 2)
	defer subscription.Close()
	for range 2 {
		snapshot, err := subscription.Next(context.Background())
		if errors.Is(err, client.ErrStale) {
			continue
		} else if err != nil {
			log.Panic(err)
		}
		// All prices of one snapshot are from the same round.
		if price, err := snapshot.GetPrice("BTC-USD"); err == nil {
			fmt.Println(price.Round, price.Value)
		}
	}
	// Output:
	// 2 104321.69
	// 3 104321.7
}

func ExampleClient_OpenView() {
	genesis, url, stop := startExampleNetwork()
	defer stop()

	oracle, err := client.New(client.Options{Genesis: genesis, Endpoints: []string{url}})
	if err != nil {
		log.Panic(err)
	}
	defer oracle.Close()

	view := oracle.OpenView(context.Background())
	defer view.Close()
	for {
		if _, err := view.WaitForRound(context.Background(), 0); err == nil {
			break
		} else if !errors.Is(err, client.ErrStale) && !errors.Is(err, client.ErrUnavailable) {
			log.Panic(err)
		}
	}
	// Any goroutine can now read from memory.
	if price, err := view.GetPrice("BTC-USD"); err == nil {
		fmt.Println(price.Value, "is below 200000:", price.Value.Cmp(chain.MustParseDecimal("200000")) < 0)
	}
	// Output:
	// 104321.7 is below 200000: true
}

// exampleReporter stands in for the test that an example lacks.
type exampleReporter struct{ cleanups []func() }

func (r *exampleReporter) Errorf(format string, arguments ...any) { log.Printf(format, arguments...) }
func (r *exampleReporter) FailNow()                               { panic("the example network failed") }
func (r *exampleReporter) Cleanup(cleanup func())                 { r.cleanups = append(r.cleanups, cleanup) }

func (r *exampleReporter) TempDir() string {
	directory, err := os.MkdirTemp("", "oracle-example")
	if err != nil {
		log.Panic(err)
	}
	r.Cleanup(func() { os.RemoveAll(directory) })
	return directory
}

// startExampleNetwork serves three rounds. A program calls client.LoadGenesis and uses its gateways' URLs instead.
func startExampleNetwork() (genesis *chain.Genesis, url string, stop func()) {
	network, reporter := apitest.NewNetwork(4, 3, time.Now()), new(exampleReporter)
	network.AddRounds(3)
	return network.Genesis, network.StartNode(reporter, apitest.NodeOptions{}).URL, func() {
		for _, cleanup := range slices.Backward(reporter.cleanups) {
			cleanup()
		}
	}
}
