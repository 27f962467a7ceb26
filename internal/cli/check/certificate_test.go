package check

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCertificateOutsideItsValidityPeriodIsAFault(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	for startDay, faultCount := range map[int]int{-3: 1, -1: 0, 1: 1} {
		template := &x509.Certificate{NotBefore: time.Now().AddDate(0, 0, startDay), NotAfter: time.Now().AddDate(0, 0, startDay+2)}
		certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "server.pem")
		content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		settings := fmt.Sprintf("tls: {cert_file: %[1]s, key_file: %[1]s}\n", path) + formatSources(t, newMinimalSource(1, false), 1, "")
		assert.Equal(t, faultCount, ProbeEngine(t.Context(), writeConfig(t, engineKeys+settings)).Findings.CountFaults(), "node, day %d", startDay)
		assert.Equal(t, faultCount, ProbeGateway(t.Context(), writeConfig(t, settings)).Findings.CountFaults(), "gateway, day %d", startDay)
	}
}
