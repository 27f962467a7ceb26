package login

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/google/renameio/v2"
	"golang.org/x/oauth2"

	"github.com/fedsearch/fedsearch/api"
)

// storedSession is the content of the file. Version 0.7.0 wrote no UserID.
type storedSession struct {
	oauth2.Token
	UserID string `json:"user_id,omitempty"`
}

// Store holds the session of one server in a file that only the user can read. It is safe for concurrent use.
type Store struct {
	serverURL string

	mutex sync.Mutex
	// session is nil until the file is read.
	session *storedSession
	// invalidAccessToken is the last access token that the server refused.
	invalidAccessToken string
}

// NewStore returns the store for serverURL, which has no trailing slash. A session is sent to no other server.
func NewStore(serverURL string) *Store { return &Store{serverURL: serverURL} }

func (s *Store) getPath() (string, error) {
	directory, err := os.UserConfigDir()
	return filepath.Join(directory, "fedsearch", "sessions", url.QueryEscape(s.serverURL)+".json"), err
}

// HasSession reports whether a session is stored, expired or not.
func (s *Store) HasSession() bool {
	path, err := s.getPath()
	if err == nil {
		_, err = os.Stat(path)
	}
	return err == nil
}

// RemoveSession succeeds also if there is no session.
func (s *Store) RemoveSession() error {
	path, err := s.getPath()
	if err == nil {
		err = os.Remove(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (s *Store) save(session *storedSession) error {
	path, err := s.getPath()
	if err != nil {
		return err
	}
	content, err := json.Marshal(session)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path)))
}

// GetBearerToken returns the stored session, and renews it first if it is about to expire.
func (s *Store) GetBearerToken(ctx context.Context) (string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.session == nil || !s.isUsable(&s.session.Token) {
		if err := s.loadAndRenew(ctx); err != nil {
			return "", err
		}
	}
	return s.session.AccessToken, nil
}

// InvalidateBearerToken makes GetBearerToken renew the session if it is still bearerToken. A node can end a session
// before its expiry, after a change of auth.grants or auth.session_lifetime.
func (s *Store) InvalidateBearerToken(bearerToken string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.invalidAccessToken = bearerToken
}

// isUsable keeps a refused token that cannot be renewed, so that the user sees the server's reason.
func (s *Store) isUsable(token *oauth2.Token) bool {
	return token.Valid() && (token.AccessToken != s.invalidAccessToken || token.RefreshToken == "")
}

// loadAndRenew locks the directory, because a provider may end the sign-in if two commands use one refresh token.
func (s *Store) loadAndRenew(ctx context.Context) error {
	path, err := s.getPath()
	if err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %q: %w", directory.Name(), err)
	}
	stored := new(storedSession)
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, stored)
	}
	switch {
	case err != nil:
		return api.NewProblem(api.CodeUnauthenticated, "the stored session cannot be read: %v", err)
	case s.session != nil && stored.UserID != s.session.UserID: // A manifest names the user with whom the command started.
		return api.NewProblem(api.CodeUnauthenticated, "another sign-in has replaced the session with which this command started")
	case s.isUsable(&stored.Token):
		s.session = stored
		return nil
	case stored.RefreshToken == "":
		return api.NewProblem(api.CodeUnauthenticated, "the session has expired, and the identity provider issued no refresh token")
	}
	token, err := newOAuthConfig(s.serverURL).TokenSource(newOAuthContext(ctx), &oauth2.Token{RefreshToken: stored.RefreshToken}).Token()
	if err != nil {
		return convertTokenError(err)
	}
	s.session = &storedSession{Token: *token, UserID: stored.UserID}
	return s.save(s.session)
}
