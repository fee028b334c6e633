//go:build !linux

package launch

func joinCrowd(float64) {}
