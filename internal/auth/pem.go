package auth

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// readTextFile returns a file as UTF-8, whichever system saved it. It removes every byte order mark, because a file
// that was concatenated from others has them in the middle.
func readTextFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	return bytes.ReplaceAll(content, []byte("\ufeff"), nil), err
}

// readPEMFile refuses a file with a damaged block, which encoding/pem would skip silently.
func readPEMFile(path string) (content []byte, blocks []*pem.Block, err error) {
	if content, err = readTextFile(path); err != nil {
		return nil, nil, err
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	beginCount := 0
	for line := range bytes.Lines(content) {
		if !bytes.HasPrefix(line, []byte("#")) { // a block may be commented out
			beginCount += bytes.Count(line, []byte("-----BEGIN"))
		}
	}
	if len(blocks) < beginCount {
		return nil, nil, fmt.Errorf("%s: only %d of its %d PEM blocks are readable; each BEGIN and END marker needs a line of its own, "+
			"without indentation, and the lines between them must be complete", path, len(blocks), beginCount)
	}
	return content, blocks, nil
}

// loadCertificateFile returns every certificate of a PEM file, or an error.
func loadCertificateFile(path string) (certificates []*x509.Certificate, _ error) {
	_, blocks, err := readPEMFile(path)
	if err != nil {
		return nil, err
	}
	for index, block := range blocks {
		switch block.Type {
		case "CERTIFICATE":
			certificate, err := x509.ParseCertificate(block.Bytes)
			if err != nil {
				return nil, fmt.Errorf("%s: PEM block %d: %w", path, index+1, err)
			}
			certificates = append(certificates, certificate)
		case "TRUSTED CERTIFICATE", "X509 CERTIFICATE", "PKCS7":
			return nil, fmt.Errorf("%s: PEM block %d has the type %s; convert it to CERTIFICATE with openssl", path, index+1, block.Type)
		}
	}
	if len(certificates) == 0 {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return certificates, nil
}

// loadOptionalCertificates is loadCertificateFile, except that a file with only blank lines and comments has none.
func loadOptionalCertificates(path string) ([]*x509.Certificate, error) {
	content, err := readTextFile(path)
	for line := range bytes.Lines(content) {
		if line = bytes.TrimSpace(line); len(line) > 0 && line[0] != '#' {
			return loadCertificateFile(path)
		}
	}
	return nil, err
}

func newCertificatePool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

func loadKeyPairFiles(certificatePath, keyPath string) (tls.Certificate, error) {
	certificatePEM, _, err := readPEMFile(certificatePath)
	if err != nil {
		return tls.Certificate{}, err
	}
	keyPEM, _, err := readPEMFile(keyPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificatePEM, keyPEM)
}
