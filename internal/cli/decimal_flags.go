package cli

import (
	"errors"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	integerTypePattern = regexp.MustCompile(`^u?int\d*(Slice)?$`)
	// decimalPattern has the sign and the digits after any leading zeros as its groups.
	decimalPattern = regexp.MustCompile(`^\s*(?:\+|(-))?0*(\d+)\s*$`)
)

// decimalValue is an integer flag in base 10. pflag reads a leading zero, as in a control number, as the prefix of base 8.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	numbers := []string{text}
	if strings.HasSuffix(v.Type(), "Slice") {
		numbers = strings.Split(text, ",")
	}
	for index, number := range numbers {
		groups := decimalPattern.FindStringSubmatch(number)
		if groups == nil {
			return errors.New("expected a decimal integer, without a prefix or separators")
		}
		numbers[index] = groups[1] + groups[2]
	}
	return v.Value.Set(strings.Join(numbers, ","))
}

// requireDecimalFlags makes every integer flag of command and of its subcommands a decimalValue.
func requireDecimalFlags(command *cobra.Command) {
	for _, flags := range []*pflag.FlagSet{command.Flags(), command.PersistentFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			if integerTypePattern.MatchString(flag.Value.Type()) {
				flag.Value = decimalValue{flag.Value}
			}
		})
	}
	for _, subcommand := range command.Commands() {
		requireDecimalFlags(subcommand)
	}
}
