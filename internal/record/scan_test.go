package record

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPredictedNameEndsWhereTheSearchDoes(t *testing.T) {
	for length := range maxPredictedNameLength + 1 {
		for changedIndex := range 17 {
			for character := range 256 {
				data := bytes.Repeat([]byte("#"), 17)
				data[length], data[changedIndex] = '"', byte(character)
				if expected := skipPlainName(data, 0) == length && data[length] == '"'; isPlainName(data, 0, uint8(length)) != expected {
					require.Failf(t, "isPlainName differs from skipPlainName", "data %q, length %d", data, length)
				}
			}
		}
	}
}
