package admin

import (
	"crypto/tls"
	"fmt"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/node"
)

// expiryWarningTime equals that of the alert PacelogCertificateExpiring.
const expiryWarningTime = 30 * 24 * time.Hour

// SetCredentialSources makes the status report on them. Either may be nil.
func (s *Service) SetCredentialSources(certificates *auth.Certificates, tokens *auth.TokenVerifier) {
	s.certificates.Store(certificates)
	s.tokens.Store(tokens)
}

// addCertificateState completes this node's report.
func (s *Service) addCertificateState(report *node.Report) {
	certificates := s.certificates.Load()
	if certificates == nil {
		return
	}
	problems, warnings := describeNodeCertificate(certificates.GetExpiry(), certificates.GetReloadFailure(), time.Now())
	if tokens := s.tokens.Load(); tokens != nil && tokens.GetFailure() != nil {
		warnings = append(warnings, "the keys of --oauth-jwks cannot be loaded or are all withdrawn, so tokens with a new key are refused; the node's log has the cause")
	}
	report.Problems, report.Warnings = append(report.Problems, problems...), append(report.Warnings, warnings...)
}

// describeNodeCertificate names only the day, so that the status merges the warnings of nodes.
func describeNodeCertificate(expiry time.Time, reloadFailure string, now time.Time) (problems, warnings []string) {
	const subject, advice = "the node certificate or its authority", "run pacelog cert create again and copy the files"
	if day := expiry.UTC().Format(time.DateOnly); now.After(expiry) {
		return []string{fmt.Sprintf("%s expired on %s, so new connections fail; %s", subject, day, advice)}, nil
	} else if expiry.Sub(now) < expiryWarningTime {
		warnings = append(warnings, fmt.Sprintf("%s expires on %s; %s", subject, day, advice))
	}
	if reloadFailure != "" {
		warnings = append(warnings, "the files in --tls-dir are invalid, so a restart would fail: "+reloadFailure)
	}
	return nil, warnings
}

// describeCallerCertificate warns of the certificate with which a request has logged in. state may be nil.
func describeCallerCertificate(state *tls.ConnectionState, now time.Time) []api.Problem {
	if state == nil || len(state.VerifiedChains) == 0 {
		return nil
	}
	expiry := auth.ComputeExpiry(state.VerifiedChains)
	if expiry.Sub(now) >= expiryWarningTime {
		return nil
	}
	return []api.Problem{{Kind: api.ProblemCertificateExpiring, Message: fmt.Sprintf("your certificate %q or its authority expires on %s; issue a new one",
		state.VerifiedChains[0][0].Subject.CommonName, expiry.UTC().Format(time.DateOnly))}}
}
