package health

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestGatewayOverloadLeavesHealthUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connector := &fakeConnector{}
		connector.failure.Store(source.Errorf(api.SourceRateLimited, "gateway: the requests in flight use all of memory_limit"))
		assert.Equal(t, api.HealthUnknown, newTestWatcher(connector, Options{}).Check(t.Context()).Status)
	})
}
