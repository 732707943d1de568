package cli

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/internal/cli/doctor"
)

func newDoctorCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Check a node's configuration, key, disk, clock, sources and peers",
		Long: "Check a home directory and its surroundings, whether or not the node is running.\n" +
			"The exit status is 1 if a check fails, as it does whenever a validator would not be counted. Warnings do not change it.",
		Args: cobra.NoArgs,
	}
	registerHomeFlag(command, &directory)
	timeout := command.Flags().Duration("timeout", 10*time.Second, "how long to wait for each source, peer and upstream")
	isJSON := command.Flags().Bool("json", false, "print one JSON object per check")
	command.RunE = func(*cobra.Command, []string) error {
		if *timeout <= 0 {
			return fmt.Errorf("--timeout is %s, expected a positive duration", *timeout)
		}
		var failedChecks []string
		for _, finding := range doctor.RunChecks(command.Context(), directory, *timeout) {
			if finding.Severity == doctor.SeverityFailure {
				failedChecks = append(failedChecks, finding.Check)
			}
			if !*isJSON {
				fmt.Fprintf(command.OutOrStdout(), "%-4s  %-9s  %s\n", finding.Severity, finding.Check, finding.Detail)
			} else if err := json.NewEncoder(command.OutOrStdout()).Encode(finding); err != nil {
				return err
			}
		}
		if len(failedChecks) > 0 {
			return fmt.Errorf("failed checks: %s", strings.Join(failedChecks, ", "))
		}
		return nil
	}
	return command
}
