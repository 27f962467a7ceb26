package engine

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
)

func TestSourceFailureAdvisesARemedyThatAQueryAccepts(t *testing.T) {
	problem := newSourceProblem([]api.SourceFailure{{Source: "mail", Code: api.SourceTimeout}})
	assert.Contains(t, problem.Detail, "by sources with query")
	assert.Contains(t, problem.Detail, "by drop_sources with page_token")
}
