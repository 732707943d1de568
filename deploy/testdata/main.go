// Command engine prints one verified price from the node at the URL in its argument.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/pico-markets/oracle/client"
)

func main() {
	genesis, err := client.LoadGenesis("genesis.json")
	if err != nil {
		log.Fatal(err)
	}
	oracle, err := client.New(client.Options{Genesis: genesis, Endpoints: os.Args[1:]})
	if err != nil {
		log.Fatal(err)
	}
	price, err := oracle.GetPrice(context.Background(), "BTC-USD")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("Go SDK: BTC-USD", price.Value)
}
