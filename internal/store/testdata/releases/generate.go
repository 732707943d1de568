// This program wrote the archives of format 1 in this directory, and release_format2_test.go the others.
// Copy it to cmd/generate in a checkout of a release, run it with an
// output directory, and zip that directory. Before 4f00945, the path of chaintest is internal/chaintest.
package main

import (
	"os"
	"path/filepath"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

// The chain has rounds 1, 2, 4, 5, 6 and 9, and round 4 is a handover. From round 4 on, only BTC-USD has a price.
func main() {
	builder := chaintest.NewBuilder(4, 2, 1_000_000)
	successor := builder.NewCommittee(1, 4, []string{"NEW-USD", "T1-USD", "BTC-USD"})
	var rounds []*chain.Round
	var transcripts []*chain.Transcript
	for _, number := range []uint64{1, 2, 4, 5, 6, 9} {
		options := chaintest.Options{Round: number, Price: func(_, pair int) chain.Price {
			if number <= 2 || builder.Tip.Committee.Pairs[pair] == "BTC-USD" {
				return chain.Price(1000 + number)
			}
			return chain.NoPrice
		}}
		if number == 2 {
			options.Approve = successor
		}
		round, transcript := builder.Extend(options)
		rounds, transcripts = append(rounds, round), append(transcripts, transcript)
	}
	for name, firstPosition := range map[string]int{"genesis": 0, "checkpoint": 3} {
		opened, err := store.Open(filepath.Join(os.Args[1], name), store.Options{Genesis: builder.Tip.Genesis})
		checkError(err)
		checkError(opened.PutCommittee(successor))
		checkError(opened.PutEvidence(&chain.Evidence{Height: 7, CommitteeHash: successor.Hash()}))
		for position := firstPosition; position < len(rounds); position++ {
			if position == firstPosition && position > 0 {
				checkError(opened.StartAt(rounds[position]))
			} else {
				checkError(opened.Append(rounds[position]))
			}
			checkError(opened.PutTranscript(transcripts[position]))
		}
		checkError(opened.Close())
	}
}
