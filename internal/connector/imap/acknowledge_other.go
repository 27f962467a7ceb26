//go:build !linux

package imap

import "net"

func disableDelayedAcknowledgements(socket net.Conn) net.Conn { return socket }
