package tomlfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

type settings struct {
	Name  string `toml:"name"`
	Limit int    `toml:"limit"`
	Table struct {
		Timeout Duration `toml:"timeout"`
	} `toml:"table"`
}

const validText = "name = \"a\"\n[table]\ntimeout = \"1m30s\"\n"

func TestDecodeAcceptsSavedForms(t *testing.T) {
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(validText)
	require.NoError(t, err)
	for _, text := range []string{validText, "\ufeff" + validText, strings.ReplaceAll(validText, "\n", "\r\n"), utf16Text} {
		value := settings{Limit: 7}
		require.NoError(t, Decode([]byte(text), &value))
		require.Equal(t, "a", value.Name)
		require.Equal(t, 7, value.Limit)
		require.Equal(t, 90*time.Second, value.Table.Timeout.Duration)
	}
}

func TestReadNamesFileLineAndKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "settings.toml")
	for text, expected := range map[string]string{
		"nme = 1\n[table]\n\ntimout = 1": `line 1: unknown key "nme"; line 4: unknown key "table.timout"`,
		"\nlimit = \"many\"":             `line 2, column 9: key "limit"`,
		"[table]\ntimeout = 30":          `line 2, column 11: key "table.timeout": toml: "30" is not a quoted duration`,
		"[table]\ntimeout = \"soon\"":    `line 2, column 11: key "table.timeout": toml: "soon" is not a quoted duration`,
		"\nlimit =\u00a07":               "line 2, column 8: unexpected character U+00A0",
		"name = \u201ca\u201d":           "line 1, column 8: unexpected character U+201C",
		"name = \"a\"\nname = \"b\"":     "line 2",
	} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		err := Read(path, new(settings))
		require.ErrorContains(t, err, path+": ")
		require.ErrorContains(t, err, expected)
	}
}

func TestKeysThatDifferInCaseAreAmbiguousOnlyForAField(t *testing.T) {
	var value struct {
		settings
		Weights map[string]int `toml:"weights"`
		Sources []settings     `toml:"sources"`
	}
	for text, expected := range map[string]string{
		"limit = 2\nLimit = 5":                             `keys "Limit" and "limit"`,
		"[table]\ntimeout = '2s'\nTimeout = '5s'":          `keys "table.Timeout" and "table.timeout"`,
		"[table]\ntimeout = '2s'\n[Table]\ntimeout = '5s'": `keys "Table" and "table"`,
		"[[sources]]\n[[sources]]\nname = 'a'\nNAME = 'b'": `keys "sources.NAME" and "sources.name"`,
	} {
		require.ErrorContains(t, Decode([]byte(text), &value), expected)
	}
	require.NoError(t, Decode([]byte("Limit = 5\n[weights]\nbob = 1\nBob = 2"), &value))
	require.Equal(t, 5, value.Limit)
	require.Equal(t, map[string]int{"bob": 1, "Bob": 2}, value.Weights)
}

func TestDurationAcceptsDays(t *testing.T) {
	var duration Duration
	for text, expected := range map[string]time.Duration{"7d": 168 * time.Hour, "1.5d": 36 * time.Hour,
		"1d12h30m": 36*time.Hour + 30*time.Minute} {
		require.NoError(t, duration.UnmarshalText([]byte(text)))
		require.Equal(t, expected, duration.Duration)
	}
	for _, text := range []string{"1w", "d", "1d2", "1d-1h", "7 days", "200000d", "1.2.3d"} {
		require.ErrorContains(t, duration.UnmarshalText([]byte(text)), "units d, h, m, s and ms", text)
	}
}

func FuzzDecodeIgnoresByteOrderMark(f *testing.F) {
	f.Add(validText)
	f.Fuzz(func(t *testing.T, text string) {
		text = "#\n" + strings.ToValidUTF8(text, "")
		var plain, marked settings
		plainErr, markedErr := Decode([]byte(text), &plain), Decode([]byte("\ufeff"+text), &marked)
		require.Equal(t, plainErr == nil, markedErr == nil)
		require.Equal(t, plain, marked)
	})
}
