//go:build !linux

package proxy

import "time"

func nap(d time.Duration) { time.Sleep(d) }
