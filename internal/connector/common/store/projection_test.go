package store

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/source"
)

func TestSelectFieldsKeepsRetainedFields(t *testing.T) {
	request := source.PageRequest{OmitsContent: true, RetainedFields: []string{"created"}}
	assert.Equal(t, []string{"created"}, SelectFields(request, []string{"body", "created"}, func(name string) string { return name }))
}
