package kafka

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
)

// listMechanisms omits PLAIN without TLS, so that no client is invited to send its password in the clear.
func (s *Server) listMechanisms() []string {
	if s.config.Authenticator == nil {
		return nil
	}
	return slices.DeleteFunc(s.config.Authenticator.ListMechanisms(), func(name string) bool { return name == "PLAIN" && s.config.TLS == nil })
}

func (c *call) closeAfterResponse(err error) {
	c.afterWrite = func() error { return fmt.Errorf("%w: %w", errLoginFailed, err) }
}

func (c *call) handleSASLHandshake(request *kmsg.SASLHandshakeRequest) *kmsg.SASLHandshakeResponse {
	response := &kmsg.SASLHandshakeResponse{SupportedMechanisms: c.server.listMechanisms()}
	var err error
	// A client replaces its token on the same connection (KIP-368).
	isRenewal := c.principal != nil && c.conversation != nil && c.conversation.Mechanism == auth.OAuthBearer && request.Mechanism == auth.OAuthBearer
	switch {
	case c.server.config.Authenticator == nil || (c.conversation != nil || c.hasProduced) && !isRenewal:
		response.ErrorCode, err = kerr.IllegalSaslState.Code, errors.New("unexpected SaslHandshake: authentication is off, or the connection is already in use")
	case !slices.Contains(response.SupportedMechanisms, request.Mechanism):
		response.ErrorCode, err = kerr.UnsupportedSaslMechanism.Code, fmt.Errorf("SASL mechanism %.40q is not supported", request.Mechanism)
	default:
		if c.conversation, err = c.server.config.Authenticator.StartSASL(request.Mechanism); err != nil {
			response.ErrorCode = kerr.UnsupportedSaslMechanism.Code
		}
	}
	if err != nil {
		c.closeAfterResponse(err)
		return response
	}
	if isRenewal {
		c.conversation.RequiredName, c.mayLoginBeOutdated = c.principal.Name, false
	}
	c.principal = nil // SASL replaces a login by certificate
	c.setDeadline(loginTimeout)
	if c.version == 0 {
		c.afterWrite = c.exchangeBareTokens
	}
	return response
}

func (c *call) handleSASLAuthenticate(request *kmsg.SASLAuthenticateRequest) error {
	response := &kmsg.SASLAuthenticateResponse{}
	var err error
	if c.conversation == nil || c.principal != nil {
		response.ErrorCode, err = kerr.IllegalSaslState.Code, errors.New("unexpected SaslAuthenticate: no login is in progress")
	} else if response.SASLAuthBytes, err = c.stepLogin(request.SASLAuthBytes); errors.Is(err, auth.ErrBadCredentials) {
		response.ErrorCode = kerr.SaslAuthenticationFailed.Code
	} else if err != nil {
		return err // clients retry a closed connection, but give up after an error response
	}
	if err != nil {
		response.ErrorMessage = getMessage(err)
		c.closeAfterResponse(err)
	} else if c.principal != nil && !c.principal.Expiry.IsZero() {
		response.SessionLifetimeMillis = max(1, time.Until(c.principal.Expiry).Milliseconds())
	}
	c.output.writeMessage(response, c.version)
	return nil
}

func (c *call) stepLogin(message []byte) ([]byte, error) {
	// The catalog may catch up between the lookup of the user and the last step.
	c.mayLoginBeOutdated = c.mayLoginBeOutdated || c.server.node.GetCatalogStatus().MayHaveMissedChanges
	reply, principal, err := c.conversation.Step(c.ctx, message)
	if err == nil && principal != nil {
		c.setPrincipal(principal)
	} else if errors.Is(err, auth.ErrBadCredentials) && c.mayLoginBeOutdated {
		c.abortWithReset(closeIsolated)
	}
	return reply, err
}

// exchangeBareTokens completes a login after SaslHandshake version 0, whose tokens have only a length.
func (c *call) exchangeBareTokens() error {
	for c.principal == nil {
		size, err := c.readSize(0, maxSmallRequestBytes)
		if err != nil {
			return err
		}
		message := make([]byte, size)
		if _, err := io.ReadFull(c.stream, message); err != nil {
			return err
		}
		c.socket.LeaveLoop()
		reply, err := c.stepLogin(message)
		if err != nil {
			return fmt.Errorf("%w: %w", errLoginFailed, err)
		}
		e := &encoder{}
		e.writeLength(len(reply))
		e.writeShared(reply)
		if err := c.writeResponse(e); err != nil {
			return err
		}
	}
	return nil
}
