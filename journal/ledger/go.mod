module tieline.dev/tieline/journal/ledger

go 1.26

replace tieline.dev/tieline => ../..

require (
	go.etcd.io/bbolt v1.5.0
	golang.org/x/sys v0.45.0 // indirect
	tieline.dev/tieline v0.0.0
)
