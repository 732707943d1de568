package host

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/pico-markets/oracle/check/deploy"
	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/verify"
)

var sampleTimePattern = regexp.MustCompile(`("sampled_at_ms":\s*)\d+`)

func (r *runner) runProbes(ctx context.Context, current *node) error {
	var header *proof.Header
	if err := retry(ctx, func() (err error) { header, err = fetchLatestHeader(ctx, current); return err }); err != nil {
		return err
	}
	r.logProbe(current, verify.LockProbe, r.probeLock(ctx, current))
	r.logProbe(current, verify.BundleProbe, r.probeBundle(ctx, current, header.Round))
	r.logProbe(current, verify.LimitsProbe, probeLimits(ctx, current.url))
	return nil
}

func (r *runner) runSubscriberProbe(ctx context.Context, current *node) error {
	header, err := fetchLatestHeader(ctx, current)
	if err == nil {
		r.logProbe(current, verify.SlowSubscriberProbe,
			probeSlowSubscriber(ctx, current.url, current.genesis.Committee.Pairs, header.Round, stallDuration, r.readClockMs))
	}
	return err
}

func (r *runner) runOverloadProbes(ctx context.Context, current *node) error {
	address := r.host.GetAddress(current.networkIndex, deploy.APIListener)
	r.logProbe(current, verify.ConnectionLimitProbe, probeConnectionLimit(ctx, address, maxConnectionCount))
	r.logProbe(current, verify.RateLimitProbe, probeRateLimit(ctx, address, maxRequestsPerSecond))
	return nil
}

func (r *runner) runTrustProbes(ctx context.Context, current *node) error {
	// The foreign node takes this one's signed address from the genesis file.
	if r.host.Role == deploy.Validator {
		r.logProbe(current, verify.ForeignNetworkProbe, r.probeForeignNode(ctx, current))
	}
	err := retry(ctx, func() error {
		header, err := fetchLatestHeader(ctx, current)
		if err == nil && header.CommitteeHash == current.genesis.Committee.ComputeHash() {
			return fmt.Errorf("the genesis committee is still active in round %d", header.Round)
		}
		return err
	})
	if err == nil {
		r.logProbe(current, verify.RetiredKeysProbe, r.probeRetiredKeys(ctx, current))
	}
	return err
}

func (r *runner) probeLock(ctx context.Context, current *node) error {
	if err := r.runOracle(ctx, "node", "--home", current.home); err == nil || !strings.Contains(err.Error(), "in use by another process") {
		return errors.Join(errors.New("a second node was not refused the data directory"), err)
	}
	keyFile := filepath.Join(current.home, "key.json")
	key, err := os.ReadFile(keyFile)
	if err != nil {
		return err
	}
	initErr := r.runOracle(ctx, "init", "--home", current.home, "--name", r.host.Name, "--address", r.host.GetMarketAddress())
	if newKey, err := os.ReadFile(keyFile); initErr == nil || !bytes.Equal(key, newKey) {
		return errors.Join(errors.New("init accepted an existing home, or changed its key"), err)
	}
	return nil
}

func (r *runner) probeBundle(ctx context.Context, current *node, round int64) error {
	genesisFile := r.getGenesisFile(current)
	bundleFile := filepath.Join(current.home, fmt.Sprintf("round-%d.json", round))
	if err := r.runOracle(ctx, "export", strconv.FormatInt(round, 10), "--url", current.url, "--genesis",
		genesisFile, "--out", bundleFile); err != nil {
		return err
	}
	auditBundle := func() error { return r.runOracle(ctx, "audit", "--bundle", bundleFile, "--genesis", genesisFile) }
	bundle, err := os.ReadFile(bundleFile)
	if err := errors.Join(err, auditBundle(),
		os.WriteFile(bundleFile, sampleTimePattern.ReplaceAll(bundle, []byte("${1}1")), 0o600)); err != nil {
		return err
	}
	if auditBundle() == nil {
		return fmt.Errorf("audit accepted round %d with altered sampled_at_ms", round)
	}
	return ctx.Err()
}
