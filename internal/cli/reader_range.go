package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/pico-markets/oracle/client"
)

// roundOrTimeFlag is a round number, or else a time with its zone.
type roundOrTimeFlag struct {
	round decimalFlag
	time  timeFlag
}

func (f *roundOrTimeFlag) Type() string { return "round|time" }

func (f *roundOrTimeFlag) String() string {
	return cmp.Or(f.time.String(), formatCSVCount(uint64(f.round)))
}

func (f *roundOrTimeFlag) Set(text string) error {
	*f = roundOrTimeFlag{}
	if strings.Trim(text, "0123456789 ") == "" {
		return f.round.Set(text)
	}
	if f.time.Set(text) != nil {
		return errors.New("expected a decimal round number, or a time with its zone such as 2027-01-08T09:30:00Z")
	}
	return nil
}

// roundRange holds the flags --from and --to.
type roundRange struct {
	start, end roundOrTimeFlag
	// from and to are inclusive round numbers.
	from, to uint64
	// endErr says why rounds of the range may be missing after round to, or is nil.
	endErr error
}

func (r *roundRange) checkOrder() error {
	switch start, end := &r.start, &r.end; {
	case end.round != 0 && start.round > end.round:
		return fmt.Errorf("--from is %s, expected at most --to, which is %s", start, end)
	case !end.time.IsZero() && !start.time.Before(end.time.Time):
		return fmt.Errorf("--from is %s, expected a time before --to, which is %s", start, end)
	}
	return nil
}

// resolveRounds sets the round numbers, and leaves from at 0 without a start. isFinal is false if no round has reached the end time.
func (r *roundRange) resolveRounds(ctx context.Context, oracle *client.Client) (isFinal bool, err error) {
	r.from, r.to, isFinal = uint64(r.start.round), uint64(r.end.round), true
	if !r.end.time.IsZero() {
		if r.to, isFinal, r.endErr = oracle.FindRoundAfter(ctx, r.end.time.Time); r.to == 0 {
			return false, r.endErr
		}
		r.to--
	} else if r.to == 0 {
		if _, r.endErr = oracle.GetLatestRound(ctx); r.endErr != nil && !errors.Is(r.endErr, client.ErrStale) {
			return false, r.endErr
		}
		r.to = max(oracle.Checkpoint().Header.Round, r.from)
	}
	if !r.start.time.IsZero() {
		if r.from, _, err = oracle.FindRoundAfter(ctx, r.start.time.Time); r.from == 0 {
			return false, err
		}
	}
	return isFinal, nil
}
