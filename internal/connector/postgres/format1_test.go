//go:build connectors

package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// testFormat1Rows checks the rows that do not match, on which the order of a format 1 interleave depends.
func (f fixture) testFormat1Rows(t *testing.T) {
	rows, terms := testserver.GenerateCorpus(0, 100), testserver.ListRareTerms()
	rows[7].Text += " " + terms[1] + " " + terms[0]
	f.LoadCorpus(t, "format1", rows)
	f.createWordIndexes(t, "format1", "text")
	connector := f.openCorpus(t, "format1")
	for _, current := range []struct {
		format                         string
		operandCount, expectedRowCount int
	}{{`"%s %s"`, 12, 0}, {`"%[1]s %[2]s %[1]s %[2]s"`, 199, len(rows)}, {"(%s %s zebra)", 30, len(rows)}} {
		operands := make([]string, current.operandCount)
		for index := range operands {
			operands[index] = fmt.Sprintf(current.format, terms[index], terms[index+1])
		}
		request := conformance.NewRequest(t, connector, strings.Join(operands, " OR "))
		request.KeepsSourceOrder = true
		assert.Len(t, conformance.ReadRows(t, connector, request), current.expectedRowCount, "%+v", current)
	}
}
