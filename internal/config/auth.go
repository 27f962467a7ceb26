package config

import (
	"cmp"
	"maps"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/namepattern"
)

// The values of auth.mode.
const (
	AuthModeNone = "none"
	AuthModeOIDC = "oidc"
)

// Auth says who may call the API and which sources each caller may read.
type Auth struct {
	Mode string `yaml:"mode"`
	// AllowedHosts lists the host names that mode none accepts besides IP addresses and localhost.
	AllowedHosts []string `yaml:"allowed_hosts"`
	OIDC         `yaml:",inline"`
}

// OIDC holds the settings of mode oidc.
type OIDC struct {
	Issuer string `yaml:"issuer"`
	// Audience is the "aud" claim that a bearer token must hold. It defaults to ClientID.
	Audience     string `yaml:"audience"`
	ClientID     string `yaml:"client_id"`
	ClientSecret string `yaml:"client_secret"`
	// PublicURL is the origin at which browsers reach the fleet. Sign-in is disabled without it.
	PublicURL       string        `yaml:"public_url"`
	Scopes          []string      `yaml:"scopes"`
	GroupsClaim     string        `yaml:"groups_claim"`
	SessionLifetime time.Duration `yaml:"session_lifetime"`
	// Grants maps a group to the namepattern.List of the sources that its members may read.
	Grants map[string][]string `yaml:"grants"`
}

func (a *Auth) validate(e element) error {
	if err := checkChoice(e.find("mode"), &a.Mode, AuthModeNone, AuthModeOIDC); err != nil {
		return err
	}
	for index := 0; index < len(e.Content); index += 2 {
		// A setting of the other mode would be ignored, and the operator would assume a protection that is absent.
		key := e.Content[index].Value
		if key != "mode" && (key == "allowed_hosts") != (a.Mode == AuthModeNone) {
			return e.find(key).errorf("this key has no effect in mode %s", a.Mode)
		}
	}
	if a.Mode == AuthModeOIDC {
		return a.OIDC.validate(e)
	}
	for _, host := range a.AllowedHosts {
		if host == "" || strings.ContainsAny(host, ":/*") {
			return e.find("allowed_hosts").errorf("invalid host %q; expected a name without a scheme, port or wildcard", host)
		}
	}
	return nil
}

func (o *OIDC) validate(e element) error {
	o.Audience = cmp.Or(o.Audience, o.ClientID)
	o.PublicURL = strings.TrimSuffix(o.PublicURL, "/")
	if o.Audience == "" {
		return e.errorf("mode oidc requires client_id or audience")
	}
	for _, group := range slices.Sorted(maps.Keys(o.Grants)) {
		for index, entry := range namepattern.Parse(o.Grants[group]) {
			if !entry.IsWellFormed() {
				return e.find("grants", group).errorf("invalid source pattern %q: expected a name with *, ?, [a-z] or [^a-z]", o.Grants[group][index])
			}
		}
	}
	return cmp.Or(
		checkSecureURL(e.find("issuer"), o.Issuer),
		checkRequired(e.find("groups_claim"), o.GroupsClaim),
		checkRange(e.find("session_lifetime"), o.SessionLifetime, time.Minute, 24*time.Hour),
		o.validateSignIn(e),
	)
}

func (o *OIDC) validateSignIn(e element) error {
	if o.PublicURL == "" {
		return nil
	}
	if strings.Count(o.PublicURL, "/") > 2 {
		return e.find("public_url").errorf("expected an origin without a path, such as https://search.example.com")
	}
	return cmp.Or(checkSecureURL(e.find("public_url"), o.PublicURL), checkRequired(e.find("client_id"), o.ClientID))
}

func checkSecureURL(e element, text string) error {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || parsed.Scheme != "https" && (parsed.Scheme != "http" || !IsLoopbackHost(parsed.Hostname())) {
		return e.errorf("expected an https URL, or an http URL on a loopback host")
	}
	return nil
}

// IsLoopbackHost reports whether host, given without a port, is localhost or a loopback address.
func IsLoopbackHost(host string) bool {
	address, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && address.IsLoopback()
}
