package match

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWrappedAddressIsListed(t *testing.T) {
	for _, address := range []string{
		"SRS0=ab=TT=north.example=dana@relay.example", "SRS1=cd=relay.example==ab=TT=north.example=dana@other.example",
		"lee+SRS=ab=TT=north.example=dana@south.example", "prvs=1234abcd=dana@north.example", "btv1==123==dana@north.example",
		"dana=40north.example@lists.example", "dana@north.example.INVALID", "list-bounces+dana=north.example@lists.example",
		"dana%north.example@relay.example", "dana_north.example#EXT#@south.example", "dana+legal@north.example", "dana@north.example.",
		"SRS0=ab=TT=north.example=dana+legal@relay.example",
	} {
		assert.Contains(t, ListWrappedAddresses([]string{address}), "dana@north.example", address)
	}
	assert.Empty(t, ListWrappedAddresses([]string{"dana.weiss@north.example", "dana_weiss@north.example", "+4930123@fax.example", "a=b", ""}))
}

func TestDroppedAddressesMakeEveryAddressPossible(t *testing.T) {
	var readings Readings
	readings.AddWrappedAddresses("to", []string{"dana+legal@north.example"})
	assert.Equal(t, Readings{"to": {LacksAddress: true}}, readings.DropPassages())
}
