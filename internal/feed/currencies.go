package feed

import (
	"fmt"
	"strings"
	"time"
)

// closedPollInterval is the interval at which a source that is not polled checks its hours and symbols again.
const closedPollInterval = time.Second

// currencyVendor is the part of a preset that only vendors of currency rates have. They need an API key, are asked for
// a list of symbols, and count requests against a quota.
type currencyVendor struct {
	// keyPrefix precedes the API key in the Authorization header.
	keyPrefix string
	// symbolsQuery is the parameter that takes the comma-separated symbols.
	symbolsQuery string
	// session is the week's trading hours in New York.
	session string
	// instrumentsPath, relative to the URL, lists the valid symbols. It is set if one invalid symbol fails a whole request.
	instrumentsPath string
}

// getCurrencyVendor returns nil for an exchange and for a source without a preset.
func (c *SourceConfig) getCurrencyVendor() *currencyVendor { return presets[c.Preset].currencies }

// applyCurrencyDefaults requires the other defaults of c.Preset.
func (c *SourceConfig) applyCurrencyDefaults(vendor *currencyVendor) error {
	switch {
	case strings.Contains(c.URL, accountPlaceholder):
		return fmt.Errorf("preset %q needs url = %q, with your account ID in place of %s",
			c.Preset, presets[c.Preset].url, accountPlaceholder)
	case c.APIKeyFile == "" && c.APIKeyEnv == "":
		return fmt.Errorf("preset %q needs api_key_file or api_key_env", c.Preset)
	case c.APIKeyHeader+c.APIKeyQuery+c.APIKeyPrefix == "":
		c.APIKeyHeader, c.APIKeyPrefix = "Authorization", vendor.keyPrefix
	}
	return nil
}

// selectHours returns the schedule of policy, or else the vendor's session. It requires an explicit list of pairs,
// because a token can have the code of a currency, as RON has.
func (v *currencyVendor) selectHours(policy *SourcePolicy, schedules map[string]*tradingHours) (*tradingHours, error) {
	if policy.Pairs == nil {
		return nil, fmt.Errorf("a vendor of currency rates needs pairs, such as pairs = [%q]", "EUR-USD")
	}
	if policy.Schedule != "" {
		return schedules[policy.Schedule], nil
	}
	return newTradingHours(ScheduleConfig{TimeZone: "America/New_York", Open: []string{v.session}})
}

// isPollUseless reports whether polled is a vendor of currency rates with no pair in its trading hours. It requires f.mutex.
func (f *Feed) isPollUseless(polled *source, now time.Time) bool {
	if polled.config.getCurrencyVendor() == nil {
		return false
	}
	for _, planned := range polled.table.inputs {
		if !planned.isClosed(now) {
			return false
		}
	}
	return true
}
