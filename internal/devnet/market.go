package devnet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

// recommendedVendorCount is that of docs/guides/sources.md. With fewer vendors, many thin pairs lack two narrow books.
const recommendedVendorCount = 5

// loadMarketConfig returns the market of the directory, or of Options.MarketFile, or else a
// streaming one. isStored is true for the first.
func loadMarketConfig(options Options, pairCount int) (config market.Config, isStored bool, err error) {
	storedPath := filepath.Join(options.Directory, marketFileName)
	_, err = os.Stat(storedPath)
	switch isStored = !errors.Is(err, fs.ErrNotExist); {
	case isStored && options.MarketFile != "":
		return config, true,
			fmt.Errorf("--market is set, but the devnet in --dir already has %s: omit the flag or use another directory", storedPath)
	case isStored:
		config, err = market.ReadConfig(storedPath)
		return config, true, err
	case options.MarketFile != "":
		config, err = market.ReadConfig(options.MarketFile)
		return config, false, err
	}
	config = market.NewStreamingConfig()
	// A pair has no price until a validator has seen it change, which takes minutes for the quietest books.
	config.Pairs, config.MaxQuietMs = pairCount, 1000
	config.SourcesPerValidator = recommendedVendorCount
	return config, false, nil
}

// saveState writes devnet.json and market.toml, unless the market is invalid, and returns the market and the genesis pairs.
func (s *state) saveState(options Options) (simulator *market.Market, pairs []string, err error) {
	config, isStored, err := loadMarketConfig(options, s.Settings.Pairs)
	if err != nil {
		return nil, nil, err
	}
	if simulator, err = market.New(config); err != nil {
		return nil, nil, fmt.Errorf("market: %w", err)
	}
	if options.MarketFile != "" {
		s.Settings.Pairs = len(simulator.Pairs())
	}
	// A stored market may have gained pairs for a later listing.
	pairs = market.Pairs(s.Settings.Pairs)
	if len(config.Recordings) > 0 {
		pairs = simulator.Pairs()
	}
	err = jsonfile.Write(filepath.Join(options.Directory, stateFileName), s, 0o600)
	if err == nil && !isStored {
		err = config.WriteFile(filepath.Join(options.Directory, marketFileName))
	}
	return simulator, pairs, err
}
