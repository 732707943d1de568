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
		"name = \"a\"\nname = \"b\"":     "line 2",
	} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		err := Read(path, new(settings))
		require.ErrorContains(t, err, path+": ")
		require.ErrorContains(t, err, expected)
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
