package email

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUndeclaredCharsetIsKnownOnlyIfItIsWestern(t *testing.T) {
	for label, texts := range map[string][]string{
		"windows-1252": {
			"Größe, Übermaß und 5 m³ für 3 €", "l’œuvre créée à Genève, où ça coûte 5 £", "¿Cuánto pagó el señor Núñez?", "informações não públicas, ação",
			"così è più però", "Ærø køb på træet", "Müller, José, François", "it’s “café”—naïve… ©2024 ACME™", "päätös", "„zu Fuß“",
		},
		"windows-1250": {"łapówka", "Dvořák", "Česko", "účet", "Gdańsk", "środki", "Łódź", "Petrović", "Erdős", "plăteşte", "převod peněz"},
		"iso-8859-2":   {"pieniądze", "služba"},
		"windows-1254": {"rüşvet", "yapıldı"},
		"windows-1257": {"kyšis"},
		"windows-1251": {"Отчет"},
		"koi8-r":       {"взятка"},
		"ibm850":       {"Zürich", "Geschäft"},
		"macintosh":    {"Zürich", "café"},
		"shift_jis":    {"東京支店の送金"},
		"gbk":          {"北京汇款记录"},
	} {
		for _, expected := range texts {
			encoded, err := findEncoding(label).NewEncoder().Bytes([]byte(expected))
			require.NoError(t, err)
			text, isKnown := DecodeCharset("", encoded)
			assert.Equal(t, text == expected, isKnown, "%s in %s reads %s", expected, label, text)
			text, isKnown = DecodeCharset(label, encoded)
			assert.Equal(t, expected, text)
			assert.True(t, isKnown)
		}
	}
}
