package mutation

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const exampleSource = `package example

const isUnused = 1 < 2

func isAdmitted(weight int, isMember func() bool) bool {
	if !isMember() || (weight>100) == true {
		return false
	}
	return weight >= 3
}
`

const exampleTest = `package example

import "testing"

func TestAdmission(t *testing.T) {
	isMember := func() bool { return true }
	if isAdmitted(2, isMember) || !isAdmitted(4, isMember) || isAdmitted(101, isMember) {
		t.Fail()
	}
}
`

func writeExampleModule(t *testing.T) string {
	root := t.TempDir()
	files := map[string]string{"go.mod": "module example\n\ngo 1.26\n", "a.go": exampleSource, "a_test.go": exampleTest}
	for name, content := range files {
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(content), 0o600))
	}
	return root
}

func TestReplacementAppliesOnlyToAUniqueText(t *testing.T) {
	path := filepath.Join(writeExampleModule(t), "a.go")
	output, err := Replacement{Path: path, Old: ">= 3", New: ">= 2"}.RunTests(t.Context())
	require.NoError(t, err)
	require.Contains(t, output, "--- FAIL: TestAdmission")

	_, err = Replacement{Path: path, Old: "weight", New: "size"}.RunTests(t.Context())
	require.ErrorContains(t, err, "3 times, expected once")
}

func TestSurvivorsAreTheConditionsThatNoTestDecides(t *testing.T) {
	check := Check{
		Root:        writeExampleModule(t),
		Files:       []string{"a.go"},
		Packages:    []string{"."},
		Filter:      regexp.MustCompile(""),
		WorkerCount: 2,
	}
	outcomes, err := check.Run(t.Context())
	require.NoError(t, err)
	var survivors []string
	for _, outcome := range outcomes {
		if outcome.CaughtBy == "" {
			survivors = append(survivors, outcome.Name)
		}
	}
	require.Len(t, outcomes, 10)
	require.Equal(t, []string{
		"a.go isAdmitted: isMember() => true", "a.go isAdmitted: weight>100 => >=", "a.go isAdmitted: weight >= 3 => >",
	}, survivors)
}

// TestSecond calls isAdmitted with a weight of 3 only in a process that has run TestFirst.
const dependentTests = `package example

import "testing"

var weight = 4

func TestFirst(*testing.T) { weight = 3 }

func TestSecond(t *testing.T) {
	if !isAdmitted(weight, func() bool { return true }) && weight == 3 {
		t.Fail()
	}
}
`

func TestUnexpectedSurvivorOfTheReachingTestsRunsAgainstTheWholePackage(t *testing.T) {
	root := writeExampleModule(t)
	require.NoError(t, os.WriteFile(filepath.Join(root, "a_test.go"), []byte(dependentTests), 0o600))
	check := Check{Root: root, Files: []string{"a.go"}, Packages: []string{"."}, Filter: regexp.MustCompile("=> false"), WorkerCount: 2,
		ExpectedSurvivors: []string{"a.go isAdmitted: isMember() => false"}}
	outcomes, err := check.Run(t.Context())
	require.NoError(t, err)
	catchers := map[string]string{}
	for _, outcome := range outcomes {
		catchers[outcome.Name] = outcome.CaughtBy
	}
	require.Equal(t, root, catchers["a.go isAdmitted: weight >= 3 => false"])
	require.Contains(t, catchers, check.ExpectedSurvivors[0])
	require.Empty(t, catchers[check.ExpectedSurvivors[0]])
}

func TestBatchesHaveEveryReachingTestAndSlowTestsRunAlone(t *testing.T) {
	reached := map[int]bool{7: true}
	s := &suite{tests: []*testBaseline{
		{"TestA", time.Millisecond, reached}, {"TestB", time.Millisecond, nil}, {"TestC", time.Millisecond, reached},
		{"TestD", time.Second, reached}, {"TestE", time.Second, reached},
	}}
	require.Equal(t, []batch{
		{s, []string{"TestA", "TestC"}, 2 * time.Millisecond}, {s, []string{"TestD"}, time.Second}, {s, []string{"TestE"}, time.Second},
	}, s.listBatches(7))
}
