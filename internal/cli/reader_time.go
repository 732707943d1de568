package cli

import (
	"errors"
	"strconv"
	"strings"
	"time"
)

// As seconds, smaller numbers reach the year 5138, and as milliseconds they end in 1973.
const minUnixMilliseconds = 1e11

var timeLayouts = []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05Z0700"}

// timeFlag is a wall-clock time on the command line. A time without a zone is ambiguous, and is refused.
type timeFlag struct{ time.Time }

func (f *timeFlag) Type() string { return "time" }

func (f *timeFlag) String() string {
	if f.IsZero() {
		return ""
	}
	return formatTimestamp(f.UnixMilli())
}

func (f *timeFlag) Set(text string) (err error) {
	text = strings.ToUpper(strings.TrimSpace(text))
	// Nine digits exclude a round number and a date such as 20270108.
	if number, err := strconv.ParseInt(text, 10, 64); err == nil && len(text) > 9 && number > 0 {
		f.Time = time.UnixMilli(number)
		if number < minUnixMilliseconds {
			f.Time = time.Unix(number, 0)
		}
		return nil
	}
	date, clock, _ := strings.Cut(strings.Replace(strings.Replace(text, "UTC", "Z", 1), " ", "T", 1), "T")
	for _, layout := range timeLayouts {
		f.Time, err = time.Parse(layout, date+"T"+strings.ReplaceAll(clock, " ", ""))
		if err == nil {
			return nil
		}
	}
	return errors.New("expected a time with its zone, such as 2027-01-08T09:30:00Z or 2027-01-08T10:30+01:00, " +
		"or Unix seconds or milliseconds")
}
