package cli

import (
	"errors"
	"strconv"
)

// decimalFlag is a round number or a count on the command line. The standard integer flags read 012 as octal.
type decimalFlag uint64

func (f *decimalFlag) Type() string { return "uint" }

func (f *decimalFlag) String() string { return strconv.FormatUint(uint64(*f), 10) }

func (f *decimalFlag) Set(text string) error {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return errors.New("expected a decimal integer from 0 to 2^64 - 1")
	}
	*f = decimalFlag(value)
	return nil
}
