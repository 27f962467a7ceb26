package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func listIntegerFlags(command *cobra.Command) (flags []*pflag.Flag) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if strings.Contains(flag.Value.Type(), "int") {
			flags = append(flags, flag)
		}
	})
	for _, subcommand := range command.Commands() {
		flags = append(flags, listIntegerFlags(subcommand)...)
	}
	return flags
}

func TestEveryIntegerFlagIsDecimal(t *testing.T) {
	for text, expected := range map[string]string{"00000021": "21", "019": "19", "000": "0", "+0100": "100"} {
		flags := listIntegerFlags(newRootCommand())
		require.Greater(t, len(flags), 20)
		for _, flag := range flags {
			require.NoError(t, flag.Value.Set(text), flag.Name)
			assert.Equal(t, expected, strings.Trim(flag.Value.String(), "[]"), flag.Name)
			for _, invalid := range []string{"0x10", "0b1", "0o7", "1_0", "ACME00000021", ""} {
				require.ErrorContains(t, flag.Value.Set(invalid), "expected a decimal integer", flag.Name)
			}
		}
	}
}
