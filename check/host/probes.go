package host

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/verify"
)

// maxSubscriberCount is a validator's limit in docs/api.md.
const maxSubscriberCount = 64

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
	genesisFile, bundleFile := r.getGenesisFile(current), filepath.Join(current.home, fmt.Sprintf("round-%d.json", round))
	if err := r.runOracle(ctx, "export", strconv.FormatInt(round, 10), "--url", current.url, "--genesis", genesisFile, "--out", bundleFile); err != nil {
		return err
	}
	auditBundle := func() error { return r.runOracle(ctx, "audit", "--bundle", bundleFile, "--genesis", genesisFile) }
	bundle, err := os.ReadFile(bundleFile)
	if err := errors.Join(err, auditBundle(), os.WriteFile(bundleFile, sampleTimePattern.ReplaceAll(bundle, []byte("${1}1")), 0o600)); err != nil {
		return err
	}
	if auditBundle() == nil {
		return fmt.Errorf("audit accepted round %d with altered sampled_at_ms", round)
	}
	return ctx.Err()
}

func probeLimits(ctx context.Context, url string) error {
	// Each response stays open until this cancellation, so that the streams add up.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	getStatusCode := func(path string) (int, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+path, nil)
		if err != nil {
			return 0, err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0, err
		}
		context.AfterFunc(ctx, func() { response.Body.Close() })
		return response.StatusCode, nil
	}
	for path, expected := range map[string]int{
		"/v1/rounds?limit=1001": http.StatusBadRequest,
		"/v1/rounds/latest?pairs=BTC-USD" + strings.Repeat(",BTC-USD", 512): http.StatusBadRequest,
		"/v1/prices/" + strings.Repeat("A", 32<<10):                         http.StatusRequestHeaderFieldsTooLarge,
	} {
		if statusCode, err := getStatusCode(path); statusCode != expected {
			return errors.Join(fmt.Errorf("%.40s has status %d, expected %d", path, statusCode, expected), errors.Unwrap(err))
		}
	}
	for range maxSubscriberCount + 1 {
		if statusCode, err := getStatusCode("/v1/stream?pairs=BTC-USD"); err != nil || statusCode == http.StatusServiceUnavailable {
			return err
		}
	}
	return fmt.Errorf("none of %d subscribers was refused", maxSubscriberCount+1)
}
