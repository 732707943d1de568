package feed

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	// A container image may have no time zone database.
	_ "time/tzdata"
)

const (
	minutesPerDay  = 24 * 60
	minutesPerWeek = 7 * minutesPerDay

	dayPattern  = `(sun|mon|tue|wed|thu|fri|sat)`
	timePattern = `((?:[01]?\d|2[0-3]):[0-5]\d|24:00)`
)

var (
	dayNames         = []string{"sun", "mon", "tue", "wed", "thu", "fri", "sat"}
	dailyPattern     = regexp.MustCompile(`^` + dayPattern + `(?: *- *` + dayPattern + `)? +` + timePattern + ` *- *` + timePattern + `$`)
	spanPattern      = regexp.MustCompile(`^` + dayPattern + ` +` + timePattern + ` *- *` + dayPattern + ` +` + timePattern + `$`)
	holidayPattern   = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)(?: +` + timePattern + ` *- *` + timePattern + `)?$`)
	errEmptyInterval = errors.New("starts when it ends")
)

// ScheduleConfig states trading hours in a market's local time. Intervals exclude their end.
type ScheduleConfig struct {
	// TimeZone is an IANA name, such as America/New_York.
	TimeZone string `toml:"time_zone"`
	// Open has entries such as "Mon-Fri 09:30-16:00" or "Sun 17:00-Fri 17:00".
	Open []string `toml:"open"`
	// Holidays has closed dates, quoted or not, and closed parts of dates, such as "2027-11-26 13:00-24:00".
	Holidays []any `toml:"holidays,omitempty"`
}

// tradingHours compares local clock readings, so sessions follow daylight saving time.
type tradingHours struct {
	location *time.Location
	// isOpenAt is indexed by the minute of the week, from Sunday.
	isOpenAt [minutesPerWeek]bool
	// closures maps midnight UTC of a date, in Unix seconds, to intervals in minutes of that day.
	closures map[int64][][2]int
}

func newTradingHours(config ScheduleConfig) (*tradingHours, error) {
	location, err := time.LoadLocation(config.TimeZone)
	// EST and GMT load as fixed offsets, which are an hour off in summer.
	if err != nil || config.TimeZone != "UTC" && !strings.Contains(config.TimeZone, "/") {
		return nil, fmt.Errorf("time_zone is %.50q, expected an IANA name such as America/New_York, or UTC", config.TimeZone)
	}
	if len(config.Open) == 0 {
		return nil, errors.New("open has no entries")
	}
	hours := &tradingHours{location: location, closures: map[int64][][2]int{}}
	for index, text := range config.Open {
		if err := hours.addSession(strings.ToLower(strings.TrimSpace(text))); err != nil {
			return nil, fmt.Errorf("open[%d] %.50q %w", index, text, err)
		}
	}
	for index, holiday := range config.Holidays {
		text := strings.TrimSpace(fmt.Sprint(holiday))
		if err := hours.addHoliday(text); err != nil {
			return nil, fmt.Errorf("holidays[%d] %.50q %w", index, text, err)
		}
	}
	return hours, nil
}

func (h *tradingHours) addSession(text string) error {
	if match := spanPattern.FindStringSubmatch(text); match != nil {
		start := slices.Index(dayNames, match[1])*minutesPerDay + parseMinutes(match[2])
		end := slices.Index(dayNames, match[3])*minutesPerDay + parseMinutes(match[4])
		return h.markOpen(start, end, minutesPerWeek)
	}
	match := dailyPattern.FindStringSubmatch(text)
	if match == nil {
		return errors.New(`is not of the form "Mon-Fri 09:30-16:00" or "Sun 17:00-Fri 17:00"`)
	}
	if len(match[4]) < len("00:00") && parseMinutes(match[4]) < parseMinutes(match[3]) {
		return fmt.Errorf("may use a 12-hour clock; write 24-hour times, or 0%s for an overnight session", match[4])
	}
	for day := slices.Index(dayNames, match[1]); ; day = (day + 1) % len(dayNames) {
		err := h.markOpen(day*minutesPerDay+parseMinutes(match[3]), day*minutesPerDay+parseMinutes(match[4]), minutesPerDay)
		if err != nil || match[2] == "" || match[2] == dayNames[day] {
			return err
		}
	}
}

// markOpen moves an end that precedes start into the next cycle, which is a day or a week.
func (h *tradingHours) markOpen(start, end, cycleMinutes int) error {
	if end < start {
		end += cycleMinutes
	}
	if end == start {
		return errEmptyInterval
	}
	for minute := start; minute < end; minute++ {
		h.isOpenAt[minute%minutesPerWeek] = true
	}
	return nil
}

func (h *tradingHours) addHoliday(text string) error {
	match := holidayPattern.FindStringSubmatch(text)
	if match == nil {
		return errors.New(`is not of the form "2027-12-24" or "2027-11-26 13:00-24:00"`)
	}
	date, err := time.Parse(time.DateOnly, match[1])
	if err != nil {
		return errors.New("is not a valid date")
	}
	interval := [2]int{0, minutesPerDay}
	if match[2] != "" {
		interval = [2]int{parseMinutes(match[2]), parseMinutes(match[3])}
	}
	if interval[0] >= interval[1] {
		return errors.New("does not end after its start; list each date separately")
	}
	h.closures[date.Unix()] = append(h.closures[date.Unix()], interval)
	return nil
}

// parseMinutes takes a match of timePattern.
func parseMinutes(text string) int {
	hourText, minuteText, _ := strings.Cut(text, ":")
	hour, _ := strconv.Atoi(hourText)
	minute, _ := strconv.Atoi(minuteText)
	return hour*60 + minute
}

// isClosed is false for a nil schedule.
func (h *tradingHours) isClosed(now time.Time) bool {
	if h == nil {
		return false
	}
	local := now.In(h.location)
	year, month, day := local.Date()
	minute := local.Hour()*60 + local.Minute()
	for _, interval := range h.closures[time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix()] {
		if minute >= interval[0] && minute < interval[1] {
			return true
		}
	}
	return !h.isOpenAt[int(local.Weekday())*minutesPerDay+minute]
}
