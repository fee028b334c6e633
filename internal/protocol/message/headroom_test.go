package message

import _ "tieline.dev/tieline/internal/lab/headroom"
