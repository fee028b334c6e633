package signer

import _ "tieline.dev/tieline/internal/lab/headroom"
